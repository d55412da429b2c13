"""A control-plane test: the CPU time of three real coordinator processes, over encrypted sockets.

A few processes run the real agent and storage state machines and launcher polls of every machine.
Workers, transfers and disks are timers. The nodes do not decode the record, and relay it in memory.
Set PYTHONPATH to measure another checkout.

    python journal/experiments/coordinator_load.py [--machines 534] [--idle-only]
"""

import argparse
import asyncio
import functools
import gc
import json
import multiprocessing
import random
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
from coordinator_scaling import ENVIRONMENT, FINGERPRINT, PART_BYTES, STEP_SECONDS, create_upload
from msgspec.structs import replace

from stepmark.agent.actions import KillWorker, StartRestore, StartSeal, StartUpload
from stepmark.agent.machine import AgentMachine
from stepmark.launch.launcher import _StatusPoller
from stepmark.protocol.actions import Publish, Reply
from stepmark.protocol.agent import AgentDirective, Seal, Snapshot, Upload, VariableReport
from stepmark.protocol.config import EVENT_LOG_NAME, JobConfig, NodeConfig
from stepmark.protocol.control import Command, CoordinatorList
from stepmark.protocol.progress import NOT_WAITING, Progress, StepTotals
from stepmark.protocol.worker import ReferenceDigests, WorkerDirective, WorkerLoaded
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.messages import MessageToStorage, NodeInfo, StorageDirective
from stepmark.reader.client import ControlClient
from stepmark.storage.machine import PersistState, Relay, StorageMachine, VerifyFragments
from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import create_listener, send_message
from stepmark.transport.streams import CoordinatorLinks

CREDENTIALS = Credentials("control-plane test")
MACHINES_PER_PROCESS = 90
MEASURED_SECONDS = 10.0
DECODER = msgspec.msgpack.Decoder(AgentDirective | MessageToStorage | CoordinatorList)
read_record = functools.lru_cache(4)(Path.read_bytes)


class Node:
    def __init__(self, job, tasks, index, role):
        name, process_id = f"machine{index}", 1 + random.getrandbits(62)
        address = (f"{name}.invalid", index)
        launch_id = (1 << 61) + index
        self.info = NodeInfo(process_id, launch_id, f"{name}-{role}", name, name, address, 1, "/d")
        self.job = job
        self.call_later = asyncio.get_running_loop().call_later
        self.links = CoordinatorLinks(
            tasks, job.addresses, CREDENTIALS, 30.0, DECODER, self.receive, self.handle_change
        )
        self.call_later(random.random(), self.tick)

    def handle_change(self, channel, is_connected):
        pass


class Storage(Node):
    def __init__(self, job, tasks, index):
        super().__init__(job, tasks, index, "storage")
        state = AcceptorState(node_id=1 + random.getrandbits(62))
        self.machine = StorageMachine(self.info, state, (), job.config.failure_timeout)
        self.machine._apply_commit = lambda committed: []
        self.leader_channel = None

    def tick(self):
        self.dispatch(self.machine.handle_tick)
        self.call_later(self.job.config.retry_seconds, self.tick)

    def handle_change(self, channel, is_connected):
        if not is_connected and channel is self.leader_channel:
            self.dispatch(self.machine.handle_leader_disconnected)

    def receive(self, message, channel=None):
        if isinstance(message, StorageDirective):
            self.leader_channel = channel
        self.machine.inventory.update(getattr(message, "fragments", ()))
        self.dispatch(self.machine.handle_message, message, channel=channel)

    def dispatch(self, handle, *arguments, channel=None):
        for action in handle(time.monotonic(), *arguments):
            match action:
                case Publish():
                    self.links.publish(action.message)
                case Reply():
                    channel.send(action.message)
                case PersistState():
                    persisted = (self.machine.handle_persisted, action.state)
                    self.call_later(0.02 * random.random(), self.dispatch, *persisted)
                case VerifyFragments():
                    self.dispatch(self.machine.handle_verified, action.request, channel=channel)
                case Relay(address=(_, index), message=write):
                    path = self.job.directory / str(write.version)
                    if not path.exists():
                        (staged := path.with_name(self.info.name)).write_bytes(write.encoded_record)
                        staged.rename(path)
                    relayed = (index, path, replace(write, encoded_record=b""))
                    self.job.queues[index // MACHINES_PER_PROCESS].put(relayed)


class Agent(Node):
    def __init__(self, job, tasks, index):
        super().__init__(job, tasks, index, "agent")
        self.machine = AgentMachine(self.info, job.config.failure_timeout)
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
            self.dispatch(machine.handle_worker_message, VariableReport(generation, (), ()))
        self.dispatch(machine.handle_tick, progress)
        if assignment and (assignment.rank, generation) == (0, self.job.killed_generation.value):
            self.replace_worker()
        self.call_later(self.job.config.heartbeat_seconds, self.tick)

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

    def receive(self, message, _channel):
        if isinstance(message, AgentDirective):
            self.dispatch(self.machine.handle_directive, message)

    def dispatch(self, handle, *arguments):
        machine = self.machine
        for action in handle(time.monotonic(), *arguments):
            match action:
                case Publish():
                    self.links.publish(action.message)
                case WorkerDirective():
                    self.directive = action
                    self.call_later(0.05, self.take_snapshot)
                case KillWorker():
                    self.call_later(0.05, self.replace_worker)
                case StartSeal():
                    seal = Seal(random.randbytes(16), b"", random.randbytes(256))
                    sealed = Upload(action.snapshot, seal=seal)
                    self.call_later(0.05, self.dispatch, machine.handle_upload_done, sealed)
                case StartUpload():
                    seconds = self.job.upload_seconds.value * random.uniform(0.2, 1)
                    upload = replace(create_upload(action), seal=action.seal)
                    self.call_later(seconds, self.dispatch, machine.handle_upload_done, upload)
                case StartRestore():
                    self.call_later(0.1, self.dispatch, machine.handle_restore_done, True)


async def run_machines(job, indexes):
    loop = asyncio.get_running_loop()

    def receive_relays():
        while True:
            index, path, write = job.queues[indexes[0] // MACHINES_PER_PROCESS].get()
            write = replace(write, encoded_record=read_record(path))
            loop.call_soon_threadsafe(storage[index].receive, write)

    async with asyncio.TaskGroup() as tasks:
        storage = {index: Storage(job, tasks, index) for index in indexes}
        threading.Thread(target=receive_relays, daemon=True).start()
        plan = SimpleNamespace(
            coordinators=job.addresses, credentials=CREDENTIALS, job=job.config, machine="machine"
        )
        for index in indexes:
            Agent(job, tasks, index)
            loop.call_later(5 * random.random(), _StatusPoller, plan)
        gc.disable()  # One collection would pause many machines.


def start_coordinator(job, index, listener):
    control, node_end = socket.socketpair()
    command = [sys.executable, "-c", "from stepmark.launch.node_main import main; main()"]
    process = subprocess.Popen(command, stdin=node_end, pass_fds=[listener.fileno()])
    config = NodeConfig(
        role="coordinator",
        name=f"machine{index}-coordinator",
        machine=f"machine{index}",
        failure_domain=f"machine{index}",
        launch_id=(1 << 61) + index,
        address=job.addresses[index],
        listener_descriptor=listener.fileno(),
        data_dir=str(job.directory),
        run_dir=str(job.directory),
        coordinators=job.addresses,
        credentials=CREDENTIALS,
        job=job.config,
    )
    send_message(control, config)
    listener.close()
    process.control = control
    return process


def measure_phases(job, coordinators, is_idle_only):
    client, results = ControlClient(job.addresses, CREDENTIALS), {}
    log = (job.directory / EVENT_LOG_NAME).open()

    def read_cpu_seconds():
        paths = (Path(f"/proc/{process.pid}/schedstat") for process in coordinators[:2])
        return [int(path.read_text().split()[0]) / 1e9 for path in paths]

    def wait_for_event(name):
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            if not (line := log.readline()):
                time.sleep(0.005)
            elif (event := json.loads(line))["event"] == name:
                return event
        raise TimeoutError(f"no {name} event: {Path(log.name).read_text()[-2000:]}")

    def measure_load(name):
        before = read_cpu_seconds()
        start_time = time.monotonic()
        client.get_status()
        time.sleep(MEASURED_SECONDS)
        for role, start, end in zip(("leader", "standby"), before, read_cpu_seconds(), strict=True):
            results[f"{name}_{role}_%"] = 100 * (end - start) / (time.monotonic() - start_time)

    def measure_phase(name, start_time, event_name, index=0):
        before = read_cpu_seconds()[index]
        end_time = wait_for_event(event_name)["time"]
        results[f"{name}_s"] = end_time - start_time
        results[f"{name}_cpu"] = read_cpu_seconds()[index] - before
        return end_time

    def request_checkpoint(step):
        client.get_status(False, [Command("checkpoint", step + 1)])

    wait_for_event("running")
    request_checkpoint(0)
    step = wait_for_event("commit")["step"]
    if not is_idle_only:
        job.upload_seconds.value = MEASURED_SECONDS + 3
        request_checkpoint(step)
        time.sleep(2)
        measure_load("upload")
        wait_for_event("commit")
        job.upload_seconds.value = 0.0
    time.sleep(2)
    print(f"idle; the leader has pid {coordinators[0].pid}", file=sys.stderr, flush=True)
    measure_load("idle")
    if not is_idle_only:
        generation = wait_for_event("snapshot")["generation"]
        time.sleep(1)
        job.killed_generation.value = generation
        end_time = measure_phase("election", wait_for_event("failure")["time"], "generation")
        end_time = measure_phase("commit", end_time, "commit")
        measure_phase("assignment", end_time, "assignment")
        wait_for_event("running")
        time.sleep(1)
        coordinators[0].kill()
        measure_phase("takeover", time.time(), "generation", index=1)
    return results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=534)
    parser.add_argument("--idle-only", action="store_true")
    options = parser.parse_args()
    indexes = range(options.machines)
    groups = [indexes[start:][:MACHINES_PER_PROCESS] for start in indexes[::MACHINES_PER_PROCESS]]
    listeners = [create_listener("127.0.0.1", 0) for _ in range(3)]
    with tempfile.TemporaryDirectory() as directory:
        job = SimpleNamespace(
            config=JobConfig(
                target="job:train",
                workers=options.machines * 512 // 534,
                storage_nodes=options.machines,
                create=True,
                checkpoint_seconds=1000.0,
                snapshot_seconds=2 * MEASURED_SECONDS + 8,
                trial_restore_seconds=None,
            ),
            addresses=tuple(listener.getsockname() for listener in listeners),
            directory=Path(directory),
            queues=[multiprocessing.Queue() for _ in groups],
            start_time=time.monotonic(),
            upload_seconds=multiprocessing.RawValue("d", 0.0),
            killed_generation=multiprocessing.RawValue("i", 0),
        )
        (job.directory / EVENT_LOG_NAME).touch()
        processes = [start_coordinator(job, *item) for item in enumerate(listeners)]
        try:
            for group in groups:
                load = multiprocessing.get_context("fork").Process(
                    target=lambda group=group: asyncio.run(run_machines(job, group))
                )
                load.start()
                processes.append(load)
            results = measure_phases(job, processes, options.idle_only)
            print(json.dumps({name: round(value, 2) for name, value in results.items()}))
        finally:
            for process in processes:
                process.kill()


if __name__ == "__main__":
    main()
