"""Sends requests as a user does, and records each reply with its start and end time."""

import json
import random
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import msgspec
import xxhash

from stepmark import StepmarkError
from stepmark.parts.archive import OBJECT_DIRECTORY, open_archive
from stepmark.reader.archive import ArchiveJob
from stepmark.reader.history import History
from stepmark.reader.state import read_rank_state
from tests.audit.history import read_clock
from tests.audit.job import describe_state

COMMAND = [sys.executable, "-m", "stepmark"]
COMMAND_TIMEOUT_SECONDS = 100
STATUS_FIELDS = (
    "state",
    "message",
    "generation",
    "step",
    "committed_step",
    "is_leader",
    "lost_variables",
    "archive",
    "failure_count",
    "failures_by_machine",
    "lost_time",
)


def describe_placement(record, checkpoint, rank):
    """An object without holders is still in an archive."""

    def list_holders(stored):
        return sorted({record.membership.node_names[node_id] for node_id in stored.holders})

    objects = [stored for stored in record.iterate_objects() if stored.holders]
    return {
        "is_delta": checkpoint.parts[rank].delta is not None,
        "is_shared": bool(checkpoint.parts[rank].shared),
        "has_shared_delta": any(s.delta for content in checkpoint.shared for s in content),
        "holders": [list_holders(part.delta or part.base) for part in checkpoint.parts],
        "part_names": [
            ["g{}-a{}-r{}.{}".format(*stored.key) for stored in retained.list_objects()]
            for retained in record.checkpoints
        ],
        "parity_counts": sorted({len(list_holders(o)) - o.data_count for o in objects}),
    }


class Clients:
    """An event's `error` is None if the request succeeded."""

    def __init__(self, deployment, log, world_size):
        self.last_status = None
        self.reader_lock = threading.Lock()
        self._deployment = deployment
        self._log = log
        self._world_size = world_size

    def run_command(self, name, *arguments, kind=None, **fields):
        command = [*COMMAND, name, *self._deployment.get_client_options(), *map(str, arguments)]
        # These commands start the nodes of a local job that has ended, which need the probes too.
        environment = self._deployment.create_environment() if name in ("pin", "rollback") else None
        start_time = read_clock()
        try:
            result = subprocess.run(
                command, capture_output=True, timeout=COMMAND_TIMEOUT_SECONDS, env=environment
            )
        except subprocess.TimeoutExpired:
            return self._log.append("timeout", error="timeout", waiting_for=f"the {name} command")
        if name == "output":
            fields |= {
                "size": len(result.stdout),
                "digest": xxhash.xxh3_64_hexdigest(result.stdout),
            }
        elif "--json" in arguments:
            fields["reply"] = json.loads(result.stdout or "null")
        else:
            fields["reply"] = result.stdout.decode()
        error = result.stderr.decode() if result.returncode else None
        if name == "status" and error is None:
            fields["reply"] = {field: fields["reply"][field] for field in STATUS_FIELDS}
        return self._log.append(
            kind or name, start=start_time, arguments=list(arguments), error=error, **fields
        )

    def run_forbidden_command(self, name, *arguments):
        """The command must fail, so its message is not logged as an `error`."""
        command = [*COMMAND, name, *self._deployment.get_client_options(), *map(str, arguments)]
        result = subprocess.run(
            command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS
        )
        message = result.stdout + result.stderr
        self._log.append("forbidden", name=name, code=result.returncode, message=message)

    def read_output(self, rank):
        return self.run_command("output", "--rank", rank, rank=rank)

    def read_all_output(self):
        return self.run_command("output", kind="all_output")

    def get_status(self):
        """Use the library call behind the command, which is fast enough to see every commit."""

        def read_reply(job):
            self.last_status = status = job.get_status()
            reply = msgspec.to_builtins(status)
            return {field: reply[field] for field in STATUS_FIELDS}

        return self._log.append("status", **self._call_library(read_reply))

    def read_state(self, rank, step=None):
        def read_reply(job):
            reply = describe_state(read_rank_state(job, rank, step))
            view = job.get_view()
            return reply | describe_placement(view.record, view.find_checkpoint(step), rank)

        return self._log.append("state", rank=rank, **self._call_library(read_reply))

    def stream_output(self, rank):
        """Read as the output command does, without the cost of starting a process."""
        hasher, size = xxhash.xxh3_64(), 0

        def read_reply(job):
            nonlocal size
            checkpoint = job.get_view().record.get_newest_checkpoint()
            total_size = checkpoint.parts[rank].output_size if checkpoint else 0
            for data in job.iterate_output(rank, total_size):
                hasher.update(data)
                size += len(data)

        fields = self._call_library(read_reply)
        return self._log.append("output", rank=rank, size=size, digest=hasher.hexdigest(), **fields)

    def read_archive(self, rank, choose_step=max):
        """Read one checkpoint's state and output, as `load_state` and `export --archive` do."""
        fields = {"rank": rank, "url": self._deployment.archive_url}

        def read_reply(job):
            state = job.get_status().state
            record = job.get_view().record
            checkpoints = {c.step: c for c in record.checkpoints}
            step = fields["step"] = choose_step(list(checkpoints))
            reply = describe_state(read_rank_state(job, rank, step))
            size = checkpoints[step].parts[rank].output_size
            output = b"".join(job.iterate_output(rank, size, history=History(record, step)))
            return reply | {
                "state": state,
                "output_digest": xxhash.xxh3_64_hexdigest(output),
                "steps": list(checkpoints),
                "milestones": [c.step for c in checkpoints.values() if c.is_milestone],
            }

        result = self._call_library(read_reply, lambda: closing(ArchiveJob(fields["url"])))
        return self._log.append("archive_read", **fields, **result)

    def read_final_archive(self, url):
        """The first read is that of the newest checkpoint."""
        reply = self.read_archive(0)["reply"]
        for step in reply["steps"] if reply else ():
            for rank in range(self._world_size):
                self.read_archive(rank, lambda _steps, step=step: step)
        start_time, store = read_clock(), open_archive(url).directory
        command = [*COMMAND, "verify", "--archive", url]
        result = subprocess.run(command, capture_output=True, text=True)
        error = result.stdout + result.stderr if result.returncode else None
        files = [f"{OBJECT_DIRECTORY}/{name}" for name in store.list_sizes(OBJECT_DIRECTORY)]
        files += store.list_sizes()
        self._log.append("archive_verify", start=start_time, url=url, error=error, files=files)

    def read_final_results(self):
        self._log.append("final_reads")
        if url := self._deployment.archive_url:
            self.read_final_archive(url)
        self.get_status()
        self.run_command("verify", "--json")
        self.read_all_output()
        checkpoints = self.run_command("checkpoints", "--json").get("reply") or ()
        for rank in range(self._world_size):
            (self.stream_output if rank else self.read_output)(rank)
            for checkpoint in checkpoints:
                self.read_state(rank, checkpoint["step"])

    @contextmanager
    def poll_in_background(self, seed):
        is_closed = threading.Event()
        with ThreadPoolExecutor() as executor:
            pollers = [
                executor.submit(self._poll_status, is_closed),
                executor.submit(self._poll_readers, is_closed, seed),
                executor.submit(self._poll_archive, is_closed, seed),
            ]
            try:
                yield
            finally:
                is_closed.set()
                for poller in pollers:
                    poller.result()

    def _poll_status(self, is_closed):
        while not is_closed.wait(0.1):
            self.get_status()

    def _poll_readers(self, is_closed, seed):
        rng = random.Random(f"readers {seed}")
        requests = [
            *[self.stream_output, self.read_state] * 4,
            self.read_output,
            lambda _: self.read_all_output(),
            lambda _: self.run_command(rng.choice(["status", "checkpoints", "verify"]), "--json"),
        ]
        while not is_closed.wait(rng.uniform(0.1, 0.8)):
            with self.reader_lock:
                rng.choice(requests)(rng.randrange(self._world_size))

    def _poll_archive(self, is_closed, seed):
        rng = random.Random(f"archive readers {seed}")
        while self._deployment.archive_url and not is_closed.wait(rng.uniform(0.1, 1.5)):
            self.read_archive(rng.randrange(self._world_size), rng.choice([max, rng.choice]))

    def _call_library(self, read_reply, open_job=None):
        start_time, reply, error = read_clock(), None, None
        try:
            with (open_job or self._deployment.open_job)() as job:
                reply = read_reply(job)
        except (StepmarkError, OSError) as exception:
            error = f"{type(exception).__name__}: {exception}"
        return {"start": start_time, "reply": reply, "error": error}
