"""The timing files that the job's ranks write. Times are Unix times."""

import os
import socket
from pathlib import Path

import msgspec

from stepmark.bench.spec import JobSpec

DIRECTORY_VARIABLE = "STEPMARK_BENCH_DIRECTORY"
DEFAULT_DIRECTORY = "stepmark-timings"
TIMING_PATTERN = "timing-*.jsonl"


class StartTiming(msgspec.Struct, frozen=True, tag="start"):
    """A rank begins its first step of a generation."""

    rank: int
    generation: int
    step: int
    time: float
    call_time: float
    """When the job's function was called."""
    world_size: int
    host: str
    cores: list[int]
    spec: JobSpec
    setup_end_time: float = 0.0
    """When the rank-independent set-up ended, which with --prestart may precede the fault."""


class Step(msgspec.Struct, frozen=True, tag="step"):
    rank: int
    generation: int
    step: int
    begin_time: float
    exchange_end_time: float
    end_time: float
    work_seconds: float
    work_cpu_seconds: float
    exchange_seconds: float
    between_seconds: float
    """Since the end of the previous step. It includes any snapshot."""
    peak_rss_bytes: int
    """Of the worker process, with the shared snapshot buffers."""
    agent_peak_bytes: int
    """Of the agent process since the generation's first step, without the snapshot buffers."""


class CopyTiming(msgspec.Struct, frozen=True, tag="copy"):
    rank: int
    seconds: float


class Fault(msgspec.Struct, frozen=True, tag="fault"):
    kind: str
    time: float
    rank: int | None = None


Entry = StartTiming | Step | CopyTiming | Fault


def get_timing_directory() -> Path:
    return Path(os.environ.get(DIRECTORY_VARIABLE, DEFAULT_DIRECTORY))


def get_hang_trigger(directory: Path, rank: int) -> Path:
    return directory / f"hang-{rank}"


def get_gate_path(directory: Path, step: int) -> Path:
    return directory / f"gate-{step}"


def append_entry(directory: Path, entry: Entry) -> None:
    with (directory / f"timing-{socket.gethostname()}-{os.getpid()}.jsonl").open("ab") as file:
        file.write(msgspec.json.encode(entry) + b"\n")


def reset_peak_memory(pid: int) -> None:
    Path(f"/proc/{pid}/clear_refs").write_text("5")


def read_memory_bytes(pid: int) -> tuple[int, int]:
    """Return the peak resident size of a process, and its resident shared memory."""
    status = Path(f"/proc/{pid}/status").read_bytes()
    peak, shared = (int(status.partition(key)[2].split()[0]) for key in (b"VmHWM:", b"RssShmem:"))
    return 1024 * peak, 1024 * shared
