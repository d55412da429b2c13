"""CPU time and traffic of the production coordinator, with thousands of simulated machines.

Each machine has agents and a storage node. Steps take 2 s, a checkpoint is due every 15 steps, and
one machine is lost (see --repair). Time is virtual, except that the coordinator is busy for as long
as its calls really take. Frames are encoded and decoded; sockets and asyncio are not included.
Reports queue while the coordinator is busy. With --milestones, the record first gets that many
copies of the first checkpoint, whose files take 1.4 GB in the temporary directory for 1,000 of
4,096 ranks.

    python journal/experiments/coordinator_scaling.py [--workers 512 1024] [--profile]
"""

import argparse
import functools
import gc
import heapq
import itertools
import json
import random
import resource
import signal
import tempfile
import time
from collections import Counter, defaultdict

import msgspec
from msgspec.structs import replace

from stepmark.agent.actions import KillWorker, StartRestore, StartRewrite, StartSeal, StartUpload
from stepmark.agent.machine import AgentMachine
from stepmark.coordinator import node as production
from stepmark.coordinator.events import LogEvent
from stepmark.coordinator.machine import CoordinatorMachine, CoordinatorMessage
from stepmark.coordinator.spool import DiskSpool
from stepmark.parts.coding import choose_data_count
from stepmark.protocol.actions import Publish, Reply
from stepmark.protocol.agent import Placement, PreparedPart, RewriteResult, Seal, Snapshot, Upload
from stepmark.protocol.config import JobConfig
from stepmark.protocol.launch import extract_options
from stepmark.protocol.progress import NOT_WAITING, Progress
from stepmark.protocol.worker import ReferenceDigests, WorkerDirective, WorkerLoaded
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.envelope import decode_envelope, encode_envelope
from stepmark.quorum.manifests.catalog import build_catalog
from stepmark.quorum.messages import CatalogOffer, NodeInfo, WriteManifests
from stepmark.quorum.record import ObjectKey, OutputSegment, StoredObject
from stepmark.storage import machine as storage_machine
from stepmark.storage import manifest_replica
from stepmark.storage.live_objects import merge_indexes
from stepmark.storage.machine import PersistState, Relay, StorageMachine, VerifyFragments
from stepmark.storage.manifest_replica import PullManifests
from stepmark.storage.manifest_store import SyncManifests, SyncResult
from stepmark.transport.framing import HEADER, decode_body, decode_header, encode_frame

STEP_SECONDS = 2.0
CHECKPOINT_STEPS = 15
SAMPLE_SECONDS = 0.002
ENVIRONMENT = dict.fromkeys(("code", "args", "python", "numpy", "threads"), "0123456789abcdef")
FINGERPRINT = dict.fromkeys(("dataset", "seed", "batch_size", "sampler"), "0123456789")
SPOOL = DiskSpool(tempfile.gettempdir()).store_content
DECODER = msgspec.msgpack.Decoder(CoordinatorMessage)
# Without this cache, each simulated node holds a copy of the record: over 30 GB at 16,384 ranks.
storage_machine.expand_record = functools.lru_cache(8)(storage_machine.expand_record)
storage_machine.decode_envelope = functools.lru_cache(8)(decode_envelope)
storage_machine.expand_batches = lambda batches: ()  # No fragment is missing.
manifest_replica.compute_file_digest = functools.lru_cache(64)(manifest_replica.compute_file_digest)


class Profile:
    """Samples the coordinator's stack. A tracing profiler would change the virtual times."""

    def __init__(self) -> None:
        self.phase = ""
        self._seconds: dict[str, Counter[str]] = defaultdict(Counter)
        self._sample_time = time.thread_time()
        signal.signal(signal.SIGALRM, self._add_sample)
        signal.setitimer(signal.ITIMER_REAL, SAMPLE_SECONDS, SAMPLE_SECONDS)

    def _add_sample(self, _, frame) -> None:
        previous_time, self._sample_time = self._sample_time, time.thread_time()
        names = {}
        while frame and frame.f_code.co_name != "_measure":
            names[
                f"{frame.f_globals['__name__'].rpartition('.')[2]}:{frame.f_code.co_qualname}"
            ] = 0
            frame = frame.f_back
        for name in names if frame else ():
            self._seconds[self.phase][name] += self._sample_time - previous_time

    def print_phases(self) -> None:
        signal.setitimer(signal.ITIMER_REAL, 0)
        for phase, seconds in self._seconds.items():
            print(f"CPU seconds in {phase}, with callees:")
            for name, total in seconds.most_common(70):
                print(f"{total:8.3f} {name}")


class Experiment:
    def __init__(self, workers: int, agent_count: int, options: argparse.Namespace) -> None:
        self.options = options
        self.agent_count, machine_count = agent_count, workers // agent_count + 4
        self.inbox: list[bytes] = []
        self.manifest_files: dict[bytes, bytes] = {}
        self.message_counts: Counter[str] = Counter()
        self.deadline = time.monotonic() + options.timeout
        self.config = JobConfig(
            target="job:train",
            workers=workers,
            storage_nodes=machine_count,
            failure_timeout=options.failure_timeout,
            trial_restore_seconds=None,
            create=True,
            checkpoint_steps=CHECKPOINT_STEPS,
        )
        self.rng = random.Random(0)
        self.now, self.snapshot_step, self.upload_count = 1.0, 0, 0
        self.cpu_seconds = self.longest_advance_seconds = 0.0
        self.sent_bytes: Counter[str] = Counter()
        self.event_counts: Counter[str] = Counter()
        self.profile = Profile() if options.profile else None
        self.nodes: dict[object, Agent | Storage] = {}
        """By process id and by address."""
        self._queue: list[tuple] = []
        self._sequence = itertools.count()
        self._busy_until = self._gap_end = 0.0
        self._advance_time = self.now
        self.machine = CoordinatorMachine(self.create_info(0, 1), self.config, 0, self.rng)
        self.machine.proposer.set_spool(SPOOL)
        self.agents = [Agent(self, index) for index in range(machine_count * agent_count)]
        for node in self.agents + [Storage(self, index) for index in range(machine_count)]:
            self.nodes[node.info.process_id] = self.nodes[node.info.address] = node
            self.schedule(self.rng.random() * self.config.retry_seconds, node.tick)
        self.schedule(0.0, self._advance, self.now)

    def create_info(self, index: int, port: int) -> NodeInfo:
        machine, process_id = f"machine{index}", 1 + self.rng.getrandbits(62)
        address = (f"{machine}.invalid", port)
        return NodeInfo(
            process_id,
            (1 << 61) + index,
            f"{machine}-{port}",
            machine,
            machine,
            address,
            1,
            "/data",
        )

    def schedule(self, delay: float, callback, *args) -> None:
        heapq.heappush(self._queue, (self.now + delay, next(self._sequence), callback, args))

    def run_until(self, condition) -> dict[str, float]:
        """Return what the coordinator used meanwhile."""
        start = (self.now, self.cpu_seconds)
        while not condition():
            if time.monotonic() > self.deadline:
                raise TimeoutError(f"now={self.now:.1f} {self.event_counts} {self.message_counts}")
            self.now, _, callback, args = heapq.heappop(self._queue)
            callback(*args)
        return {"seconds": self.now - start[0], "cpu": self.cpu_seconds - start[1]}

    def start_phase(self, name: str) -> None:
        if self.profile:
            self.profile.phase = name

    def run_until_event(self, name: str) -> dict[str, float]:
        count = self.event_counts[name]
        return self.run_until(lambda: self.event_counts[name] > count)

    def count_upload(self) -> None:
        self.upload_count += 1

    def run_checkpoint(self) -> list[dict[str, float]]:
        """Return the usage until the last upload ends, and from then until the commit."""
        self.snapshot_step, self.upload_count = int(self.now / STEP_SECONDS), 0
        upload = self.run_until(lambda: self.upload_count >= self.config.workers)
        commit, self.snapshot_step = self.run_until_event("commit"), 0
        return [upload, commit]

    def run_for(self, seconds: float) -> dict[str, float]:
        end_time = self.now + seconds
        return self.run_until(lambda: self.now >= end_time)

    def send_to_coordinator(self, message: object) -> None:
        self.schedule(0.001, self._receive, encode_frame(message))

    def _measure(self, work, *args):
        start_time = time.thread_time()
        result = work(*args)
        seconds = time.thread_time() - start_time
        self.cpu_seconds += seconds
        self._busy_until = max(self._busy_until, self.now) + seconds
        return result, seconds

    def _handle_frame(self, frame: bytes) -> bool:
        _, checksum = decode_header(frame[: HEADER.size])
        message = decode_body(frame[HEADER.size :], checksum, DECODER)
        return self.machine.handle_message(self.now, message)

    def _receive(self, frame: bytes) -> None:
        if not self.inbox:
            self.schedule(max(0.002, self._busy_until - self.now), self._process_inbox)
        self.inbox.append(frame)

    def _process_inbox(self) -> None:
        frames, self.inbox = self.inbox, []
        is_urgent, _ = self._measure(lambda: sum(map(self._handle_frame, frames)) > 0)
        if is_urgent and (wake_time := max(self._busy_until, self._gap_end)) < self._advance_time:
            self._schedule_advance(wake_time)

    def _schedule_advance(self, advance_time: float) -> None:
        self._advance_time = advance_time
        self.schedule(advance_time - self.now, self._advance, advance_time)

    def _advance_and_encode(self) -> list:
        actions = self.machine.handle_tick(self.now)
        for action in actions:
            if not isinstance(action, LogEvent):
                self.sent_bytes[type(action.message).__name__] += len(encode_frame(action.message))
        return actions

    def _advance(self, advance_time: float) -> None:
        if advance_time != self._advance_time:
            return
        actions, seconds = self._measure(self._advance_and_encode)
        self.longest_advance_seconds = max(self.longest_advance_seconds, seconds)
        if self.options.trace:
            sent = Counter(type(getattr(action, "message", action)).__name__ for action in actions)
            print(f"  {self.now:.2f} tick of {seconds:.3f} s", dict(sent))
        for action in actions:
            if isinstance(action, LogEvent):
                self.event_counts[action.name] += 1
                if action.name not in ("progress", "profile", "rewrite"):
                    details = (
                        str(action.fields)[:200] if action.name in ("abort", "failure") else ""
                    )
                    print(
                        f"  {self.now:.1f} cpu={self.cpu_seconds:.1f}",
                        action.name,
                        details,
                    )
            else:
                self.message_counts[type(action.message).__name__] += 1
                receive = self.nodes[action.process_id].receive
                self.schedule(self._busy_until - self.now + 0.001, receive, action.message)
        gap_seconds, timeout = production.choose_tick_delays(
            seconds, self.config.heartbeat_seconds, self.machine.is_idle(self.now)
        )
        self._gap_end = self._busy_until + gap_seconds
        self._schedule_advance(self._gap_end + timeout)


class Storage:
    """The production machine, without the decoding of the record that each node does itself."""

    def __init__(self, experiment: Experiment, index: int) -> None:
        self.info = experiment.create_info(index, 2)
        self._experiment = experiment
        state = AcceptorState(node_id=1 + experiment.rng.getrandbits(62))
        self.machine = StorageMachine(self.info, state, (), experiment.config.failure_timeout)
        self.machine._apply_commit = lambda committed: []
        self.machine._find_identities = lambda record: self.machine.manifests.identities
        self.machine._is_catching_up = False
        self._digests: set[bytes] = set()
        self.is_alive = True

    def tick(self) -> None:
        self._execute(self.machine.handle_tick(self._experiment.now))
        self._experiment.schedule(self._experiment.config.retry_seconds, self.tick)

    def receive(self, message) -> None:
        self._execute(self.machine.handle_message(self._experiment.now, message))

    def _finish_sync(self, state: AcceptorState) -> None:
        self._execute(self.machine.handle_persisted(self._experiment.now, state))

    def _finish_manifest_sync(self, action: SyncManifests) -> None:
        """A catalog counts as complete once its own file has arrived."""
        self._digests.update(action.files)
        self._experiment.manifest_files.update(action.files)
        result = SyncResult(
            {digest: merge_indexes(()) for digest in action.catalogs if digest in self._digests},
            {digest: [digest] for digest in action.catalogs if digest not in self._digests},
        )
        self._execute(self.machine.handle_manifests_synced(self._experiment.now, action, result))

    def _finish_pull(self, action: PullManifests) -> None:
        contents = [self._experiment.manifest_files[digest] for digest in action.request.digests]
        self._execute(self.machine.handle_manifests_pulled(self._experiment.now, contents))

    def _execute(self, actions) -> None:
        experiment = self._experiment
        for action in actions if self.is_alive else ():
            if isinstance(action, Publish | Reply):
                experiment.send_to_coordinator(action.message)
            elif isinstance(action, PersistState):
                experiment.schedule(0.02 * experiment.rng.random(), self._finish_sync, action.state)
            elif isinstance(action, SyncManifests):
                experiment.schedule(
                    0.02 * experiment.rng.random(), self._finish_manifest_sync, action
                )
            elif isinstance(action, PullManifests):
                experiment.schedule(0.02, self._finish_pull, action)
            elif isinstance(action, VerifyFragments):
                self._execute(self.machine.handle_verified(experiment.now, action.request))
            elif isinstance(action, Relay):
                experiment.schedule(0.02, experiment.nodes[action.address].receive, action.message)


class Agent:
    """The production machine, with a scripted worker. Steps end at multiples of STEP_SECONDS."""

    def __init__(self, experiment: Experiment, index: int) -> None:
        self.info = experiment.create_info(
            index // experiment.agent_count, 3 + index % experiment.agent_count
        )
        self.is_alive = True
        self._experiment = experiment
        self._machine = AgentMachine(
            self.info, experiment.config.failure_timeout, options=extract_options(experiment.config)
        )
        self._directive = WorkerDirective()
        self._snapshot_step = 0
        self._machine.handle_worker_message(experiment.now, WorkerLoaded(ENVIRONMENT))

    def tick(self) -> None:
        experiment, directive = self._experiment, self._directive
        step, progress = int(experiment.now / STEP_SECONDS), Progress()
        if directive.assignment and (directive.restored or not directive.assignment.start_step):
            progress = Progress(directive.generation, "stepping", step, 50_000, NOT_WAITING, step)
        self._call(self._machine.handle_tick, progress)
        if directive.permit and (step := experiment.snapshot_step) > self._snapshot_step:
            self._snapshot_step, attempt = step, directive.permit.attempt
            output_size = step if directive.assignment.rank < experiment.options.output_ranks else 0
            sizes = (experiment.options.part_bytes, 0, 0, output_size, False, False)
            snapshot = Snapshot(directive.generation, attempt, step, *sizes, FINGERPRINT)
            self._call(self._machine.handle_worker_message, snapshot)
            reference = ReferenceDigests(
                directive.generation, attempt, experiment.rng.randbytes(250)
            )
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
                seconds = experiment.rng.uniform(0.5, 1) * experiment.options.upload_seconds
                upload = create_upload(action)
                experiment.schedule(seconds, self._call, machine.handle_upload_done, upload)
                experiment.schedule(seconds, experiment.count_upload)
            elif isinstance(action, StartRestore):
                experiment.schedule(0.1, self._call, machine.handle_restore_done, True)
            elif isinstance(action, StartRewrite):
                key, size = action.rewrite.key, sum(action.rewrite.sizes)
                stored = create_object(
                    key, size, action.rewrite.sources[0].digest, action.placement
                )
                seconds, result = experiment.rng.uniform(0.5, 1), RewriteResult(key, stored)
                experiment.schedule(seconds, self._call, machine.handle_rewrite_done, result)


def create_object(key: ObjectKey, size: int, digest: bytes, placement: Placement) -> StoredObject:
    holders, parity_count = tuple(h.node_id for h in placement.candidates), placement.parity_count
    count = choose_data_count(size, len(holders), parity_count, placement.max_data_count)
    return StoredObject(key, size, digest, count, holders[: count + parity_count])


def create_upload(action: StartUpload) -> Upload:
    snapshot, digest = action.snapshot, action.seal.part_digest
    key = ObjectKey(snapshot.generation, snapshot.attempt, action.rank, "part")
    size, output_key = snapshot.output_size, key._replace(kind="output")
    output = OutputSegment(0, size, create_object(output_key, size, digest, action.placement))
    base = create_object(key, snapshot.part_size, digest, action.placement)
    return Upload(snapshot, PreparedPart(digest, base, output=output if size else None))


def add_milestones(experiment: Experiment, count: int) -> None:
    """Their steps are negative, and their objects have generation 0, as after an import."""
    proposer = experiment.machine.proposer
    experiment.run_until(lambda: not proposer.pending)
    record, first = proposer.committed, proposer.committed.checkpoints[0]

    def create_milestone(index: int):
        def copy_object(stored: StoredObject) -> StoredObject:
            return replace(stored, key=ObjectKey(0, index, *stored.key[2:]))

        return replace(first.map_objects(copy_object), step=index - count, is_milestone=True)

    catalog, newest = proposer.catalog, record.checkpoints
    for start in range(0, count, 20):
        added = map(create_milestone, range(start, min(count, start + 20)))
        checkpoints = (*catalog.checkpoints[: -len(newest)], *added, *newest)
        catalog = build_catalog(record.replace_index(checkpoints=checkpoints), catalog, SPOOL)
    record = record.replace_index(checkpoints=catalog.checkpoints)
    proposer.committed = experiment.machine.leader.record = record
    proposer.catalog = catalog
    offer = CatalogOffer(record.version, catalog.digest)
    for node in set(experiment.nodes.values()).difference(experiment.agents):
        node.receive(WriteManifests(record.job_id, offer, (catalog.files[catalog.digest],)))


def measure_record(experiment: Experiment, results: dict) -> None:
    proposer = experiment.machine.proposer
    record = proposer.committed
    assert len(record.checkpoints) == 2 + results["milestones"]
    ranks = [part.base.key.rank for part in record.checkpoints[-1].parts]
    assert ranks == list(range(record.world_size))
    results.update(
        record_mb=len(encode_envelope(proposer.known)) / 1e6,
        manifest_files_mb=proposer.catalog.files.size / 1e6,
        voters=len(record.voters),
        peak_memory_gb=resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e6,
    )


def measure_commands(experiment: Experiment, results: dict) -> None:
    machine, now = experiment.machine, experiment.now
    for name, create_reply in {
        "poll": lambda: machine.get_status(now, include_nodes=False),
        "status": lambda: machine.get_status(now, include_nodes=True),
        "record_reply": lambda: machine.get_record(now),
    }.items():
        _, results[f"{name}_cpu"] = experiment._measure(lambda f=create_reply: encode_frame(f()))


def run_experiment(experiment: Experiment, results: dict) -> None:
    timeout = experiment.config.failure_timeout
    experiment.start_phase("startup")
    results["startup_cpu"] = experiment.run_until_event("running")["cpu"]
    experiment.run_for(timeout / 2)
    experiment.run_checkpoint()
    if results["milestones"]:
        add_milestones(experiment, results["milestones"])
    experiment.run_for(timeout)
    experiment.start_phase("idle")
    idle = experiment.run_for(timeout)
    experiment.start_phase("commit")
    experiment.sent_bytes.clear()
    experiment.longest_advance_seconds = 0.0
    results["idle_cores"] = idle["cpu"] / idle["seconds"]
    write_count = experiment.message_counts["WriteRecord"]
    phases = [*experiment.run_checkpoint(), experiment.run_for(timeout)]
    results.update(
        commit_seconds=phases[1]["seconds"],
        commit_cpu=sum(p["cpu"] - p["seconds"] * results["idle_cores"] for p in phases),
        snapshot_to_commit_seconds=phases[0]["seconds"] + phases[1]["seconds"],
        commit_sent_mb=experiment.sent_bytes.total() / 1e6,
        commit_sent_kb={name: size // 1000 for name, size in experiment.sent_bytes.items()},
        commit_longest_tick=experiment.longest_advance_seconds,
        commit_write_count=experiment.message_counts["WriteRecord"] - write_count,
    )
    measure_record(experiment, results)
    experiment.start_phase("commands")
    measure_commands(experiment, results)
    experiment.start_phase("recovery")
    machine = next(agent for agent in experiment.agents if agent._directive.assignment).info.machine
    for node in set(experiment.nodes.values()):
        if node.info.machine == machine:
            node.is_alive = False
            experiment.machine.handle_disconnect(node.info.process_id)
    phases = [experiment.run_until_event("generation")]
    results["election_seconds"] = phases[0]["seconds"]
    phases.append(experiment.run_until_event("running"))
    results.update(
        {f"recovery_{name}": sum(p[name] for p in phases) for name in ("seconds", "cpu")}
    )
    results["recovery_longest_tick"] = experiment.longest_advance_seconds
    if not experiment.options.repair:
        return
    experiment.start_phase("repair")
    experiment.run_until_event("rewrite")
    experiment.sent_bytes.clear()
    rewrites = experiment.machine.leader.rewrites
    repair = experiment.run_until(lambda: not (rewrites.tasks or rewrites._plans))
    results.update({f"repair_{name}": value for name, value in repair.items()})
    results["repair_sent_mb"] = experiment.sent_bytes.total() / 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, nargs="+", default=[512, 1024, 4096])
    parser.add_argument("--agents", type=int, nargs="+", default=[1, 8])
    parser.add_argument("--failure-timeout", type=float, default=5.0)
    parser.add_argument("--timeout", type=float, default=600.0)
    parser.add_argument("--part-bytes", type=int, default=400_000_000)
    parser.add_argument("--output-ranks", type=int, default=1 << 30)
    parser.add_argument("--upload-seconds", type=float, default=4.0)
    parser.add_argument("--milestones", type=int, default=0)
    parser.add_argument("--max-gigabytes", type=int, default=3)
    parser.add_argument("--repair", action="store_true")
    parser.add_argument("--trace", action="store_true")
    parser.add_argument("--profile", action="store_true")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_AS, (options.max_gigabytes << 30,) * 2)
    gc.disable()  # Collections would charge the simulated machines' objects to the coordinator.
    for workers, agent_count in itertools.product(options.workers, options.agents):
        experiment = Experiment(workers, agent_count, options)
        results = {
            "workers": workers,
            "agents": agent_count,
            "milestones": options.milestones,
            "failure_timeout": options.failure_timeout,
        }
        try:
            run_experiment(experiment, results)
        except (TimeoutError, MemoryError) as error:
            results["timeout"] = repr(error)
        results.update(
            longest_tick=experiment.longest_advance_seconds, events=experiment.event_counts
        )
        print(
            json.dumps({k: round(v, 3) if isinstance(v, float) else v for k, v in results.items()}),
            flush=True,
        )
        if experiment.profile:
            experiment.profile.print_phases()
        del experiment
        gc.collect()


if __name__ == "__main__":
    main()
