"""Runs the faults of journal/bad-machines.md at full length, with default timeouts and retries."""

import argparse
import json
import os
import signal
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil

from tests.cluster.acceptance.test_bad_machines import WORKERS, Deployment, encode_shards
from tests.s3_server import FaultProxy, run_s3_server

STANDBY_SECONDS = 5


def raise_io_errors(deployment, _):
    deployment.set_flag("io-error-2")
    deployment.launch_with_spares()
    time.sleep(STANDBY_SECONDS)


def delete_shards(deployment, _):
    deployment.launch_with_spares()
    time.sleep(STANDBY_SECONDS)
    for path in deployment.root.glob("data-2/*"):
        path.unlink()


def kill_worker_often(deployment, _):
    deployment.set_flag("slow")
    deployment.launch_with_spares()
    deployment.hold_at(None)
    for _ in range(10):
        time.sleep(3)
        for node in print_status(deployment)["nodes"]:
            if node["machine"] == deployment.names[1] and node["rank"] is not None:
                min(psutil.Process(node["pid"]).children(), key=psutil.Process.create_time).kill()


def kill_agents_often(deployment, _):
    """A checkpoint costs far less than 26 ms here, so M is scaled up to keep the interval long."""
    deployment.set_flag("slow")
    deployment.launch(range(WORKERS), "--seconds-between-failures", 1e6)
    for index in range(8):
        time.sleep(12)
        nodes = print_status(deployment)["nodes"]
        with suppress(StopIteration):
            os.killpg(next(n["pid"] for n in nodes if n["rank"] == index % WORKERS), signal.SIGKILL)


def interrupt_s3(deployment, resources):
    (deployment.root / "s3").mkdir()
    server = resources.enter_context(run_s3_server(deployment.root / "s3"))
    proxy = resources.enter_context(FaultProxy(server.port))
    server.create_filesystem().pipe({f"{server.bucket}/{n}": c for n, c in encode_shards().items()})
    options = server.get_storage_options(proxy.server_port) | {"config_kwargs": {"proxies": {}}}
    deployment.configure(pattern=f"s3://{server.bucket}/*.jsonl", storage_options=options)
    deployment.launch_with_spares()
    proxy.faults.extend([503] * 10**6)
    deployment.hold_at(None)
    for seconds in (5, 25, 30, 60, 120, 120):
        time.sleep(seconds)
        print_status(deployment)
    proxy.faults.clear()


def print_status(deployment):
    status = deployment.wait_for_status(lambda status: status["is_leader"])
    names = ("state", "generation", "step", "committed_step", "checkpoint_interval_seconds")
    print(
        time.strftime("%T"), *(status[name] for name in names), status["message"][-200:], flush=True
    )
    return status


def main():
    faults = (raise_io_errors, delete_shards, kill_worker_often, kill_agents_often, interrupt_s3)
    by_name = {fault.__name__: fault for fault in faults}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=by_name)
    inject_fault = by_name[parser.parse_args().fault]
    with ExitStack() as resources:
        deployment = Deployment(Path(resources.enter_context(tempfile.TemporaryDirectory())))
        resources.callback(deployment.kill)
        deployment.write_datasets()
        inject_fault(deployment, resources)
        (deployment.directory / "slow").unlink(missing_ok=True)
        deployment.hold_at(None)
        if deployment.wait_for_end()["state"] == "finished":
            deployment.check_exact_end()
        print(json.dumps(print_status(deployment).get("failures_by_machine")))


if __name__ == "__main__":
    main()
