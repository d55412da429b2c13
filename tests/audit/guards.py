"""Faults and requests that the job must refuse or stop for, after which it is resumed."""

import asyncio
import json
import os
import secrets
import threading
import time
from contextlib import contextmanager, suppress

from stepmark import StepmarkError
from stepmark.storage.fragment_store import get_fragment_path
from tests.audit.damage import flip_bit
from tests.audit.faults import (
    COMMAND_TIMEOUT,
    FAULT_WEIGHTS,
    LIFECYCLE_WEIGHTS,
    register_fault,
    request_stop,
)
from tests.audit.operations import log_rewind
from tests.audit.scenario import STORAGE_NODE_COUNT


@contextmanager
def forward_port(address, observe_data=len):
    """Yield a port on the host of address, whose connections are forwarded to address."""

    async def copy_stream(reader, writer):
        with suppress(OSError):
            while data := await reader.read(1 << 16):
                observe_data(data)
                writer.write(data)
        writer.close()

    async def forward_connection(reader, writer):
        try:
            server_reader, server_writer = await asyncio.open_connection(*address)
        except OSError:
            writer.close()
        else:
            await asyncio.gather(
                copy_stream(reader, server_writer), copy_stream(server_reader, writer)
            )

    is_closed = threading.Event()
    with asyncio.Runner() as runner:
        server = runner.run(asyncio.start_server(forward_connection, address[0], 0))
        thread = threading.Thread(target=lambda: runner.run(asyncio.to_thread(is_closed.wait)))
        thread.start()
        try:
            yield server.sockets[0].getsockname()[1]
        finally:
            is_closed.set()
            thread.join()
            server.close()


@register_fault(FAULT_WEIGHTS, 3)
def connect_with_wrong_credentials(run, rng):
    """A later option replaces the deployment's own."""
    deployment = run.deployment
    if deployment.is_local:
        return None
    if not (run.scenario.is_network_trusted or run.scenario.uses_tls) and rng.random() < 0.4:
        run.clients.run_forbidden_command("status", "--trusted-network")
        return "no encryption"
    if not run.scenario.is_network_trusted or rng.random() < 0.5:
        name = f"token-{secrets.token_hex(4)}"
        (run.directory / name).touch(0o600)
        (run.directory / name).write_text(secrets.token_hex(16))
        command = rng.choice([["status"], ["stop", "--timeout", 5]])
        run.clients.run_forbidden_command(*command, "--token-file", str(run.directory / name))
        return "wrong token"
    host, port = deployment.get_address(0)
    with forward_port((host, port)) as forwarded_port:
        run.clients.run_forbidden_command("status", "--join", f"{host}:{forwarded_port}")
    return "forwarded"


@register_fault(FAULT_WEIGHTS, 2)
def record_traffic(run, rng):
    """Request the status, which names the storage nodes, through a forwarded port."""
    deployment, traffic = run.deployment, bytearray()
    if deployment.is_local or run.scenario.is_network_trusted:
        return None
    host, port = deployment.get_address(0)
    with (
        suppress(StepmarkError, OSError),
        forward_port((host, port), traffic.extend) as forwarded_port,
        deployment.open_job([(host, forwarded_port)]) as job,
    ):
        names = [node.name.encode() for node in job.get_status().nodes]
        run.log.append("traffic", has_plaintext=any(name in traffic for name in names))
        return len(traffic)
    return None


@register_fault(LIFECYCLE_WEIGHTS, 1.5)
def reach_restart_limit(run, rng):
    """One rank raises an exception each time that it reaches one step."""
    run.wait_until_restart_is_tolerated()
    run.wait_for_other_faults()
    if run.is_at_last_step():
        return None
    target = [rng.randrange(run.scenario.workload.world_size), run.read_step() + 2]
    with run.restart_launchers(run.deployment.machines):
        run.write_control_file("failing_step", json.dumps(target))
        run.collect_exits(run.deployment.machines, 1)
        run.write_control_file("failing_step", "null")
    return target


def launch_refused_job(run, reason, arguments=(), machines=None):
    deployment, start_time = run.deployment, time.monotonic()
    deployment.start(machines or deployment.machines, extra_arguments=arguments)
    run.collect_exits(deployment.machines, 1)
    run.log.append("refused_launch", start=start_time, reason=reason)


@register_fault(LIFECYCLE_WEIGHTS, 1.5)
def resume_with_other_arguments(run, rng):
    run.wait_until_restart_is_tolerated()
    run.wait_for_other_faults()
    if run.deployment.keeps_serving or not run.clients.last_status.committed_step:
        return None
    with run.restart_launchers(run.deployment.machines):
        run.deployment.kill(run.deployment.machines)
        launch_refused_job(run, "other arguments", ["other"])
    return "all"


@register_fault(LIFECYCLE_WEIGHTS, 3)
def destroy_newest_part(run, rng):
    """The job must not go back by itself. No reader runs while the part is known to be lost."""
    deployment, clients = run.deployment, run.clients
    if not deployment.is_local:
        return None
    run.wait_until_restart_is_tolerated()
    run.wait_for_other_faults()
    with run.restart_launchers(deployment.machines), clients.reader_lock:
        if run.is_at_last_step() or request_stop(run)["error"]:
            return None
        run.collect_exits(deployment.machines, os.EX_TEMPFAIL)
        with deployment.open_job() as job:
            checkpoints = job.get_view().record.checkpoints
        if len(checkpoints) < 2:
            return None
        # A pinned checkpoint may share a base with the newest. The previous one must not.
        pinned_objects = {stored for older in checkpoints[:-2] for stored in older.list_objects()}
        objects = [o for o in checkpoints[-1].list_objects() if o not in pinned_objects]
        step, is_silent = checkpoints[-2].step, rng.random() < 0.6
        stored = rng.choice(objects)
        run.log.append("destroyed", object_kind=stored.key.kind)
        for fragment, _ in stored.list_fragments():
            for index in range(STORAGE_NODE_COUNT):
                path = get_fragment_path(deployment.get_storage_directory(index), fragment)
                with suppress(FileNotFoundError):
                    flip_bit(path, 1) if is_silent else path.unlink()
        clients.run_forbidden_command("verify")
        launch_refused_job(run, "a destroyed part")
        event = clients.run_command("rollback", "--step", step, *COMMAND_TIMEOUT)
        log_rewind(run, event["start"], step, is_new_job=False)
    return step
