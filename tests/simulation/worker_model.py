"""A model of the worker process and the exchange, around the production boundary logic.

It follows stepmark.worker.main, step_loop and snapshots. They block, so they cannot run in
virtual time; here each wait is a `yield`, after which the condition is tested again.
"""

from collections.abc import Callable, Iterator
from functools import reduce
from operator import or_

from stepmark.errors import Rollback
from stepmark.protocol.agent import (
    NOT_WAITING,
    WAITING_FOR_UNKNOWN_RANK,
    Assignment,
    Failure,
    Progress,
    Snapshot,
)
from stepmark.protocol.worker import (
    GenerationEntered,
    Notice,
    StepDigest,
    WorkerDirective,
    WorkerLoaded,
)
from stepmark.worker.boundary import CheckpointSchedule, OutputBuffer
from tests.simulation import job
from tests.simulation.event_loop import Process

ENVIRONMENT = {"code": "simulated"}


class WorkerProcess(Process):
    def __init__(self, agent) -> None:
        super().__init__(agent.loop, agent.host)
        self.agent = agent
        self.directive = WorkerDirective()
        self.hangs_in_next_step = False
        """In user code that no rollback can interrupt."""
        self.waiting_for = NOT_WAITING
        self._activity = (0, "idle", 0)
        self._change_count = 0
        self._main = self._run()
        self.call_later(0.2 * agent.cluster.rng.random(), self.wake)

    def wake(self) -> None:
        next(self._main)

    def receive(self, directive: WorkerDirective) -> None:
        self.agent.cluster.checker.observe_worker_directive(self.directive, directive)
        self.directive = directive
        self.wake()

    def set_activity(self, generation: int, activity: str, step: int = 0) -> None:
        self._activity = (generation, activity, step)
        self._change_count += 1
        self.waiting_for = NOT_WAITING

    def read_progress(self) -> Progress:
        step_count = self.agent.cluster.settings.step_count
        is_suspended = self.is_alive and not self.is_running
        return Progress(
            *self._activity, step_count, self.waiting_for, self._change_count, is_suspended
        )

    def _run(self) -> Iterator[None]:
        self.agent.send_from_worker(WorkerLoaded(ENVIRONMENT))
        generation = 0
        while True:
            while self.directive.generation == generation:
                yield
            generation = self.directive.generation
            self.set_activity(generation, "idle")
            self.agent.send_from_worker(GenerationEntered(generation))
            while self.directive.generation == generation and not self.directive.assignment:
                yield
            if self.directive.generation == generation:
                try:
                    yield from Session(self, generation, self.directive.assignment).run()
                except Rollback:
                    continue


class Session:
    def __init__(self, worker: WorkerProcess, generation: int, assignment: Assignment) -> None:
        self.worker = worker
        self.contributions: dict[int, tuple[int, int]] = {}
        """The value and the control bits of the last two collectives, by index."""
        self._cluster = cluster = worker.agent.cluster
        self._send = worker.agent.send_from_worker
        self._generation = generation
        self._assignment = assignment
        self._rank = assignment.rank
        self._step = assignment.start_step or 0
        self._state = 1
        self._loader = job.PrefetchingLoader(0)
        self._schedule = CheckpointSchedule(cluster.config.checkpoint_steps)
        self._output = OutputBuffer(segment_bytes=cluster.settings.segment_bytes)
        self._pending: Snapshot | None = None
        self._collective_count = 0
        self._peers: dict[int, Session] = cluster.sessions.setdefault(generation, {})
        cluster.checker.observe_session(generation, self._rank)
        self._peers[self._rank] = self

    def run(self) -> Iterator[None]:
        step_count = self._cluster.settings.step_count
        self._set_activity("starting")
        if self._assignment.start_step is not None:
            yield from self._restore()
        self._cluster.checker.observe_start(self._generation, self._rank, self._step, self._state)
        yield from self._run_collective(0)
        self._schedule.decide(0)
        self._set_activity("stepping")
        self._send(Notice())
        while self._step < step_count:
            yield from self._run_step()
            if self._step < step_count and (decision := (yield from self._decide_checkpoint())):
                attempt, hold = decision
                if hold:
                    yield from self._hold_until_committed(False, attempt)
                    yield from self._wait_until(lambda _: False)
                self._take_snapshot(attempt, held=False, final=False)
        if self._step != self._assignment.start_step:
            yield from self._hold_until_committed(True, None)
        self._set_activity("finishing")
        yield from self._run_collective(0)
        self._cluster.checker.observe_return(self._rank, self._state)
        self._set_activity("returned")
        self._send(Notice())
        yield from self._wait_until(lambda _: False)

    def _set_activity(self, activity: str) -> None:
        self.worker.set_activity(self._generation, activity, self._step)

    def _wait_until(self, condition: Callable[[WorkerDirective], object]) -> Iterator[None]:
        worker = self.worker
        while worker.directive.generation == self._generation and not condition(worker.directive):
            yield
        if worker.directive.generation != self._generation:
            raise Rollback

    def _restore(self) -> Iterator[None]:
        yield from self._wait_until(lambda directive: directive.restored)
        part, _ = self.worker.agent.buffers[self.worker.directive.restored.buffer_index]
        content = job.decode_part(part)
        self._state, self._loader = content.state, job.PrefetchingLoader(content.cursor)
        segment_bytes = self._cluster.settings.segment_bytes
        self._output = OutputBuffer(content.output_tail, content.output_size, segment_bytes)

    def _run_step(self) -> Iterator[None]:
        cluster, loop = self._cluster, self.worker.loop
        batch = self._loader.fetch_batch()
        while self.worker.hangs_in_next_step:
            yield
        seconds = cluster.settings.step_seconds * (0.5 + cluster.rng.random())
        end_time = loop.now + seconds
        self.worker.call_later(seconds, self.worker.wake)
        yield from self._wait_until(lambda _: loop.now >= end_time)
        gradient = job.compute_gradient(self._rank, self._state, batch)
        total = yield from self._run_collective(gradient)
        self._state, output = job.compute_update(self._rank, self._state, total)
        self._output.data += output
        if self._pending:
            self._send(StepDigest(self._generation, self._pending.attempt, (gradient, self._state)))
        self._observe_directive()
        self._step += 1
        self._set_activity("stepping")

    def _decide_checkpoint(self) -> Iterator[None]:
        """A requested checkpoint waits briefly for a permit, and then asks the ranks again."""
        schedule, worker = self._schedule, self.worker
        if schedule.is_blocked(self._step):
            seconds = self._cluster.rng.choice((0.0, self._cluster.config.failure_timeout / 2))
            end_time, worker.waiting_for = worker.loop.now + seconds, WAITING_FOR_UNKNOWN_RANK
            worker.call_later(seconds, worker.wake)
            yield from self._wait_until(
                lambda d: schedule.is_unused(d.permit) or worker.loop.now >= end_time
            )
            yield from self._run_collective(0)
        return schedule.decide(self._step)

    def _run_collective(self, value: int) -> Iterator[None]:
        """Return the sum of the ranks' values. A dead peer fails it, and a partition blocks it."""
        worker, index = self.worker, self._collective_count
        self._collective_count += 1
        self.contributions[index] = (value, self._schedule.create_control(worker.directive.permit))
        self.contributions.pop(index - 2, None)
        if sum(index in p.contributions for p in self._peers.values()) == len(self._peers):
            for peer in self._peers.values():
                peer.worker.call_later(0.004 * self._cluster.rng.random(), peer.worker.wake)
        yield from self._wait_until(lambda _: self._poll_peers(index))
        if (rank := worker.waiting_for) != NOT_WAITING:
            self._send(Failure(self._generation, "exchange", self._step, "connection reset", rank))
            yield from self._wait_until(lambda _: False)
        values, controls = zip(*(p.contributions[index] for p in self._peers.values()), strict=True)
        self._schedule.observe_control(reduce(or_, controls))
        return sum(values)

    def _poll_peers(self, index: int) -> bool:
        """Return whether the collective has completed or failed. Sets worker.waiting_for."""
        worker, network = self.worker, self._cluster.network
        for rank in range(self._assignment.world_size):
            worker.waiting_for, peer = rank, self._peers.get(rank)
            if peer is None or (
                network.partitions and not network.can_connect(worker.host, peer.worker.host)
            ):
                return False
            if index not in peer.contributions:
                return not peer.worker.is_alive and peer.worker.agent.is_alive
        worker.waiting_for = NOT_WAITING
        return True

    def _hold_until_committed(self, final: bool, attempt: int | None) -> Iterator[None]:
        schedule = self._schedule
        self._set_activity("holding")
        while True:
            if attempt is None:
                yield from self._wait_until(lambda d: schedule.is_unused(d.permit))
                attempt = self.worker.directive.permit.attempt
            self._take_snapshot(attempt, held=True, final=final)
            yield from self._wait_until(
                lambda d: (
                    d.committed_attempt == schedule.last_attempt or schedule.is_unused(d.permit)
                )
            )
            if self._observe_directive():
                return
            attempt = None

    def _take_snapshot(self, attempt: int, held: bool, final: bool) -> None:
        self._observe_directive()
        output, size = self._output, self._output.get_size()
        tail = b"" if output.is_full_segment() else bytes(output.data)
        cursor = self._loader.get_cursor()
        part = job.encode_part(
            job.PartContent(self._rank, self._step, self._state, cursor, tail, size)
        )
        buffer_index = self.worker.directive.free_buffer_index
        self.worker.agent.buffers[buffer_index] = (part, bytes(output.data))
        self._schedule.record_snapshot(attempt)
        self._pending = Snapshot(
            self._generation,
            attempt,
            self._step,
            part_size=len(part),
            output_start=len(part),
            output_offset=output.offset,
            output_size=size,
            has_new_output=size > output.committed_size,
            held=held,
            final=final,
            input_fingerprint={},
        )
        self._send(self._pending)

    def _observe_directive(self) -> bool:
        directive, pending = self.worker.directive, self._pending
        if pending is None:
            return False
        is_committed = directive.committed_attempt == pending.attempt
        if is_committed:
            self._output.commit(pending.output_size)
        if is_committed or self._schedule.is_unused(directive.permit):
            self._pending = None
        return is_committed
