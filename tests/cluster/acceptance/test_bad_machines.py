"""Bad machines, frequent crashes and an unreachable store, with several `stepmark node`."""

import itertools
import json
import os
import signal
import uuid
from functools import partial

import pytest

from tests.cluster.acceptance.machines import Machines
from tests.cluster.harness import is_tree_idle, wait_until
from tests.s3_server import FaultProxy

WORKERS = 4
STEP_COUNT = 400
SHARD_RECORDS = 25
SHARD_COUNT = WORKERS * STEP_COUNT // SHARD_RECORDS


class Deployment(Machines):
    """Three coordinators and storage nodes serve 4 ranks and their spares."""

    def __init__(self, directory):
        super().__init__(directory, host_count=6)
        self.connection_options[1] = ",".join(self.hosts[:3])
        self.names = [f"{host}:7450" for host in self.hosts]

    def write_datasets(self):
        """Give each machine a directory of its own."""
        for name, content in encode_shards().items():
            (self.root / name).write_bytes(content)
            for index in range(6):
                (self.root / f"data-{index}").mkdir(exist_ok=True)
                (self.root / f"data-{index}" / name).hardlink_to(self.root / name)
        self.configure(pattern=f"{self.root}/data-{{machine}}/*.jsonl")

    def launch(self, indexes, *options):
        for index in indexes:
            self.environment["MACHINE_INDEX"] = str(index)
            own = [
                "--create",
                "--storage-nodes",
                3,
                "--keep-serving",
                *["--no-storage"] * (index > 2),
            ]
            self.start([index], *own, *options, job="bad_machine_job.py:train", workers=WORKERS)

    def launch_with_spares(self, *options):
        """Hold the job in step 0, with rank N on machine N."""
        self.hold_at("step-0")
        self.launch(range(WORKERS), *options)
        self.wait_for_status(lambda status: status["state"] == "running")
        self.add_spares(*options)

    def add_spares(self, *options):
        self.launch(range(WORKERS, 6), *options)
        status = self.wait_for_status(lambda s: sum(n["role"] == "agent" for n in s["nodes"]) == 6)
        for node in status["nodes"]:  # A spare takes no rank while its worker imports the job.
            if node["role"] == "agent" and node["machine"] in self.names[WORKERS:]:
                wait_until(partial(is_tree_idle, node["pid"]), self.read_logs)

    def wait_for_end(self):
        return self.wait_for_status(lambda status: status["state"] in ("finished", "failed"))

    def check_exact_end(self):
        status = self.wait_for_end()
        assert status["state"] == "finished", status["message"]
        rows = [tuple(map(int, line.split())) for line in self.call("output").stdout.splitlines()]
        values, totals = map(list, zip(*rows, strict=True))
        assert sorted(values) == list(range(WORKERS * STEP_COUNT))
        sums = (sum(values[step::STEP_COUNT]) for step in range(STEP_COUNT))
        assert totals == list(itertools.accumulate(sums)) * WORKERS
        return status

    def list_failures(self):
        texts = (path.read_text() for path in self.root.glob("*/events.jsonl"))
        events = [json.loads(line) for text in texts for line in text.split("\n")[:-1]]
        return [(e["cause"], e["machines"]) for e in events if e["event"] == "failure"]


def encode_shards():
    def encode_shard(index):
        values = range(index * SHARD_RECORDS, (index + 1) * SHARD_RECORDS)
        return b"".join(b'{"value": %d}\n' % value for value in values)

    return {f"{index:02}.jsonl": encode_shard(index) for index in range(SHARD_COUNT)}


@pytest.fixture
def deployment(tmp_path):
    deployment = Deployment(tmp_path)
    deployment.write_datasets()
    yield deployment
    deployment.kill()


def test_io_errors_and_lost_shards_move_ranks_to_spares(deployment, tmp_path):
    """Rank 0, which lists the files, loses them before the first checkpoint."""
    deployment.launch_with_spares("--checkpoint-steps", 250)
    for path in sorted(tmp_path.glob("data-0/*"))[1:]:
        path.unlink()
    deployment.hold_at("step-290")
    nodes = deployment.wait_for_status(lambda status: status["step"] == 290)["nodes"]
    first, second = deployment.names[0], next(n["machine"] for n in nodes if n["rank"] == 2)
    deployment.set_flag(f"io-error-{deployment.names.index(second)}")
    deployment.hold_at(None)
    assert deployment.check_exact_end()["failures_by_machine"] == {first: 1, second: 1}
    assert deployment.list_failures() == [("input", [first]), ("exception", [second])]


def test_retry_before_the_first_checkpoint_never_omits_a_shard_that_all_lost(deployment, tmp_path):
    deployment.hold_at("step-0")
    deployment.launch(range(WORKERS), "--checkpoint-steps", STEP_COUNT)
    deployment.wait_for_status(lambda status: status["state"] == "running")
    for path in tmp_path.glob(f"data-*/{SHARD_COUNT - 1}.jsonl"):
        path.unlink()
    deployment.hold_at(None)
    status = deployment.wait_for_end()
    assert (status["state"], status["failure_count"]) == ("failed", 3)
    assert f"{SHARD_COUNT - 1}.jsonl" in status["message"]


@pytest.mark.parametrize(("index", "pattern"), [(2, "*"), (0, "17.jsonl")])
def test_machine_that_lacks_shards_of_a_new_job_is_replaced(deployment, tmp_path, index, pattern):
    for path in tmp_path.glob(f"data-{index}/{pattern}"):
        path.unlink()
    deployment.hold_at("start")
    deployment.launch(range(WORKERS))
    deployment.wait_for_status(lambda s: any(node["rank"] for node in s["nodes"]))
    deployment.add_spares()
    deployment.hold_at(None)
    deployment.check_exact_end()
    assert deployment.list_failures() == [("input", [deployment.names[index]])]
    logs = deployment.root.glob("*/logs/rank-*")
    assert any(f"data-{index}/" in path.read_text() for path in logs)


def test_rank_moves_when_its_worker_dies_for_the_second_time(deployment):
    for step in (100, 200, 300):
        deployment.set_flag(f"kill-1-{step}")
    deployment.hold_at("step-150")
    deployment.launch(range(WORKERS))
    deployment.wait_for_status(lambda status: status["step"] == 150)
    deployment.add_spares()  # Earlier, one would take the rank because no standby has loaded yet.
    deployment.hold_at("step-210")
    status = deployment.wait_for_status(lambda status: status["step"] == 210)
    name = deployment.names[1]
    assert list(status["quarantined"]) == [name]
    text = deployment.call("status").stdout.decode()
    assert f"failures: 2 (2 on {name})" in text and f"quarantined: {name} for " in text
    deployment.hold_at(None)
    deployment.check_exact_end()
    assert deployment.list_failures() == [("exit", [name])] * 2


def test_bug_fails_the_job_in_three_attempts_on_several_machines(deployment):
    deployment.set_flag("bug-1-30")
    deployment.launch(range(WORKERS))
    status = deployment.wait_for_end()
    assert (status["state"], status["failure_count"], status["quarantined"]) == ("failed", 3, {})
    assert "rank 1 at step 30" in status["message"] and "KeyError" in status["message"]
    assert len(status["failures_by_machine"]) == 3


def test_intervals_follow_the_crashes_of_an_agent(deployment):
    """The configured rate gives the longest interval, which no generation reaches."""
    deployment.set_flag("slow")
    deployment.launch(range(WORKERS), "--seconds-between-failures", 1e12)
    status = deployment.wait_for_status(lambda s: s["checkpoint_interval_seconds"] == 600)
    for count in range(1, 4):
        os.killpg(next(n["pid"] for n in status["nodes"] if n["rank"] == 0), signal.SIGKILL)
        expected = (count, "running")
        status = deployment.wait_for_status(
            lambda s, expected=expected: (s["failure_count"], s["state"]) == expected
        )
    deployment.wait_for_status(
        lambda s: status["committed_step"] < s["committed_step"] < STEP_COUNT
    )
    deployment.clear_flag("slow")
    deployment.check_exact_end()


@pytest.fixture
def prefix(s3_server):
    prefix = f"s3://{s3_server.bucket}/{uuid.uuid4().hex}"
    s3_server.create_filesystem().pipe({f"{prefix}/{n}": c for n, c in encode_shards().items()})
    return prefix


def test_ranks_that_wait_for_the_only_reader_report_the_outage_too(deployment, s3_server, prefix):
    """No loader reads in the last step, so the other machines' errors come from their probes."""
    with FaultProxy(s3_server.port) as proxy:
        options = s3_server.get_storage_options(proxy.server_port)
        deployment.configure(
            pattern=f"{prefix}/*", storage_options=options, retry_delay=0.1, probe_timeouts=0.05
        )
        deployment.set_flag(f"read-2-{STEP_COUNT - 1}")
        deployment.hold_at(f"step-{STEP_COUNT - 1}")
        deployment.launch(range(WORKERS))
        deployment.wait_for_status(lambda status: status["step"] == STEP_COUNT - 1)
        proxy.faults.extend([503] * 10**6)
        deployment.hold_at(None)
        names = deployment.names[:WORKERS]
        deployment.wait_for_status(lambda status: all(name in status["message"] for name in names))
        proxy.faults.clear()
        assert deployment.check_exact_end()["failure_count"] == 0


def test_job_waits_while_s3_replies_503(deployment, s3_server, prefix):
    """The job shortens its retry delays, so that the outage takes hundreds of retries."""
    with FaultProxy(s3_server.port) as proxy:
        options = s3_server.get_storage_options(proxy.server_port)
        deployment.configure(pattern=f"{prefix}/*.jsonl", storage_options=options, retry_delay=0.01)
        deployment.hold_at("step-0")
        deployment.launch(range(WORKERS))
        deployment.wait_for_status(lambda status: status["state"] == "running")
        proxy.faults.extend([503] * 10**6)
        deployment.hold_at(None)
        wait_until(lambda: len(proxy.faults) < 10**6 - 500, deployment.read_logs)
        status = deployment.wait_for_status(lambda status: status["state"] == "waiting")
        assert "waiting for the dataset's store" in status["message"]
        assert prefix in status["message"] and "Service Unavailable" in status["message"]
        proxy.faults.clear()
        assert deployment.check_exact_end()["failure_count"] == 0
