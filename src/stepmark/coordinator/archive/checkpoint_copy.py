"""Divides the copy of one checkpoint among the agents. No data passes through the leader."""

from collections.abc import Iterable, Iterator
from itertools import chain
from typing import Literal, NamedTuple

from msgspec.structs import replace

from stepmark.coordinator.archive.agent_ranking import AgentRanking
from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.scheduling.launches import may_accept_lost_output
from stepmark.coordinator.tasks import TaskScheduler
from stepmark.parts.external_directory import is_local_path
from stepmark.protocol.agent import ArchiveTask
from stepmark.protocol.archive import (
    ArchiveInventory,
    ArchiveResult,
    ArchiveTaskId,
    ArchiveWork,
    CopyObject,
    OpenCopy,
    PublishCopy,
    VerifyFiles,
    create_archive_record,
    list_commit_times,
)
from stepmark.protocol.config import OUTPUT_SEGMENT_BYTES
from stepmark.quorum.record import (
    Checkpoint,
    ControlRecord,
    ObjectKey,
    OutputSegment,
    StoredObject,
    create_gap,
)

TASK_FAILURE_LIMIT = 3
PROGRESS_TIMEOUT_SECONDS = 60.0
"""It doubles with each failure of a task."""
OUTPUT_FILE_BYTES = 64 << 20
"""Smaller segments are joined until they have this size."""


class OutputRange(NamedTuple):
    rank: int
    start: int
    end: int


Item = Literal["open", "publish"] | bytes | OutputRange | int | StoredObject
"""What one task does. Bytes are the digest of an object of the checkpoint.

An integer is a rank whose archived output is read back, and a StoredObject a file of a published
milestone that is read back.
"""


class CheckpointCopy:
    def __init__(
        self, context: CoordinatorContext, checkpoint: Checkpoint, ranking: AgentRanking
    ) -> None:
        self.checkpoint = checkpoint
        """The caller updates it, because a repair may replace its objects."""
        self.failure: ArchiveResult | None = None
        """It has ended the attempt. A task that is still running may save the next one work."""
        self.last_error = ""
        self.is_retrying = False
        """A task of this copy or an earlier one has failed, and none has made progress since."""
        self.published: ControlRecord | None = None
        """Set once the copy is complete."""
        self.written_bytes = 0
        self.inventory: ArchiveInventory | None = None
        self.verifies_output = False
        """Whether the attempt reads back the output that earlier copies have written."""
        self._context = context
        self._ranking = ranking
        self._opener_id, self._opener_machine = 0, ""
        self._task_id = ArchiveTaskId(0, 0, 0)
        self._queue: dict[Item, None] = {}
        self._scheduler = self._create_scheduler()
        self._files: dict[Item, StoredObject] = {}
        """Each has been read back, perhaps in an earlier attempt."""
        self._planned: dict[Item, StoredObject | None] = {}
        """The files that the attempt needs, and those of them that it has."""
        self._addition: ControlRecord | None = None
        """Set once the attempt has written its record."""
        self._kept_segments: dict[int, tuple[OutputSegment, ...]] = {}
        self._missing_output: dict[int, list[OutputRange]] = {}
        self._gaps: dict[int, list[OutputSegment]] = {}
        """By rank, the part of the missing output that is lost."""
        self._damaged_files: list[StoredObject] = []
        self._task_limit = 0
        self._agent_time = 0.0

    def start_attempt(
        self, now: float, generation: int, copy_number: int, verifies_output: bool
    ) -> None:
        self.verifies_output, self._planned, self._gaps = verifies_output, {}, {}
        self._task_id = ArchiveTaskId(generation, copy_number, 0)
        self.failure = self.inventory = self._addition = None
        self._queue, self._scheduler = {"open": None}, self._create_scheduler()
        self._task_limit, self._agent_time = len(self._context.registry.agents) + 1, now

    def get_tasks(self) -> dict[int, ArchiveTask]:
        return dict(self._scheduler.running)

    def list_output_sources(self, record: ControlRecord) -> list[StoredObject]:
        """Return the cluster's objects with the output that the archive is known to lack."""
        ranges = chain.from_iterable(self._missing_output.values())
        return [segment.stored for output in ranges for segment in list_segments(record, output)]

    def describe_progress(self) -> str:
        count = sum(stored is not None for stored in self._planned.values())
        fraction = f", files {count}/{len(self._planned)}" if self.inventory else ""
        return f"archiving step {self.checkpoint.step}{fraction}"

    def collect_results(self, now: float, record: ControlRecord, storage: StorageMap) -> None:
        for process_id, task in list(self._scheduler.running.items()):
            if (result := self._find_result(now, process_id, task)) is None:
                continue
            item = self._scheduler.get_item(process_id)
            self._scheduler.end_task(process_id)
            self._ranking.add_result(process_id, self._opener_id, result)
            self.is_retrying = bool(result.error)
            if result.error:
                self._handle_failure(now, item, result)
            else:
                self._handle_success(record, storage, item, task.work, result)

    def start_tasks(
        self, now: float, record: ControlRecord, storage: StorageMap, agents: list[int]
    ) -> None:
        """agents is in order of preference. A part waits for the agent that has it in memory."""
        if agents or self._scheduler.running:
            self._agent_time = now
        elif now - self._agent_time > PROGRESS_TIMEOUT_SECONDS and not self.failure:
            self.last_error = "no agent is available"
            self.failure = ArchiveResult(self._task_id, error=self.last_error)
        if self.failure or not self._queue:
            return
        reports = self._context.registry.agents
        if "publish" in self._queue and is_local_path(
            self._context.config.archive_destination or ""
        ):
            # Only a second machine can show that the directory is not on the first one's disk.
            agents = [
                key for key in agents if reports[key].info.machine != self._opener_machine
            ] or agents
        agents = self._ranking.choose_agents(agents)
        owners: dict[Item, int] = {d: key for key in agents for d in reports[key].part_digests}
        sources = {stored.digest: stored for stored in self.checkpoint.list_objects()}
        scheduler = self._scheduler
        queue = sorted(self._queue, key=lambda item: item not in owners)
        due = (item for item in queue if scheduler.is_due(now, item))
        for process_id, item in scheduler.match_agents(due, agents, self._task_limit, owners.get):
            del self._queue[item]
            task = self._create_task(record, storage, self._create_work(record, item, sources))
            scheduler.start_task(now, process_id, item, task)
            if item == "open":
                self._opener_id, self._opener_machine = process_id, reports[process_id].info.machine

    def _create_scheduler(self) -> TaskScheduler[Item, ArchiveTask]:
        return TaskScheduler(PROGRESS_TIMEOUT_SECONDS, self._context.config.retry_seconds)

    def _find_result(self, now: float, process_id: int, task: ArchiveTask) -> ArchiveResult | None:
        report, task_id = self._context.registry.agents.get(process_id), task.task_id
        if report is None:
            return ArchiveResult(task_id, error="an agent failed during its copy")
        if (result := report.archive_result) and result.task_id == task_id:
            return result
        if self._scheduler.observe_progress(now, process_id, report.archive_progress):
            self.is_retrying = False
        if stall := self._scheduler.describe_stall(now, process_id):
            return ArchiveResult(task_id, error=f"{report.info.machine} made {stall}")
        return None

    def _handle_failure(self, now: float, item: Item, result: ArchiveResult) -> None:
        """A record is never written twice under one name, so its failure ends the attempt."""
        self.last_error = result.error
        self._task_limit = max(1, self._task_limit // 2)  # The store may be overloaded.
        self._scheduler.double_timeout(item)
        count = self._scheduler.delay_retry(now, item)
        # Once the record is written, the store is known, and another agent can read from it.
        is_other_store = result.is_other_store and not self._addition
        is_final = result.is_refusal or is_other_store or item == "publish"
        if is_final or count >= TASK_FAILURE_LIMIT:
            self.failure = result
        else:
            self._queue[item] = None

    def _handle_success(
        self,
        record: ControlRecord,
        storage: StorageMap,
        item: Item,
        work: ArchiveWork,
        result: ArchiveResult,
    ) -> None:
        self._task_limit += 1
        if isinstance(work, PublishCopy):
            self._addition = work.addition
            # The cluster will release a milestone, which leaves these files as its only copy.
            for source in self.checkpoint.list_objects() if self.checkpoint.is_milestone else ():
                self._queue[self._files[source.digest]] = None
        elif isinstance(item, StoredObject):
            if not result.intact_count:
                del self._files[item.digest]
                self.last_error = (
                    f"the archive has damaged the {item.key.kind} of rank {item.key.rank}"
                )
                self.failure = ArchiveResult(self._task_id, error=self.last_error)
        elif result.inventory:
            self._plan_files(record, storage, result.inventory)
        elif isinstance(item, int):
            kept = self._kept_segments[item]
            damaged = [segment for segment in kept if not segment.is_gap][result.intact_count :]
            start = damaged[0].offset if damaged else sum(segment.size for segment in kept)
            self._plan_output(record, storage, item, start)
        elif isinstance(work, CopyObject) and (stored := result.stored):
            self._files[item] = self._planned[item] = stored
            if stored != work.existing:
                self.written_bytes += stored.size
                if work.existing:
                    self._damaged_files.append(work.existing)
        if self._queue or self._scheduler.running or self.failure:
            return
        if self._addition:
            self.published = self._addition
        else:
            self._queue["publish"] = None

    def _plan_files(
        self, record: ControlRecord, storage: StorageMap, inventory: ArchiveInventory
    ) -> None:
        self.inventory = inventory
        for stored in self.checkpoint.list_objects():
            self._plan_file(stored.digest)
        for rank in range(len(self.checkpoint.output_sizes)):
            kept = self._kept_segments[rank] = self._list_kept_segments(record, storage, rank)
            if kept and self.verifies_output:
                self._queue[rank] = None
            else:
                self._plan_output(record, storage, rank, sum(s.size for s in kept))

    def _list_kept_segments(
        self, record: ControlRecord, storage: StorageMap, rank: int
    ) -> tuple[OutputSegment, ...]:
        """A short last segment is written again, so that frequent copies do not grow the record.

        So is the output from a gap on, if the cluster can serve that gap and all later files.
        """
        assert self.inventory
        segments = self.inventory.outputs.get(rank, ())

        def is_readable(segment: OutputSegment) -> bool:
            output = OutputRange(rank, segment.offset, segment.offset + segment.size)
            return _is_output_readable(record, storage, output)

        for index, segment in enumerate(segments):
            is_short_end = index == len(segments) - 1 and segment.size < OUTPUT_SEGMENT_BYTES
            if (
                (segment.is_gap or is_short_end)
                and is_readable(segment)
                and all(later.is_gap or is_readable(later) for later in segments[index + 1 :])
            ):
                return segments[:index]
        return segments

    def _plan_output(
        self, record: ControlRecord, storage: StorageMap, rank: int, start: int
    ) -> None:
        missing = OutputRange(rank, start, self.checkpoint.output_sizes[rank])
        gaps = self._gaps[rank] = self._list_gaps(record, storage, missing)
        starts = [start, *(gap.offset + gap.size for gap in gaps)]
        ends = [*(gap.offset for gap in gaps), missing.end]
        ranges = [OutputRange(rank, *bounds) for bounds in zip(starts, ends, strict=True)]
        self._missing_output[rank] = ranges
        if not all(_is_output_readable(record, storage, output) for output in ranges):
            self.last_error = (
                f"the storage nodes cannot serve the output of rank {rank} from offset {start} on, "
                "which the archive lacks"
            )
            self.failure = ArchiveResult(self._task_id, error=self.last_error)
        for output in ranges:
            for item in _split_range(record, output):
                self._plan_file(item)

    def _list_gaps(
        self, record: ControlRecord, storage: StorageMap, missing: OutputRange
    ) -> list[OutputSegment]:
        """Return the output whose loss is certain and accepted. No gap replaces archived bytes."""
        assert self.inventory
        rank, inventory, gaps = missing.rank, self.inventory, []
        archived = inventory.outputs.get(rank, ()) + inventory.later_outputs.get(rank, ())
        for segment in list_segments(record, missing):
            start = max(missing.start, segment.offset)
            lost = OutputRange(rank, start, min(missing.end, segment.offset + segment.size))
            if (segment.is_gap or self._is_accepted_loss(record, storage, segment.stored)) and all(
                other.is_gap for other in _filter_segments(archived, lost)
            ):
                gaps.append(create_gap(*lost))
        return gaps

    def _is_accepted_loss(
        self, record: ControlRecord, storage: StorageMap, stored: StoredObject
    ) -> bool:
        """A holder counts as lost if a commit has accepted that, and it has never reported."""
        context = self._context
        if stored.key not in record.index.accepted_lost_keys:
            return may_accept_lost_output(context, record) and storage.is_lost(stored)
        now = context.clock.get_monotonic_time()
        return storage.is_lost(stored, context.registry.list_unseen_nodes(now, stored.holders))

    def _plan_file(self, item: bytes | OutputRange) -> None:
        """Queue item, unless an earlier attempt has read back a file that is still there."""
        stored = self._files.get(item)
        if stored and self._find_existing_file(stored) == stored:
            self._planned[item] = stored
        else:
            self._planned[item], self._queue[item] = None, None

    def _find_existing_file(self, stored: StoredObject) -> StoredObject | None:
        assert self.inventory
        size, suffix = self.inventory.objects.get(stored.digest, (-1, ""))
        if size != stored.size:
            return None
        return StoredObject(stored.key, size, stored.digest, 1, (), suffix)

    def _create_task(
        self, record: ControlRecord, storage: StorageMap, work: ArchiveWork
    ) -> ArchiveTask:
        sources = work.sources if isinstance(work, CopyObject) else ()
        self._task_id = self._task_id._replace(number=self._task_id.number + 1)
        return ArchiveTask(
            self._task_id,
            self._context.config.archive_destination or "",
            self.inventory.epoch if self.inventory else 0,
            work,
            storage.resolve_holders(record, (node for s in sources for node in s.holders)),
        )

    def _create_work(
        self, record: ControlRecord, item: Item, sources: dict[bytes, StoredObject]
    ) -> ArchiveWork:
        if isinstance(item, bytes):
            source = sources[item]
            existing = self._find_existing_file(source)
            return CopyObject(source.key, (source,), (source.size,), existing=existing)
        if isinstance(item, int):
            return VerifyFiles(tuple(s.stored for s in self._kept_segments[item] if not s.is_gap))
        if isinstance(item, StoredObject):
            return VerifyFiles((item,))
        if isinstance(item, OutputRange):
            segments = list_segments(record, item)
            return CopyObject(
                ObjectKey(0, item.start, item.rank, "output"),
                tuple(segment.stored for segment in segments),
                tuple(min(segment.size, item.end - segment.offset) for segment in segments),
                item.start - segments[0].offset,
            )
        if item == "open":
            times, generation = list_commit_times(record), record.launch.first_generation
            return OpenCopy(record.version, record.archive, times, generation)
        return PublishCopy(
            self._create_addition(record), record.archive, tuple(self._damaged_files)
        )

    def _create_addition(self, record: ControlRecord) -> ControlRecord:
        files = {o.key: self._files[o.digest] for o in self.checkpoint.list_objects()}
        files = {key: replace(stored, key=key) for key, stored in files.items()}
        outputs: dict[int, tuple[OutputSegment, ...]] = {}
        segments = [
            (item.rank, OutputSegment(item.start, item.end - item.start, self._files[item]))
            for item in self._planned
            if isinstance(item, OutputRange)
        ]
        segments += [(rank, gap) for rank, gaps in self._gaps.items() for gap in gaps]
        for rank, segment in sorted(segments, key=lambda entry: (entry[0], entry[1].offset)):
            outputs[rank] = (*outputs.get(rank, ()), segment)
        addition = create_archive_record(record, self.checkpoint, {}).replace_objects(files)
        return addition.replace_index(outputs=outputs)


def list_segments(record: ControlRecord, output: OutputRange) -> list[OutputSegment]:
    """Return the segments that overlap output."""
    return _filter_segments(record.outputs.get(output.rank, ()), output)


def _filter_segments(segments: Iterable[OutputSegment], output: OutputRange) -> list[OutputSegment]:
    return [
        segment
        for segment in segments
        if max(output.start, segment.offset) < min(output.end, segment.offset + segment.size)
    ]


def _is_output_readable(record: ControlRecord, storage: StorageMap, output: OutputRange) -> bool:
    segments = list_segments(record, output)
    return all(not s.is_gap and storage.may_be_readable(record, s.stored) for s in segments)


def _split_range(record: ControlRecord, output: OutputRange) -> Iterator[OutputRange]:
    """Split only between segments, because an agent reads whole segments."""
    start = output.start
    for segment in list_segments(record, output):
        end = min(output.end, segment.offset + segment.size)
        if end == output.end or end - start >= OUTPUT_FILE_BYTES:
            yield OutputRange(output.rank, start, end)
            start = end
