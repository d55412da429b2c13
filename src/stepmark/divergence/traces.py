"""Reads the per-step state digests that workers write with `trace_state`."""

from collections.abc import Iterator
from itertools import product
from pathlib import Path

import msgspec


class TraceEntry(msgspec.Struct):
    """The state when `step` has ended. digests is a JSON object of digests by key path."""

    step: int
    digests: msgspec.Raw
    output_size: int = 0
    """The bytes that this step has emitted."""

    def decode_digests(self) -> dict[str, int]:
        return msgspec.json.decode(self.digests, type=dict[str, int])


def iterate_trace(run_dir: Path, rank: int) -> Iterator[TraceEntry]:
    """Yield the entries in the order of execution, repeated steps included."""
    path, decoder = run_dir / "trace" / f"rank-{rank}.jsonl", msgspec.json.Decoder(TraceEntry)
    if not path.exists():
        return
    with path.open("rb") as file:
        for line in file:
            try:
                yield decoder.decode(line)
            except msgspec.DecodeError:  # Torn by a kill. The step ran again afterwards.
                continue


def count_steps(run_dir: Path, rank: int = 0) -> int:
    return max((entry.step + 1 for entry in iterate_trace(run_dir, rank)), default=0)


def count_common_steps(run_dirs: list[Path], worker_count: int, step_count: int) -> int:
    """Return how many of the first step_count steps every rank has traced in every run."""
    steps = set(range(step_count))
    for run_dir, rank in product(run_dirs, range(worker_count)):
        steps &= {entry.step for entry in iterate_trace(run_dir, rank)}
    return len(steps)


def terminate_torn_lines(run_dir: Path) -> None:
    """Call it between launches, so that the next entry starts a line."""
    for path in run_dir.glob("trace/*.jsonl"):
        with path.open("ab") as file:
            file.write(b"\n")
