"""A control-plane test: the CPU time of three real coordinator processes, over encrypted sockets.

A few processes run the real relay and the real agent and storage state machines of every machine.
Workers, transfers and disks are timers, and storage nodes pass writes on in memory. Wall times
include the work of those processes, which real machines would do in parallel.

    python journal/experiments/coordinator_load.py [--workers 16384 --agents 8] [--soak-seconds 600]
"""

import argparse
import asyncio
import functools
import gc
import json
import multiprocessing
import os
import random
import resource
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

from coordinator_scaling import ENVIRONMENT, FINGERPRINT, STEP_SECONDS, create_upload
from msgspec.structs import replace

from stepmark.agent.actions import KillWorker, StartRestore, StartSeal, StartUpload
from stepmark.agent.machine import AgentMachine
from stepmark.protocol.actions import Publish, Reply
from stepmark.protocol.agent import Seal, Snapshot, Upload
from stepmark.protocol.config import EVENT_LOG_NAME, JobConfig, NodeConfig, digest_join_list
from stepmark.protocol.control import Command
from stepmark.protocol.launch import extract_options
from stepmark.protocol.progress import NOT_WAITING, Progress, StepTotals
from stepmark.protocol.worker import ReferenceDigests, WorkerDirective, WorkerLoaded
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.manifests.files import compute_file_digest, take_batch
from stepmark.quorum.messages import ManifestContents, NodeInfo, StorageDirective, WriteRecord
from stepmark.reader.client import ControlClient
from stepmark.relay.messages import AddressedReply, LauncherPoll, Received
from stepmark.relay.node import Relay
from stepmark.storage import machine as storage_actions
from stepmark.storage.live_objects import merge_indexes
from stepmark.storage.machine import PersistState, StorageMachine, VerifyFragments
from stepmark.storage.manifest_replica import PullManifests
from stepmark.storage.manifest_store import SyncManifests, SyncResult
from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import create_listener, send_message

CREDENTIALS = Credentials("control-plane test")
MEASURED_SECONDS = 10.0
PROFILED_PHASES = ("commit", "idle", "election", "recovery")
PROFILE_LINE_COUNT = 200
SPARE_MACHINES = 4
PART_BYTES = 400_000_000
compute_file_digest = functools.lru_cache(64)(compute_file_digest)
read_content = functools.lru_cache(64)(Path.read_bytes)


@functools.lru_cache(64)
def store_content(directory, content):
    """Large contents pass between the load processes as files, and are shared within each."""
    path = directory / compute_file_digest(content).hex()
    if not path.exists():
        (staged := directory / f"staged-{random.getrandbits(62)}").write_bytes(content)
        staged.rename(path)
    return path


def create_config(job, index, role, address, listener_descriptor=-1):
    return NodeConfig(
        role=role,
        name=f"machine{index}/{role}",
        machine=f"machine{index}",
        failure_domain=f"machine{index}",
        launch_id=(1 << 61) + index,
        address=address,
        listener_descriptor=listener_descriptor,
        data_dir=str(job.directory),
        run_dir=str(job.directory),
        coordinators=job.addresses,
        credentials=CREDENTIALS,
        job=job.config,
        join_index=index if role == "coordinator" else None,
    )


class Machine:
    """Its processes send their heartbeats together, as with Uplink.wait_for_heartbeat."""

    def __init__(self, job, tasks, index):
        self.job, self.index = job, index
        self.call_later = asyncio.get_running_loop().call_later
        self.relay = Relay(create_config(job, index, "relay", ("", 0)), tasks)
        self.storage = Storage(self)
        self.agents = [Agent(self, slot) for slot in range(job.agent_count)]
        self.has_had_status = False
        self.tick()

    def create_info(self, role):
        name, process_id = f"machine{self.index}", 1 + random.getrandbits(62)
        address, launch_id = (f"{name}.invalid", self.index), (1 << 61) + self.index
        info = NodeInfo(process_id, launch_id, f"{name}/{role}", name, name, address, 1, "/data")
        return replace(info, join_digest=digest_join_list(self.job.addresses))

    def tick(self):
        self.call_later(self.job.config.heartbeat_seconds, self.tick)
        self.storage.dispatch(self.storage.machine.handle_tick)
        for agent in self.agents:
            agent.tick()
        status = self.relay.answer_poll(
            LauncherPoll(self.agents[0].machine.directive.job_id)
        ).status
        if self.has_had_status and not status:  # A launcher would now ask the coordinators.
            self.job.missed_status_count.value += 1
        self.has_had_status = bool(status)


class Storage:
    def __init__(self, host):
        self.host, self.job = host, host.job
        state = AcceptorState(node_id=1 + random.getrandbits(62))
        info, timeout = host.create_info("storage"), self.job.config.failure_timeout
        self.machine = StorageMachine(info, state, (), timeout)
        self.machine._apply_commit = lambda committed: []
        self.machine._find_identities = lambda record: self.machine.manifests.identities
        self.machine._is_catching_up = False
        self.leader_address, self.digests = None, set()

    def handle_event(self, event):
        if isinstance(event, Received):
            if isinstance(event.message, StorageDirective):
                self.leader_address = event.coordinator
            self.dispatch(self.machine.handle_message, event.message, sender=event.coordinator)
        elif event.coordinator == self.leader_address:
            self.dispatch(self.machine.handle_leader_disconnected)

    def finish_manifest_sync(self, action):
        """A catalog counts as complete once its own file has arrived."""
        self.digests.update(action.files)
        for content in action.files.values():
            store_content(self.job.directory, content)
        result = SyncResult(
            {digest: merge_indexes(()) for digest in action.catalogs if digest in self.digests},
            {digest: [digest] for digest in action.catalogs if digest not in self.digests},
        )
        self.dispatch(self.machine.handle_manifests_synced, action, result)

    def read_manifests(self, request):
        paths = (self.job.directory / digest.hex() for digest in request.digests)
        return [read_content(path) for path in paths if path.exists()]

    def pass_write_on(self, index, write):
        field = "encoded_record" if isinstance(write, WriteRecord) else "contents"
        contents = (write.encoded_record,) if isinstance(write, WriteRecord) else write.contents
        paths = [store_content(self.job.directory, content) for content in contents]
        queue = self.job.queues[index % len(self.job.queues)]
        queue.put((index, paths, replace(write, **{field: None})))

    def receive_write(self, paths, write):
        contents = tuple(map(read_content, paths))
        if isinstance(write, WriteRecord):
            self.dispatch(self.machine.handle_message, replace(write, encoded_record=contents[0]))
        else:
            self.dispatch(self.machine.handle_message, replace(write, contents=contents))

    def dispatch(self, handle, *arguments, sender=None):
        machine, host, sync_seconds = self.machine, self.host, 0.02 * random.random()
        for action in handle(time.monotonic(), *arguments):
            match action:
                case Publish():
                    host.relay.send_message(action.message, self.handle_event)
                case Reply() if sender:
                    host.relay.send_message(AddressedReply(sender, action.message), None)
                case PersistState():
                    host.call_later(
                        sync_seconds, self.dispatch, machine.handle_persisted, action.state
                    )
                case SyncManifests():
                    host.call_later(sync_seconds, self.finish_manifest_sync, action)
                case PullManifests():
                    contents = self.read_manifests(action.request)
                    host.call_later(0.02, self.dispatch, machine.handle_manifests_pulled, contents)
                case storage_actions.ServeManifests():
                    reply = ManifestContents(take_batch(self.read_manifests(action.request)))
                    host.relay.send_message(AddressedReply(sender, reply), None)
                case VerifyFragments():
                    self.dispatch(machine.handle_verified, action.request, sender=sender)
                case storage_actions.Relay(address=(_, index), message=write):
                    self.pass_write_on(index, write)


class Agent:
    def __init__(self, host, slot):
        self.host, self.job = host, host.job
        config = self.job.config
        self.machine = AgentMachine(
            host.create_info(f"agent-{slot}"),
            config.failure_timeout,
            options=extract_options(config),
        )
        self.machine.handle_worker_message(time.monotonic(), WorkerLoaded(ENVIRONMENT))
        self.directive, self.snapshot_id = WorkerDirective(), None

    def tick(self):
        directive, machine, progress = self.directive, self.machine, Progress()
        assignment, generation = directive.assignment, directive.generation
        machine.standby_is_ready = True
        machine.transferred_bytes += bool(machine.buffers.running_upload)
        if assignment and (directive.restored or not assignment.start_step):
            step = int((time.monotonic() - self.job.start_time) / STEP_SECONDS)
            totals = StepTotals(step, 1.5 * step, 0.1 * step, 0.4 * step)
            progress = Progress(
                generation, "stepping", step, 50_000, NOT_WAITING, step, False, totals
            )
        self.dispatch(machine.handle_tick, progress)
        if assignment and (assignment.rank, generation) == (0, self.job.killed_generation.value):
            self.replace_worker()

    def replace_worker(self):
        self.directive = WorkerDirective()
        self.dispatch(self.machine.handle_worker_exit, -9, 0, WorkerLoaded(ENVIRONMENT))

    def take_snapshot(self):
        generation, permit = self.directive.generation, self.directive.permit
        if permit and permit.due and self.snapshot_id != (generation, permit.attempt):
            self.snapshot_id, step = (generation, permit.attempt), 100 * generation + permit.attempt
            fields = (step, PART_BYTES, 0, 0, step, False, False, FINGERPRINT)
            for message in (
                Snapshot(*self.snapshot_id, *fields, local=permit.local, work_seconds=1.6),
                ReferenceDigests(*self.snapshot_id, random.randbytes(250)),
            ):
                self.dispatch(self.machine.handle_worker_message, message)

    def handle_event(self, event):
        if isinstance(event, Received):
            self.dispatch(self.machine.handle_directive, event.message)

    def dispatch(self, handle, *arguments):
        machine, call_later = self.machine, self.host.call_later
        for action in handle(time.monotonic(), *arguments):
            match action:
                case Publish():
                    self.host.relay.send_message(action.message, self.handle_event)
                case WorkerDirective():
                    self.directive = action
                    call_later(0.0, self.take_snapshot)
                case KillWorker():
                    call_later(0.05, self.replace_worker)
                case StartSeal():
                    sealed = Upload(action.snapshot, seal=Seal(random.randbytes(16)))
                    call_later(0.0, self.dispatch, machine.handle_upload_done, sealed)
                case StartUpload():
                    seconds = self.job.upload_seconds.value * random.uniform(0.2, 1)
                    upload = replace(create_upload(action), seal=action.seal)
                    call_later(seconds, self.dispatch, machine.handle_upload_done, upload)
                case StartRestore():
                    call_later(0.1, self.dispatch, machine.handle_restore_done, True)


async def run_machines(job, process_index):
    loop, machines = asyncio.get_running_loop(), {}
    resource.setrlimit(resource.RLIMIT_DATA, (job.max_bytes, job.max_bytes))
    gc.disable()  # One collection would pause many machines.

    def receive_writes():
        while True:
            index, paths, write = job.queues[process_index].get()
            loop.call_soon_threadsafe(machines[index].storage.receive_write, paths, write)

    async with asyncio.TaskGroup() as tasks:
        threading.Thread(target=receive_writes, daemon=True).start()
        indexes = range(process_index, job.config.storage_nodes, len(job.queues))
        for index in indexes:
            machines[index] = Machine(job, tasks, index)
            await asyncio.sleep(job.start_seconds / len(indexes))


def start_coordinator(job, index, listener):
    control, node_end = socket.socketpair()
    command = [sys.executable, "-c", "from stepmark.launch.node_main import main; main()"]
    if job.profile_path and index == 0:
        command = [sys.executable, Path(__file__).with_name("leader_profile.py"), job.profile_path]
    process = subprocess.Popen(command, stdin=node_end, pass_fds=[listener.fileno()])
    leader_core, *other_cores = job.cores
    os.sched_setaffinity(process.pid, other_cores if index else [leader_core])
    resource.prlimit(process.pid, resource.RLIMIT_DATA, (job.max_bytes, job.max_bytes))
    address = job.addresses[index]
    send_message(control, create_config(job, index, "coordinator", address, listener.fileno()))
    listener.close()
    process.control = control
    return process


class Measurement:
    def __init__(self, job, processes):
        self.job, self.processes = job, processes
        self.client = ControlClient(job.addresses, CREDENTIALS)
        self.log = (job.directory / EVENT_LOG_NAME).open()
        self.events, self.step, self.is_leader_killed = [], 0, False

    def read_cpu_seconds(self):
        """Return those of the first leader, of a standby, and of all load processes."""
        paths = (Path(f"/proc/{process.pid}/schedstat") for process in self.processes)
        seconds = [int(path.read_text().split()[0]) / 1e9 for path in paths]
        return {"leader": seconds[0], "standby": seconds[1], "load": sum(seconds[3:])}

    def wait_for_event(self, name, timeout_seconds=100.0):
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            if not (line := self.log.readline()):
                time.sleep(0.005)
                continue
            while not line.endswith("\n"):  # A large event is still being written.
                line += self.log.readline()
            self.events.append(event := json.loads(line))
            if event["event"] in ("failure", "abort"):
                print(event["event"], event.get("cause"), event["message"][:150], flush=True)
            if event["event"] == name:
                return event
        raise TimeoutError(f"no {name} event after {[e['event'] for e in self.events[-20:]]}")

    def measure_phase(self, name, run_phase):
        """run_phase may return its duration."""
        if is_profiled := self.job.profile_path and name in PROFILED_PHASES:
            self.take_samples()
        before, start_time = self.read_cpu_seconds(), time.monotonic()
        reported_seconds = run_phase()
        seconds = time.monotonic() - start_time
        result = {role: value - before[role] for role, value in self.read_cpu_seconds().items()}
        result = {
            "seconds": reported_seconds or seconds,
            "leader_cores": result["leader"] / seconds,
        } | {f"{role}_cpu": value for role, value in result.items()}
        print(name, json.dumps({key: round(value, 2) for key, value in result.items()}), flush=True)
        if is_profiled and (samples := self.take_samples()):
            total_seconds, own_seconds, ticks = samples
            for now, cpu_time, seconds, counts in ticks:
                times = f"{now - start_time:.2f} s, CPU {cpu_time - ticks[0][1]:.2f} s"
                print(f"  tick at {times}: {seconds:.3f} s", counts or "")
            for function, total in Counter(total_seconds).most_common(PROFILE_LINE_COUNT):
                print(f"  {total:7.3f} {own_seconds.get(function, 0.0):7.3f} {function}")

    def take_samples(self):
        """Return the leader's CPU seconds by function, with and without callees."""
        if self.is_leader_killed:
            return None
        self.job.profile_path.write_text("")
        self.processes[0].send_signal(signal.SIGUSR1)
        while not (line := self.job.profile_path.read_text()).endswith("\n"):
            time.sleep(0.005)
        return json.loads(line)

    def run_checkpoint(self):
        start_time = time.time()
        commands = [Command("checkpoint", self.step + 1)]
        while not ((status := self.client.get_status(False, commands)) and status.is_leader):
            time.sleep(0.2)  # Only standbys have answered in time.
        event = self.wait_for_event("commit")
        self.step = event["step"]
        return event["time"] - start_time

    def run_status(self):
        """A new client opens its connections, and asks again until a quorum confirms the reply."""
        client = ControlClient(self.job.addresses, CREDENTIALS, leader_wait_seconds=3.0)
        while not ((status := client.get_status()) and status.has_quorum):
            time.sleep(0.1)

    def run_soak(self, seconds):
        """Commit once a minute, with uploads of 10 s."""
        self.job.upload_seconds.value, end_time = 10.0, time.monotonic() + seconds
        while (start_time := time.monotonic()) < end_time:
            self.run_checkpoint()
            time.sleep(max(0.0, start_time + 60 - time.monotonic()))
        self.job.upload_seconds.value = 0.0

    def run_election(self):
        self.job.killed_generation.value = self.events[-1]["generation"]
        start_time = self.wait_for_event("failure")["time"]
        return self.wait_for_event("generation")["time"] - start_time

    def run_takeover(self):
        start_time = time.time()
        self.processes[0].kill()
        self.is_leader_killed = True
        return self.wait_for_event("generation")["time"] - start_time

    def run_phases(self, soak_seconds):
        def wait_until_running():
            self.wait_for_event("running")

        self.measure_phase("startup", wait_until_running)
        print(f"the leader has pid {self.processes[0].pid}", file=sys.stderr, flush=True)
        for _ in range(3):
            time.sleep(3)
            self.measure_phase("status", self.run_status)
            self.measure_phase("commit", self.run_checkpoint)
        time.sleep(3)
        self.measure_phase("idle", lambda: time.sleep(MEASURED_SECONDS))
        if soak_seconds:
            self.measure_phase("soak", lambda: self.run_soak(soak_seconds))
        counts = {
            name: sum(event["event"] == name for event in self.events)
            for name in ("generation", "failure", "abort", "commit")
        }
        counts["missed_status"] = self.job.missed_status_count.value
        print("before the faults", json.dumps(counts), flush=True)
        self.measure_phase("election", self.run_election)
        self.measure_phase("recovery", wait_until_running)
        time.sleep(2 * self.job.config.failure_timeout)  # The standbys mute the machines.
        self.measure_phase("takeover", self.run_takeover)
        self.measure_phase("recovery", wait_until_running)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=512)
    parser.add_argument("--agents", type=int, default=1, help="on each machine")
    parser.add_argument("--processes", type=int, default=4, help="that emulate the machines")
    parser.add_argument("--start-seconds", type=float, default=10.0, help="for all machines")
    parser.add_argument("--soak-seconds", type=float, default=0.0)
    parser.add_argument("--max-gigabytes", type=float, default=2.5, help="of each process")
    parser.add_argument("--profile", action="store_true", help="sample the first leader's stack")
    options = parser.parse_args()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    listeners = [create_listener("127.0.0.1", 0) for _ in range(3)]
    with tempfile.TemporaryDirectory() as directory:
        job = SimpleNamespace(
            config=JobConfig(
                target="job:train",
                workers=options.workers,
                storage_nodes=options.workers // options.agents + SPARE_MACHINES,
                create=True,
                checkpoint_seconds=1000.0,
                trial_restore_seconds=None,
            ),
            addresses=tuple(listener.getsockname() for listener in listeners),
            agent_count=options.agents,
            directory=Path(directory),
            profile_path=Path(directory, "profile") if options.profile else None,
            cores=sorted(os.sched_getaffinity(0)),
            queues=[multiprocessing.Queue() for _ in range(options.processes)],
            max_bytes=int(options.max_gigabytes * 2**30),
            start_seconds=options.start_seconds,
            start_time=time.monotonic(),
            upload_seconds=multiprocessing.RawValue("d", 0.0),
            killed_generation=multiprocessing.RawValue("i", 0),
            missed_status_count=multiprocessing.RawValue("i", 0),
        )
        (job.directory / EVENT_LOG_NAME).touch()
        processes = [start_coordinator(job, *item) for item in enumerate(listeners)]
        os.sched_setaffinity(0, job.cores[1:])  # The first leader has a core of its own.
        try:
            for index in range(options.processes):
                load = multiprocessing.get_context("fork").Process(
                    target=lambda index=index: asyncio.run(run_machines(job, index))
                )
                load.start()
                processes.append(load)
            Measurement(job, processes).run_phases(options.soak_seconds)
        finally:
            for process in processes:
                process.kill()


if __name__ == "__main__":
    main()
