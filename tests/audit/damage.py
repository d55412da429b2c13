"""Damage to storage directories, within the stated tolerance.

Each function starts from full redundancy and damages at most PARITY_COUNT nodes, of which at
most one gets an old image. Five machines have no witness and need 4 intact voters after a
crash, so at most one of them loses its vote while the cluster is down.
"""

import os
import shutil
import signal
import time
from contextlib import contextmanager, suppress

import psutil

from tests.audit.deployment import send_signal
from tests.audit.faults import FAULTS, register_fault
from tests.audit.scenario import PARITY_COUNT, STORAGE_NODE_COUNT

DAMAGE_WEIGHTS = {}


def is_fully_stopped(process):
    """A thread finishes its file operation before it stops, perhaps after the main thread."""
    try:
        threads = [psutil.Process(thread.id) for thread in process.threads()]
        return all(thread.status() == psutil.STATUS_STOPPED for thread in threads)
    except psutil.NoSuchProcess:
        return False


@contextmanager
def suspend_storage(run, indexes, next_signal):
    names = [run.deployment.get_storage_name(index) for index in indexes]
    processes = [run.deployment.find_nodes("storage")[name] for name in names]
    send_signal(processes, signal.SIGSTOP)
    run.wait_until(lambda: all(map(is_fully_stopped, processes)), "SIGSTOP")
    yield
    send_signal(processes, next_signal)


@contextmanager
def restart_storage(run, rng, indexes, lost_vote_count):
    """The directories are changed while their nodes, or all processes, are down."""
    run.lost_vote_count = lost_vote_count
    if (lost_vote_count < 2 or run.deployment.is_local) and rng.random() < 0.5:
        with run.restart_launchers(run.deployment.machines):
            run.deployment.kill(run.deployment.machines)
            yield "while everything is down"
    else:
        with suspend_storage(run, indexes, signal.SIGKILL):
            yield "while the job runs"


def choose_nodes(rng):
    return rng.sample(range(STORAGE_NODE_COUNT), rng.randint(1, PARITY_COUNT))


def flip_bit(path, offset, bit=0):
    with path.open("r+b", buffering=0) as file:
        if byte := os.pread(file.fileno(), 1, offset):
            os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << bit]), offset)


def corrupt_file(path, rng):
    with suppress(FileNotFoundError):
        offset = rng.randrange(max(1, path.stat().st_size))
        if rng.random() < 0.2:
            os.truncate(path, offset)
        else:
            flip_bit(path, offset, rng.randrange(8))


def corrupt_fragments(run, rng, index):
    for path in sorted(run.deployment.get_storage_directory(index).glob("fragments/*")):
        corrupt_file(path, rng)


@register_fault(DAMAGE_WEIGHTS, 3)
def wipe_disks(run, rng):
    indexes = choose_nodes(rng)
    with restart_storage(run, rng, indexes, len(indexes)) as job_state:
        for index in indexes:
            shutil.rmtree(run.deployment.get_storage_directory(index))
    return [indexes, job_state]


@register_fault(DAMAGE_WEIGHTS, 3)
def roll_back_disk(run, rng):
    index, *other_indexes = choose_nodes(rng)
    directory, image = run.deployment.get_storage_directory(index), run.directory / "image"
    with suspend_storage(run, [index], signal.SIGCONT):
        shutil.copytree(directory, image)
    time.sleep(rng.uniform(0.2, 2))
    with restart_storage(run, rng, [index, *other_indexes], len(other_indexes)) as job_state:
        for damaged_index in (index, *other_indexes):
            shutil.rmtree(run.deployment.get_storage_directory(damaged_index))
        image.rename(directory)
    return [index, {"wiped": other_indexes}, job_state]


@register_fault(DAMAGE_WEIGHTS, 3)
def flip_fragment_bits(run, rng):
    indexes = choose_nodes(rng)
    for index in indexes:
        corrupt_fragments(run, rng, index)
    return indexes


@register_fault(DAMAGE_WEIGHTS, 3)
def corrupt_parts_before_checkpoint(run, rng):
    """Change the first byte of stored parts and shares, bases included. No reader reports it."""
    indexes, corrupt_names = choose_nodes(rng), set()
    with run.clients.reader_lock:
        for directory in map(run.deployment.get_storage_directory, indexes):
            for path in (
                *directory.glob("fragments/*.part.*"),
                *directory.glob("fragments/*.share.*"),
            ):
                with suppress(FileNotFoundError):
                    flip_bit(path, 0)
                    corrupt_names.add(path.stem)
        is_committed = FAULTS["checkpoint"](run, rng) is not None
        reply = run.clients.read_state(0)["reply"] if is_committed else None
    if reply:
        run.log.append("commit_after_corruption", corrupt_names=sorted(corrupt_names), reply=reply)
    return indexes


@register_fault(DAMAGE_WEIGHTS, 2)
def flip_control_bits(run, rng):
    indexes = choose_nodes(rng)
    with restart_storage(run, rng, indexes, len(indexes)) as job_state:
        for index in indexes:
            for name in ("control", "committed"):
                corrupt_file(run.deployment.get_storage_directory(index) / name, rng)
            for path in sorted(run.deployment.get_storage_directory(index).glob("manifests/*"))[:1]:
                with suppress(FileNotFoundError):
                    flip_bit(path, 0)
        corrupt_fragments(run, rng, indexes[0])
    return [indexes, job_state]
