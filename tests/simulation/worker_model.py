"""The simulated counterpart of the worker's I/O: steps, the exchange and the snapshot buffers.

WorkerMachine makes the decisions. Each wait is a `yield`, after which its condition is tested.
"""

from collections.abc import Callable, Iterator
from functools import reduce
from operator import add, or_

import msgspec

from stepmark.protocol.agent import Assignment, Failure, Snapshot, StoreOutage
from stepmark.protocol.launch import apply_options
from stepmark.protocol.lost_variables import REFUSAL_REASON
from stepmark.protocol.prestart import SetupComplete
from stepmark.protocol.progress import NOT_WAITING, WAITING_FOR_UNKNOWN_RANK, Progress, StepTotals
from stepmark.protocol.worker import (
    ProgressMessage,
    ReferenceDigests,
    ReshardingWait,
    WorkerDirective,
    WorkerLoaded,
)
from stepmark.worker.machine import (
    RunBarrier,
    TakeSnapshot,
    WaitForDirective,
    WorkerAction,
    WorkerMachine,
)
from stepmark.worker.output import OutputBuffer
from stepmark.worker.replay import MAX_REFERENCE_STEPS
from stepmark.worker.resharding import join_slices
from stepmark.worker.store_outages import PROBE_TIMEOUTS
from tests.simulation import job
from tests.simulation.event_loop import Process
from tests.simulation.transfer_model import ObjectLost, TransferFailed

LOADED = WorkerLoaded({"code": "simulated"})


class WorkerProcess(Process):
    def __init__(self, agent, is_standby: bool = False) -> None:
        super().__init__(agent.loop, agent.host)
        self.agent = agent
        self.directive = WorkerDirective()
        self.hangs_in_next_step = False
        self.waiting_for = NOT_WAITING
        self._activity = (0, "idle", 0)
        self._change_count = 0
        self.totals = StepTotals()
        self._main = self._run_process()
        if not is_standby:
            self.call_later(0.2 * agent.cluster.rng.random(), agent.send_from_worker, LOADED)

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
            *self._activity,
            step_count,
            self.waiting_for,
            self._change_count,
            is_suspended,
            self.totals,
        )

    def _run_process(self) -> Iterator[None]:
        while not (self.directive.assignment or self.directive.forecast):
            yield
        cluster = self.agent.cluster
        setup_seconds = cluster.settings.setup_seconds
        if not self.directive.assignment:
            setup_seconds = yield from cluster.prestart_model.run_early_process(self)
        session = Session(self, self.directive.generation, self.directive.assignment)
        yield from session.run(setup_seconds)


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
        self._state = 1
        self._loader = job.PrefetchingLoader(0)
        self._machine = machine = WorkerMachine(
            apply_options(cluster.config, assignment.options),
            assignment.start_step,
            lambda: worker.directive,
            lambda: worker.loop.now,
        )
        machine.step_count = cluster.settings.step_count
        machine.output = OutputBuffer(segment_bytes=cluster.settings.segment_bytes)
        self._expected_states: list[int] = msgspec.msgpack.decode(assignment.reference or b"\x90")
        self._reference_states: list[int] = []
        self._collective_count = 0
        self._peers: dict[int, Session] = cluster.sessions.setdefault(generation, {})
        cluster.checker.observe_session(generation, self._rank)
        cluster.launch_model.observe_assignment(assignment)
        self._peers[self._rank] = self

    def run(self, setup_seconds: float) -> Iterator[None]:
        machine, checker = self._machine, self._cluster.checker
        self._set_activity("starting")
        if setup_seconds:
            yield from self._wait_until(lambda _: False, setup_seconds)
            self.worker.agent.send_from_setup(self.worker, SetupComplete(setup_seconds))
        if self._assignment.saved_world_size:
            yield from self._reshard_parts()
        elif self._assignment.start_step is not None:
            yield from self._restore_snapshot()
        world_size = self._assignment.world_size
        start = (self._generation, self._rank, world_size, machine.step, self._state)
        if is_provisional := self.worker.directive.is_provisional:
            self._cluster.log_event(self.worker.agent.info.name, "provisional", rank=self._rank)
        else:
            checker.observe_start(*start)
        yield from self._run_collective(0)
        if is_provisional:  # Only now does the job's code get the state.
            yield from self._wait_until(lambda directive: not directive.is_provisional)
            checker.observe_start(*start)
        machine.start_stepping(len(self._expected_states))
        if self.worker.directive.is_resize_pending:
            self._set_activity("holding")
            self._send(ProgressMessage())
            yield from self._wait_until(lambda directive: not directive.is_resize_pending)
        self._set_activity("stepping")
        self._send(ProgressMessage())
        yield from self._check_lost_variables()
        while not machine.is_at_end():
            checker.observe_step(self._generation, world_size, machine.step)
            yield from self._run_step()
            yield from self._execute_actions(machine.end_step())
            self._set_activity("stepping")
            if not machine.is_at_end():
                yield from self._execute_actions(machine.decide_checkpoint())
        yield from self._execute_actions(machine.commit_final_checkpoint())
        self._set_activity("finishing")
        yield from self._run_collective(0)
        checker.observe_return(self._generation, self._rank, self._state)
        self._set_activity("returned")
        self._send(ProgressMessage())
        yield from self._wait_until(lambda _: False)

    def _set_activity(self, activity: str) -> None:
        self.worker.set_activity(self._generation, activity, self._machine.step)

    def _wait_until(self, condition: Callable, timeout: float | None = None) -> Iterator[None]:
        worker, end_time = self.worker, self.worker.loop.now + (timeout or 0.0)
        if timeout is not None:
            worker.call_later(timeout, worker.wake)
        while not condition(worker.directive) and (timeout is None or worker.loop.now < end_time):
            yield

    def _restore_snapshot(self) -> Iterator[None]:
        yield from self._wait_until(lambda directive: directive.restored)
        part, _ = self.worker.agent.buffers[self.worker.directive.restored.buffer_index]
        content = job.decode_part(part)
        self._state, self._loader = content.state, job.PrefetchingLoader(content.cursor)
        segment_bytes = self._cluster.settings.segment_bytes
        self._machine.output = OutputBuffer(content.output_tail, content.output_size, segment_bytes)

    def _reshard_parts(self) -> Iterator[None]:
        assignment, settings = self._assignment, self._cluster.settings
        yield from self._wait_until(lambda directive: directive.resharding)
        self.manifest_slice = self.worker.directive.resharding.manifest
        self.worker.agent.transfers.update_holders(self.worker.directive.resharding.holders)
        yield from self._run_collective(0)
        slices = [self._peers[rank].manifest_slice for rank in range(assignment.world_size)]
        (parts, shared), contents = join_slices(slices), []
        for part in parts:
            data = yield from self._download_part(
                part, [shared[r.content_index] for r in part.shared]
            )
            contents.append(job.decode_part(data))
        if self._rank in self._cluster.refusing_ranks:
            yield from self._fail("the state cannot be resharded")
        states = job.reshard_states([content.state for content in contents], assignment.world_size)
        self._state, self._loader = states[self._rank], job.PrefetchingLoader(contents[0].cursor)
        self._machine.output = OutputBuffer(b"", assignment.output_size, settings.segment_bytes)

    def _download_part(self, part, contents) -> Iterator[None]:
        transfers = self.worker.agent.transfers
        while True:
            self._set_activity("starting")
            if resharding := self.worker.directive.resharding:
                transfers.update_holders(resharding.holders)
            download = transfers.download_part(part, contents)
            try:
                while True:
                    yield from self._wait_until(lambda _: False, next(download))
            except StopIteration as result:
                self._send(ReshardingWait(self._generation, ""))
                return result.value[0]
            except ObjectLost as error:
                yield from self._fail(str(error))
            except TransferFailed as error:
                self._send(ReshardingWait(self._generation, str(error)))
                yield from self._wait_until(lambda _: False, 0.2)

    def _fail(self, message: str) -> Iterator[None]:
        self._send(Failure(self._generation, "fatal", self._machine.step, message))
        yield from self._wait_until(lambda _: False)

    def _check_lost_variables(self) -> Iterator[None]:
        names = self._cluster.launch_model.list_names(self._rank, self._assignment.start_step)
        if names:
            yield from self._fail(f"{REFUSAL_REASON} {names}")

    def _run_step(self) -> Iterator[None]:
        cluster, machine = self._cluster, self._machine
        yield from self._wait_for_store()
        batch = self._loader.fetch_batch()
        while self.worker.hangs_in_next_step:
            yield
        start_time, seconds = cluster.loop.now, self._draw_work_seconds()
        if machine.pending and machine.pending.held:
            seconds += cluster.held_step_seconds
        yield from self._wait_until(lambda _: False, seconds)
        yield from self._inject_error()
        gradient = job.compute_gradient(self._rank, self._state, batch)
        total = yield from self._run_collective(gradient)
        sample = (1, seconds, 0.0, cluster.loop.now - start_time - seconds)
        self.worker.totals = StepTotals(*map(add, self.worker.totals, sample))
        self._state, output = job.compute_update(self._rank, self._state, total)
        machine.output.data += output
        if self._expected_states:
            assert self._expected_states.pop(0) == self._state, "a reference is of another step"
        if machine.pending and len(self._reference_states) < MAX_REFERENCE_STEPS:
            self._reference_states.append(self._state)
            encoded = msgspec.msgpack.encode(self._reference_states)
            self._send(ReferenceDigests(self._generation, machine.pending.attempt, encoded))

    def _wait_for_store(self, is_cancelled: Callable = lambda _: False) -> Iterator[None]:
        def is_unreachable() -> bool:
            return any(self.worker.host in hosts for hosts in self._cluster.store_outages)

        if is_unreachable():
            self._send(StoreOutage(self._generation, "503"))
            while is_unreachable() and not is_cancelled(None):
                yield from self._wait_until(is_cancelled, self._cluster.rng.random())
            self._send(StoreOutage(self._generation, ""))

    def _inject_error(self) -> Iterator[None]:
        worker, step = self.worker, self._machine.step
        for error in self._cluster.step_errors:
            if not error.applies(worker.host, self._rank, step):
                continue
            if error.cause == "exit":
                worker.agent.kill_worker(error.exit_code)
            else:
                fingerprint = {"dataset": "simulated"} if error.cause == "input" else {}
                self._send(
                    Failure(
                        self._generation,
                        error.cause,
                        step,
                        error.error_type,
                        error_type=error.error_type,
                        input_fingerprint=fingerprint,
                    )
                )
            yield from self._wait_until(lambda _: False)

    def _draw_work_seconds(self) -> float:
        settings, rng = self._cluster.settings, self._cluster.rng
        if settings.step_noise is None:
            return settings.step_seconds * (0.5 + rng.random())
        work = self.worker.host.slowness * settings.rank_weights.get(self._rank, 1.0)
        return settings.step_seconds * work * rng.lognormvariate(0.0, settings.step_noise)

    def _execute_actions(self, actions: Iterator[WorkerAction]) -> Iterator[None]:
        for action in actions:
            match action:
                case RunBarrier():
                    yield from self._run_collective(0, action.control)
                case TakeSnapshot():
                    self._take_snapshot(action)
                case WaitForDirective(timeout=None):
                    self._set_activity(action.activity)
                    yield from self._wait_until(action.condition)
                    self._set_activity("stepping")
                case WaitForDirective():
                    self.worker.waiting_for = WAITING_FOR_UNKNOWN_RANK
                    yield from self._wait_until(action.condition, action.timeout)

    def _run_collective(self, value: int, control: int = 0) -> Iterator[None]:
        """Return the sum of the ranks' values. A dead peer fails it, and a partition blocks it."""
        worker, index = self.worker, self._collective_count
        self._collective_count += 1
        self.contributions[index] = (value, self._machine.create_control() | control)
        self.contributions.pop(index - 2, None)
        if sum(index in p.contributions for p in self._peers.values()) == len(self._peers):
            for peer in self._peers.values():
                peer.worker.call_later(0.004 * self._cluster.rng.random(), peer.worker.wake)
        # The real probe starts after one or two of its intervals.
        probe_seconds = 2 * PROBE_TIMEOUTS * self._cluster.config.failure_timeout
        while self._cluster.store_outages and not self._poll_peers(index):
            yield from self._wait_until(lambda _: self._poll_peers(index), probe_seconds)
            if not self._poll_peers(index):
                yield from self._wait_for_store(lambda _: self._poll_peers(index))
        yield from self._wait_until(lambda _: self._poll_peers(index))
        if (rank := worker.waiting_for) != NOT_WAITING:
            step = self._machine.step
            self._send(Failure(self._generation, "exchange", step, "connection reset", rank))
            yield from self._wait_until(lambda _: False)
        values, controls = zip(*(p.contributions[index] for p in self._peers.values()), strict=True)
        self._machine.observe_control(reduce(or_, controls))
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

    def _take_snapshot(self, action: TakeSnapshot) -> None:
        assert not self._expected_states, "a snapshot precedes the end of the verification"
        output, size = self._machine.output, action.output_size
        tail = b"" if output.is_full_segment() else bytes(output.data)
        cursor = self._loader.get_cursor()
        part = job.encode_part(
            job.PartContent(self._rank, action.step, self._state, cursor, tail, size)
        )
        if self._cluster.settings.has_common_content:
            part = job.append_units(part, self._rank, action.step)
        buffer_index = self.worker.directive.free_buffer_index
        checker = self._cluster.checker
        # A machine that is short of memory overwrites its only buffer. Its disk may have no copy.
        key = (
            (buffer_index, action.step) if self.worker.agent.files.has_been_short else buffer_index
        )
        checker.observe_snapshot(self._generation, self._rank, key, action.step)
        self.worker.agent.buffers[buffer_index] = (part, bytes(output.data))
        self._reference_states = []
        snapshot = Snapshot(
            self._generation,
            action.attempt,
            action.step,
            part_size=len(part),
            output_start=len(part),
            output_offset=output.offset,
            output_size=size,
            held=action.held,
            final=action.final,
            input_fingerprint={},
            cost_seconds=self._cluster.settings.checkpoint_cost_seconds,
            local=action.local,
            has_reference_step=not action.final,
            unsaved_variables=self._cluster.launch_model.list_names(self._rank, action.step),
        )
        self._send(snapshot)
