"""Runs fault_job.py on a cluster, injects faults, and checks the committed result."""

import json
import os
import shutil
import signal
from contextlib import closing, suppress
from dataclasses import asdict
from pathlib import Path

from stepmark.protocol.process import list_children
from stepmark.reader.job import Job
from stepmark.reader.verify import verify_job
from stepmark.storage.control_files import read_state
from stepmark.storage.fragment_store import get_fragment_path
from tests.cluster.faults.fault_job import JobSettings, compute_expected_outputs
from tests.cluster.harness import Cluster, run_command, signal_node, wait_until

TARGET = f"{Path(__file__).with_name('fault_job.py')}:train"
SHORT_TIMEOUT_SECONDS = 1.5
STOPPED_EXIT_CODE = os.EX_TEMPFAIL


def flip_bit(path, offset=100):
    with path.open("r+b") as file:
        (byte,) = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte ^ 4]), offset)


def truncate_file(path):
    os.truncate(path, path.stat().st_size // 2)


def get_worker_pid(agent):
    return list_children(agent.pid)[0]


def list_snapshot_buffers(agent):
    """Return one path for each buffer. The agent closes other descriptors at any time."""
    paths = {}
    for path in Path(f"/proc/{agent.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if "stepmark-snapshot" in os.readlink(path):
                paths.setdefault(path.stat().st_ino, path)  # mmap duplicates descriptors.
    return list(paths.values())


class Scenario(Cluster):
    def __init__(self, directory):
        super().__init__(directory / "run")
        self.control_directory = directory / "control"
        self.control_directory.mkdir(parents=True)
        self.settings = JobSettings(str(self.control_directory))
        self.options = {"workers": 2, "checkpoint_steps": 5}

    def configure_job(self, **settings):
        self.settings = JobSettings(str(self.control_directory), **settings)

    def create_environment(self):
        search_path = [str(Path(__file__).with_name("injection")), os.environ.get("PYTHONPATH")]
        return {
            "PYTHONPATH": os.pathsep.join(filter(None, search_path)),
            "DISK_FAULT_DIRECTORY": str(self.control_directory),
        }

    def launch(self, **options):
        """Options last until a later launch replaces them. None removes one."""
        self.options = {k: v for k, v in (self.options | options).items() if v is not None}
        arguments = json.dumps(asdict(self.settings))
        return self.start(TARGET, arguments, environment=self.create_environment(), **self.options)

    def launch_and_commit(self, **options):
        return self.launch(**options).wait_for_commits()

    def wait_for_commits(self, count=2):
        """Wait until the job has committed count more checkpoints, each at a higher step."""
        status = self.wait_for_status(lambda s: s.state == "running")
        for _ in range(count):
            step = status.committed_step
            status = self.wait_for_status(
                lambda s, step=step: s.state == "running" and s.committed_step > step
            )
        return status

    def wait_for_event(self, name, **fields):
        def find_events():
            return [event for event in self.read_events(name) if fields.items() <= event.items()]

        return wait_until(find_events, self.read_log)[0]

    def wait_for_voters(self, names):
        """Wait until the voters are exactly the current identities of the named nodes."""

        def check_voters():
            states = [read_state(self.run_dir / name) for name in names]
            record = self.read_record()
            return not record.membership.next_voters and set(record.voters) == {
                state and state.node_id for state in states
            }

        wait_until(check_voters, self.read_log)

    def wait_for_redundancy(self, expected):
        wait_until(lambda: self.measure_redundancy() == expected, self.read_log)

    def stop_and_check(self, redundancy=None):
        """Return the committed step count, after comparing the output with the expected."""
        self.process.terminate()
        self.wait(STOPPED_EXIT_CODE)
        assert redundancy in (None, self.measure_redundancy())
        return self.check_output()

    def check_output(self):
        with closing(Job.open_directory(self.run_dir)) as job:
            checkpoint = job.get_view().find_checkpoint()
            outputs = [
                b"".join(job.iterate_output(rank, part.output_size))
                for rank, part in enumerate(checkpoint.parts)
            ]
        expected = compute_expected_outputs(self.settings, len(outputs), checkpoint.step)
        is_identical = outputs == expected  # A diff of megabytes would take minutes.
        assert is_identical
        assert "Traceback" not in self.read_log(), self.read_log()
        return checkpoint.step

    def read_record(self):
        with closing(Job.open_directory(self.run_dir)) as job:
            return job.get_view().record

    def measure_redundancy(self):
        with closing(Job.open_directory(self.run_dir)) as job:
            return min((health.redundancy for health in verify_job(job)), default=None)

    def run_verify_command(self):
        result = run_command("verify", "--dir", self.run_dir, "--json", check=False)
        return result.returncode, json.loads(result.stdout)

    def list_fragment_paths(self, stored):
        names = self.read_record().membership.node_names
        return [
            get_fragment_path(self.run_dir / names[node_id], fragment)
            for fragment, node_id in stored.list_fragments()
        ]

    def signal_nodes(self, names, number):
        """Return the nodes, which a status no longer lists while they are stopped."""
        nodes = [self.find_node(name=name) for name in names]
        for node in nodes:
            signal_node(node, number)
        return nodes

    def wipe_storage(self, name):
        """Remove the directory in one step, as the loss of a disk does."""
        shutil.rmtree(
            (self.run_dir / name).rename(self.control_directory / "wiped"), ignore_errors=True
        )

    def replace_machine(self, name):
        (node,) = self.signal_nodes([name], signal.SIGSTOP)
        self.wipe_storage(name)
        signal_node(node, signal.SIGKILL)

    def set_disk_fault(self, name, fault):
        self._write_request(name, fault)

    def request_hang(self, rank, seconds=1e6):
        self._write_request(f"hang-{rank}", str(seconds))
        self.wait_until_fired(f"hang-{rank}")

    def wait_until_fired(self, name):
        wait_until((self.control_directory / f"{name}.fired").exists, self.read_log)

    def _write_request(self, name, content):
        temporary_path = self.control_directory / "request"
        temporary_path.write_text(content)
        temporary_path.rename(self.control_directory / name)
