"""CPU time and traffic of the production coordinator, with thousands of simulated machines.

Each machine has an agent and a storage node. Steps take 2 s, a checkpoint is due every 15 steps,
and one agent dies. Time is virtual, except that the coordinator is busy for as long as its calls
really take. Frames are encoded and decoded; sockets and asyncio are not included.

    python journal/experiments/coordinator_scaling.py [--workers 512 1024] [--profile]
"""

import argparse
import cProfile
import gc
import heapq
import itertools
import pstats
import random
import time
from collections import Counter

import msgspec
from msgspec.structs import replace

from stepmark.agent.actions import KillWorker, StartRestore, StartSeal, StartUpload
from stepmark.agent.machine import AgentMachine
from stepmark.coordinator import node as production
from stepmark.coordinator.events import LogEvent
from stepmark.coordinator.machine import CoordinatorMachine
from stepmark.protocol.actions import Publish, Reply
from stepmark.protocol.agent import PreparedPart, Seal, Snapshot, Upload
from stepmark.protocol.config import JobConfig
from stepmark.protocol.progress import NOT_WAITING, Progress
from stepmark.protocol.worker import ReferenceDigests, WorkerDirective, WorkerLoaded
from stepmark.quorum import messages
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.messages import RELAY_FAN_OUT, NodeInfo
from stepmark.quorum.record import ObjectKey, OutputSegment, StoredObject
from stepmark.storage.machine import PersistState, Relay, StorageMachine, VerifyFragments
from stepmark.transport.framing import HEADER, decode_body, decode_header, encode_frame

STEP_SECONDS = 2.0
CHECKPOINT_STEPS = 15
PART_BYTES = 400_000_000
ENVIRONMENT = dict.fromkeys(("code", "args", "python", "numpy", "threads"), "0123456789abcdef")
FINGERPRINT = dict.fromkeys(("dataset", "seed", "batch_size", "sampler"), "0123456789")
DECODER = msgspec.msgpack.Decoder(production.Request)


class Experiment:
    def __init__(self, workers: int) -> None:
        self.config = JobConfig(
            target="job:train",
            workers=workers,
            storage_nodes=workers + 1,
            create=True,
            checkpoint_steps=CHECKPOINT_STEPS,
        )
        self.rng = random.Random(0)
        self.now = 1.0
        self.cpu_seconds = self.longest_advance_seconds = 0.0
        self.sent_bytes = 0
        self.event_counts: Counter[str] = Counter()
        self.profile: cProfile.Profile | None = None
        self.nodes: dict[object, Agent | Storage] = {}
        """By process id and by address."""
        self._queue: list[tuple] = []
        self._sequence = itertools.count()
        self._busy_until = self._gap_end = 0.0
        self._advance_time = self.now
        self.machine = CoordinatorMachine(self.create_info(0, 1), self.config, 0, self.rng)
        self.agents = [Agent(self, index) for index in range(workers + 1)]
        for node in self.agents + [Storage(self, index) for index in range(workers + 1)]:
            self.nodes[node.info.process_id] = self.nodes[node.info.address] = node
            self.schedule(self.rng.random() * self.config.retry_seconds, node.tick)
        self.schedule(0.0, self._advance, self.now)

    def create_info(self, index: int, port: int) -> NodeInfo:
        machine, process_id = f"machine{index}", 1 + self.rng.getrandbits(62)
        address = (f"{machine}.invalid", port)
        return NodeInfo(process_id, 1, f"{machine}-{port}", machine, machine, address, 1, "/data")

    def schedule(self, delay: float, callback, *args) -> None:
        heapq.heappush(self._queue, (self.now + delay, next(self._sequence), callback, args))

    def run_until(self, condition) -> dict[str, float]:
        """Return what the coordinator used meanwhile."""
        start = (self.now, self.cpu_seconds, self.sent_bytes)
        while not condition():
            self.now, _, callback, args = heapq.heappop(self._queue)
            callback(*args)
        end = (self.now, self.cpu_seconds, self.sent_bytes)
        differences = (b - a for a, b in zip(start, end, strict=True))
        return dict(zip(("seconds", "cpu", "bytes"), differences, strict=True))

    def run_until_event(self, name: str) -> dict[str, float]:
        count = self.event_counts[name]
        return self.run_until(lambda: self.event_counts[name] > count)

    def run_for(self, seconds: float) -> dict[str, float]:
        end_time = self.now + seconds
        return self.run_until(lambda: self.now >= end_time)

    def send_to_coordinator(self, message: object) -> None:
        self.schedule(0.001, self._receive, encode_frame(message))

    def _measure(self, work, *args):
        if self.profile:
            self.profile.enable()
        start_time = time.thread_time()
        result = work(*args)
        seconds = time.thread_time() - start_time
        if self.profile:
            self.profile.disable()
        self.cpu_seconds += seconds
        self._busy_until = max(self._busy_until, self.now) + seconds
        return result, seconds

    def _handle_frame(self, frame: bytes) -> bool:
        _, checksum = decode_header(frame[: HEADER.size])
        message = decode_body(frame[HEADER.size :], checksum, DECODER)
        return self.machine.handle_message(self.now, message)

    def _receive(self, frame: bytes) -> None:
        is_urgent, _ = self._measure(self._handle_frame, frame)
        if is_urgent and (wake_time := max(self.now, self._gap_end)) < self._advance_time:
            self._schedule_advance(wake_time)

    def _schedule_advance(self, advance_time: float) -> None:
        self._advance_time = advance_time
        self.schedule(advance_time - self.now, self._advance, advance_time)

    def _advance_and_encode(self) -> list:
        actions = self.machine.handle_tick(self.now)
        sends = (action for action in actions if not isinstance(action, LogEvent))
        self.sent_bytes += sum(len(encode_frame(send.message)) for send in sends)
        return actions

    def _advance(self, advance_time: float) -> None:
        if advance_time != self._advance_time:
            return
        actions, seconds = self._measure(self._advance_and_encode)
        self.longest_advance_seconds = max(self.longest_advance_seconds, seconds)
        for action in actions:
            if isinstance(action, LogEvent):
                self.event_counts[action.name] += 1
            else:
                receive = self.nodes[action.process_id].receive
                self.schedule(self._busy_until - self.now + 0.001, receive, action.message)
        self._gap_end = self._busy_until + min(0.05, production.ADVANCE_GAP_FACTOR * seconds)
        self._schedule_advance(self._gap_end + min(0.1, self.config.heartbeat_seconds))


class Storage:
    """The production machine, without the decoding of the record that each node does itself."""

    def __init__(self, experiment: Experiment, index: int) -> None:
        self.info = experiment.create_info(index, 2)
        self._experiment = experiment
        state = AcceptorState(node_id=1 + experiment.rng.getrandbits(62))
        self.machine = StorageMachine(self.info, state, (), experiment.config.failure_timeout)
        self.machine._apply_commit = lambda committed: []

    def tick(self) -> None:
        self._execute(self.machine.handle_tick(self._experiment.now))
        self._experiment.schedule(self._experiment.config.retry_seconds, self.tick)

    def receive(self, message) -> None:
        for fragment in getattr(message, "fragments", ()):
            self.machine.add_fragment(fragment)
        self._execute(self.machine.handle_message(self._experiment.now, message))
        for fragment in getattr(message, "fragments", ()):
            self.machine.discard_fragment(fragment)

    def _finish_sync(self, state: AcceptorState) -> None:
        self._execute(self.machine.handle_persisted(self._experiment.now, state))

    def _execute(self, actions) -> None:
        experiment = self._experiment
        for action in actions:
            if isinstance(action, Publish | Reply):
                experiment.send_to_coordinator(action.message)
            elif isinstance(action, PersistState):
                experiment.schedule(0.02 * experiment.rng.random(), self._finish_sync, action.state)
            elif isinstance(action, VerifyFragments):
                self._execute(self.machine.handle_verified(experiment.now, action.request))
            elif isinstance(action, Relay):
                experiment.schedule(0.02, experiment.nodes[action.address].receive, action.message)


class Agent:
    """The production machine, with a scripted worker. Steps end at multiples of STEP_SECONDS."""

    def __init__(self, experiment: Experiment, index: int) -> None:
        self.info = experiment.create_info(index, 3)
        self.is_alive = True
        self._experiment = experiment
        self._machine = AgentMachine(self.info, experiment.config.failure_timeout)
        self._directive = WorkerDirective()
        self._snapshot_step = 0
        self._machine.handle_worker_message(experiment.now, WorkerLoaded(ENVIRONMENT))

    def tick(self) -> None:
        experiment, directive = self._experiment, self._directive
        step, progress = int(experiment.now / STEP_SECONDS), Progress()
        if directive.assignment and (directive.restored or not directive.assignment.start_step):
            progress = Progress(directive.generation, "stepping", step, 50_000, NOT_WAITING, step)
        self._call(self._machine.handle_tick, progress)
        if directive.permit and step % CHECKPOINT_STEPS == 0 and step > self._snapshot_step:
            self._snapshot_step, attempt = step, directive.permit.attempt
            sizes = (PART_BYTES, 0, 0, step, False, False)
            snapshot = Snapshot(directive.generation, attempt, step, *sizes, FINGERPRINT)
            self._call(self._machine.handle_worker_message, snapshot)
            reference = ReferenceDigests(directive.generation, attempt, bytes(250))
            self._call(self._machine.handle_worker_message, reference)
        experiment.schedule(experiment.config.heartbeat_seconds, self.tick)

    def receive(self, directive) -> None:
        self._call(self._machine.handle_directive, directive)

    def _call(self, handle, *args) -> None:
        experiment, machine = self._experiment, self._machine
        for action in handle(experiment.now, *args) if self.is_alive else ():
            if isinstance(action, Publish):
                experiment.send_to_coordinator(action.message)
            elif isinstance(action, WorkerDirective):
                self._directive = action
            elif isinstance(action, KillWorker):
                self._directive, standby = WorkerDirective(), WorkerLoaded(ENVIRONMENT)
                experiment.schedule(0.05, self._call, machine.handle_worker_exit, -9, 0, standby)
            elif isinstance(action, StartSeal):
                sealed = Upload(action.snapshot, seal=Seal(experiment.rng.randbytes(16)))
                experiment.schedule(0.05, self._call, machine.handle_upload_done, sealed)
            elif isinstance(action, StartUpload):
                seconds, upload = experiment.rng.uniform(2, 4), create_upload(action)
                experiment.schedule(seconds, self._call, machine.handle_upload_done, upload)
            elif isinstance(action, StartRestore):
                experiment.schedule(0.1, self._call, machine.handle_restore_done, True)


def create_upload(action: StartUpload) -> Upload:
    snapshot, digest = action.snapshot, action.seal.part_digest
    key = ObjectKey(snapshot.generation, snapshot.attempt, action.rank, "part")
    holders = tuple(holder.node_id for holder in action.placement.candidates)
    base = StoredObject(key, PART_BYTES, digest, 8, holders[:10])
    size, output_key = snapshot.output_size, key._replace(kind="output")
    stored = replace(base, key=output_key, size=size, data_count=1, holders=holders[:3])
    return Upload(snapshot, PreparedPart(digest, base, output=OutputSegment(0, size, stored)))


def run_experiment(workers: int, relay_record: bool, profile: bool) -> None:
    messages.RELAY_FAN_OUT = RELAY_FAN_OUT if relay_record else workers + 1
    experiment = Experiment(workers)
    experiment.run_until_event("commit")
    experiment.run_for(3.0)
    experiment.profile = cProfile.Profile() if profile else None
    experiment.longest_advance_seconds = 0.0
    idle = experiment.run_for(15.0)
    commit = [experiment.run_until_event("commit"), experiment.run_for(3.0)]
    fault_target = experiment.agents[workers // 2]
    fault_target.is_alive = False
    experiment.machine.handle_disconnect(fault_target.info.process_id)
    recovery = experiment.run_until_event("running")
    assert experiment.event_counts["failure"] == 1, experiment.event_counts

    def subtract_idle(name: str, phases: list[dict[str, float]]) -> float:
        return sum(p[name] - p["seconds"] * idle[name] / idle["seconds"] for p in phases)

    idle_cores, commit_cpu = idle["cpu"] / idle["seconds"], subtract_idle("cpu", commit)
    latency = experiment.machine.context.gauges["commit_latency_seconds"]
    print(
        f"| {workers} | {'on' if relay_record else 'off'} | {idle_cores:.3f} | {commit_cpu:.2f} "
        f"| {idle_cores + commit_cpu / (STEP_SECONDS * CHECKPOINT_STEPS):.3f} "
        f"| {recovery['cpu']:.2f} | {recovery['seconds']:.2f} | {latency:.2f} "
        f"| {experiment.longest_advance_seconds:.2f} "
        f"| {subtract_idle('bytes', commit) / 1e6:.1f} |",
        flush=True,
    )
    if experiment.profile:
        pstats.Stats(experiment.profile).sort_stats("cumulative").print_stats(45)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, nargs="+", default=[512, 1024, 2048, 4096])
    parser.add_argument("--relay-record", choices=("on", "off"), nargs="+", default=["on", "off"])
    parser.add_argument("--profile", action="store_true")
    options = parser.parse_args()
    gc.disable()  # Collections would charge the simulated machines' objects to the coordinator.
    print(
        "| workers | relay | idle cores | CPU s per commit | mean cores | CPU s per recovery "
        "| recovery s | commit latency s | longest advance s | MB sent per commit |"
    )
    for relay_record, workers in itertools.product(options.relay_record, options.workers):
        run_experiment(workers, relay_record == "on", options.profile)
        gc.collect()


if __name__ == "__main__":
    main()
