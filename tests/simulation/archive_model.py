"""An object store for the production ArchiveUpdate, and the checks of what the store holds."""

from collections.abc import Callable, Iterator

from stepmark.agent.archive_tasks import create_error_result
from stepmark.errors import CorruptionError, UsageError
from stepmark.parts.archive import CopyId, get_object_name
from stepmark.parts.archive_update import ArchiveUpdate
from stepmark.protocol.archive import ArchiveResult, CopyObject, OpenCopy, VerifyFiles
from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.record import ControlRecord, StoredObject
from tests.simulation import job
from tests.simulation.checker import get_step, require
from tests.simulation.sharing_model import assemble_part
from tests.simulation.transfer_model import TransferFailed

ARCHIVE_URL = "simulated://archive"


class ArchiveStore:
    """After every change, the newest record must be complete and correct."""

    def __init__(self, cluster) -> None:
        self.files: dict[str, bytes] = {}
        self.record: ControlRecord | None = None
        self.writes: list[tuple[str, str, int]] = []
        """The host, the file name and the size."""
        self.private_files: dict[object, dict[str, bytes]] = {}
        """What each host that lacks the mount has on its own disk."""
        self.outages: list[list] = []
        """For each outage, the hosts whose requests fail."""
        self.get_delay: Callable[..., float] = lambda host, method, name: (
            0.02 * cluster.rng.random()
        )
        self.damaged_files: dict[str, bytes] = {}
        """What a read returns in place of the bytes that were written."""
        self._cluster = cluster

    def list_steps(self, only_milestones: bool = False) -> list[int]:
        checkpoints = self.record.checkpoints if self.record else ()
        return [c.step for c in checkpoints if c.is_milestone or not only_milestones]

    def execute_request(self, host, method: str, name: str, data: bytes) -> object:
        if any(host in hosts for hosts in self.outages):
            return ConnectionError("the store is unreachable")
        files = self.private_files.get(host, self.files)
        if method == "list":
            paths = ((path.rpartition("/"), len(content)) for path, content in files.items())
            return {base: size for (parent, _, base), size in paths if parent == name}
        if method == "read":
            is_damaged = name in files and name in self.damaged_files
            return (self.damaged_files if is_damaged else files).get(name, FileNotFoundError(name))
        if method == "write":
            require(files.setdefault(name, data) == data, "archive", f"{name} was overwritten")
            self.writes.append((host.name, name, len(data)))
        else:
            files.pop(name, None)
        if method == "delete" or name.startswith("record"):
            self._check_newest_record()
        return None

    def observe_commit(self, record: ControlRecord) -> None:
        """Each milestone is in the cluster or in the archive, and the status never overstates."""
        if record is not self._cluster.checker.newest:
            return
        if (
            interval := self._cluster.config.milestone_steps
        ) and not record.index.skipped_milestone_count:
            missing = set(range(interval, get_step(record) + 1, interval))
            missing -= {c.step for c in record.checkpoints if c.is_milestone}
            missing -= set(self.list_steps(only_milestones=True))
            require(not missing, "milestone", f"the milestones {missing} are lost")
        state, step = record.archive, get_step(self.record)
        require((state.step or 0) <= step, "archive", f"step {state.step} is not archived")
        is_rolled_back = state.rollbacks and state.step is None
        if state.is_final and not (state.final_error or is_rolled_back):
            is_complete = step == get_step(record) and self.record.outcome
            require(is_complete, "archive", f"the job ended with step {step} archived")

    def _check_newest_record(self) -> None:
        names = [name for name in self.files if name.startswith("record.")]
        require(names or not self.record, "archive", "the last record was deleted")
        if not names:
            return
        name = max(names, key=lambda name: list(map(int, name.partition(".")[2].split("-"))))
        earlier_step, milestones = get_step(self.record), self.list_steps(only_milestones=True)
        rollback_count = len(self.record.archive.rollbacks) if self.record else 0
        self.record = record = decode_envelope(self.files[name], ControlRecord)
        for _, target in record.archive.rollbacks[rollback_count:]:
            earlier_step, milestones = (
                min(earlier_step, target),
                [s for s in milestones if s <= target],
            )
        reference = self._cluster.checker.get_reference(record)
        newest = self._cluster.checker.newest
        is_kept = get_step(record) >= min(earlier_step, newest.archive.step or 0)
        require(is_kept, "archive", f"{name} replaced step {earlier_step}")
        retained = {c.step for c in (*newest.checkpoints, *record.checkpoints) if c.is_milestone}
        require(retained.issuperset(milestones), "milestone", f"{name} lacks one of {milestones}")
        for checkpoint in record.checkpoints:
            is_complete = len(checkpoint.parts) == len(reference.states[checkpoint.step])
            require(is_complete, "archive", f"step {checkpoint.step} has a wrong worker count")
            contents = {
                stored.key: self._read_object(stored) for stored in checkpoint.list_objects()
            }
            for rank, part in enumerate(checkpoint.parts):
                data = contents[part.base.key]
                if part.delta:
                    data = data[: job.SLOW_BLOCK_BYTES] + contents[part.delta.key]
                data = assemble_part(data, part, checkpoint.get_shared_contents(rank), contents)
                is_equal = job.decode_part(data).state == reference.states[checkpoint.step][rank]
                require(is_equal, "archive", f"step {checkpoint.step} has a wrong state")
        for rank, size in enumerate(reference.output_sizes[get_step(record)]):
            expected = reference.outputs[rank][:size]
            output = b"".join(
                expected[s.offset :][: s.size]
                if s.is_gap and self._cluster.checker.accepts_lost_output
                else self._read_object(s.stored)[: s.size]
                for s in record.outputs.get(rank, ())
            )
            require(output == expected, "archive", "wrong output")

    def _read_object(self, stored: StoredObject) -> bytes:
        data = self.files.get(f"objects/{stored.digest.hex()}{stored.archive_suffix}")
        is_intact = data is not None and job.compute_digest(data) == stored.digest
        require(is_intact, "archive", f"the newest record names a missing file for {stored.key}")
        return data


class _PendingRequest(BaseException):
    pass


class _ReplayingDirectory:
    """Answers the requests that have a reply, and interrupts the caller at the next."""

    url = ARCHIVE_URL

    def __init__(self, replies: list[object]) -> None:
        self._replies = list(reversed(replies))

    def list_sizes(self, subdirectory=""):
        return self._send_request("list", subdirectory)

    def read_into(self, name, buffer, start=0):
        data = self._send_request("read", name)[start : start + len(buffer)]
        buffer[: len(data)] = data
        return len(data)

    def abort_uploads(self, subdirectory, is_obsolete):
        pass

    def sync_entries(self, subdirectory):
        pass

    def write(self, name, data):
        self._send_request("write", name, data)

    def write_chunks(self, name, iterate_chunks, size=0):
        self.write(name, b"".join(iterate_chunks()))

    def delete(self, name):
        self._send_request("delete", name)

    def _send_request(self, method, name, data=b""):
        reply = self._replies.pop() if self._replies else _PendingRequest(method, name, data)
        if isinstance(reply, BaseException):
            raise reply
        return reply


class _SimulatedUpdate(ArchiveUpdate):
    def _verify_object(self, stored):
        """The simulated job has a digest function of its own."""
        buffer = bytearray(stored.size)
        try:
            self._directory.read_into(get_object_name(stored), memoryview(buffer))
        except FileNotFoundError:
            raise CorruptionError(f"{stored.key} is missing") from None
        if job.compute_digest(buffer) != stored.digest:
            raise CorruptionError(f"{stored.key} does not match its digest")


def run_archive_task(agent, task) -> Iterator[float]:
    """A model of stepmark.agent.archive_tasks. A fault may strike between any two requests."""
    store, work = agent.cluster.archive_store, task.work
    copy_id = CopyId(task.epoch, agent.machine.directive.job_id, *task.task_id[:2])

    def call_update(method, *arguments) -> Iterator[float]:
        replies = []
        while True:
            try:
                return method(_SimulatedUpdate(_ReplayingDirectory(replies), copy_id), *arguments)
            except _PendingRequest as pending:
                request = pending.args
            yield store.get_delay(agent.host, *request[:2])
            replies.append(store.execute_request(agent.host, *request))

    try:
        if isinstance(work, OpenCopy):
            inventory = yield from call_update(ArchiveUpdate.open_copy, work)
            return ArchiveResult(task.task_id, inventory)
        if isinstance(work, VerifyFiles):
            yield from call_update(ArchiveUpdate.check_writer_file)
            count = yield from call_update(ArchiveUpdate.count_intact_files, work)
            return ArchiveResult(task.task_id, intact_count=count)
        if not isinstance(work, CopyObject):
            yield from call_update(ArchiveUpdate.publish_copy, work)
            return ArchiveResult(task.task_id)
        yield from call_update(ArchiveUpdate.check_writer_file)
        if work.existing and (yield from call_update(ArchiveUpdate.is_intact, work.existing)):
            return ArchiveResult(task.task_id, stored=work.existing)
        data = (yield from agent.transfers.download_sources(work))[work.start :]
        stored = StoredObject(work.key, len(data), job.compute_digest(data), 1, ())
        arguments = (stored, task.task_id.number, lambda: [data])
        stored = yield from call_update(ArchiveUpdate.write_object, *arguments)
        return ArchiveResult(task.task_id, stored=stored)
    except (OSError, CorruptionError, UsageError, TransferFailed) as error:
        return create_error_result(task, error)
