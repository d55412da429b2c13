"""Drives the jobs in jobs.py, and checks their output against the dataset's definition."""

import json
from pathlib import Path

import psutil

from tests.cluster.harness import read_command_output, run_command, wait_until

JOB_DIRECTORY = Path(__file__).parent
WORKERS = 3
RECORD_COUNT = 118
EPOCH_STEPS = 10
STEP_COUNT = 30


class Control:
    """The directory through which a test configures, holds and observes a job."""

    def __init__(self, directory):
        self.directory = directory
        directory.mkdir()
        self.environment = {"CONTROL_DIRECTORY": str(directory)}
        self.configure()

    def configure(self, **settings):
        (self.directory / "settings.json").write_text(json.dumps(settings))

    def set_flag(self, name):
        (self.directory / name).touch()

    def clear_flag(self, name):
        (self.directory / name).unlink()

    def hold_at(self, gate=None):
        """Make gate the only closed one."""
        previous = set(self.directory.glob("gate-*")) - {self.directory / f"gate-{gate}"}
        (self.directory / "arrivals").unlink(missing_ok=True)
        if gate:
            self.set_flag(f"gate-{gate}")
        for path in previous:
            path.unlink()

    def wait_for_arrivals(self, count=WORKERS, generation=0, describe=str):
        """Return the pid of each rank's worker, once count ranks wait in generation or later."""

        def find_pids():
            arrivals = self.read_lines("arrivals")
            pids = {rank: pid for _, rank, number, pid in arrivals if number >= generation}
            return len(pids) >= count and pids

        return wait_until(find_pids, describe)

    def wait_for_stop_requests(self, describe=str):
        """Wait until a stop has reached each rank at its gate. It needs the flag expects-stop."""
        wait_until(lambda: len(self.read_lines("stop_requests")) == WORKERS, describe)
        self.clear_flag("expects-stop")

    def read_lines(self, name):
        path = self.directory / name
        return list(map(json.loads, path.read_text().split("\n")[:-1])) if path.exists() else []

    def list_executed_steps(self, rank=0):
        return [step for _, other, step in self.read_lines("executed") if other == rank]


class ControlledJob(Control):
    def __init__(self, cluster):
        super().__init__(cluster.run_dir.with_suffix(".control"))
        self.cluster = cluster

    def start(self, *args, target="jobs.py:train", **options):
        options = {"workers": WORKERS, "storage_nodes": 3} | options
        target = JOB_DIRECTORY / target
        return self.cluster.start(target, *args, environment=self.environment, **options)

    def run(self, *args, exit_code=0, **options):
        """Run with no gate, and return the log."""
        self.hold_at(None)
        return self.start(*args, **options).wait(exit_code).read_log()

    def run_until(self, gate, committed_step=0, **options):
        self.hold_at(gate)
        self.start(**options)
        return self.wait_at_gate(committed_step, options.get("workers", WORKERS))

    def wait_at_gate(self, committed_step=0, count=WORKERS, generation=0):
        pids = self.wait_for_arrivals(count, generation, self.cluster.read_log)
        status = self.cluster.wait_for_status(lambda s: s.committed_step >= committed_step)
        assert status.committed_step == committed_step
        return pids

    def kill_all(self):
        processes = list_descendants(self.cluster.process)
        self.cluster.kill()
        wait_for_exits(processes)

    def call(self, command, *arguments, **options):
        return run_command(command, "--dir", self.cluster.run_dir, *arguments, **options)

    def read_json(self, command):
        return json.loads(read_command_output(command, "--dir", self.cluster.run_dir, "--json"))

    def list_committed_steps(self):
        return [event["step"] for event in self.cluster.read_events("commit")]


def list_descendants(process):
    return psutil.Process(process.pid).children(recursive=True)


def wait_for_exits(processes):
    def is_alive(process):
        try:
            return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return False

    wait_until(lambda: not any(map(is_alive, processes)), lambda: str(processes))


def check_exactly_once(output, record_count=RECORD_COUNT, batch_size=4, epochs=3):
    entries = [json.loads(line) for line in output.splitlines()]
    epoch_steps = -(-record_count // (WORKERS * batch_size))
    assert [(rank, step, epoch, count) for rank, step, epoch, _, _, count in entries] == [
        (rank, step, step // epoch_steps, step + 1)
        for rank in range(WORKERS)
        for step in range(epochs * epoch_steps)
    ]
    for epoch in range(epochs):
        ids = [index for entry in entries if entry[2] == epoch for index in entry[3]]
        assert sorted(ids) == list(range(record_count))
