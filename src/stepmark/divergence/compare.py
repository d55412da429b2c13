"""Finds the first difference between two runs, in their state or else in their output."""

from contextlib import closing
from pathlib import Path

import xxhash

from stepmark.divergence.traces import TraceEntry, iterate_trace
from stepmark.protocol.text import join_names
from stepmark.reader.job import Job
from stepmark.reader.output import iterate_job_output

EXCERPT_BYTES = 40
_COMPARED_BYTES = 1 << 20


def find_state_difference(expected_dir: Path, actual_dir: Path, worker_count: int) -> str | None:
    """Compare every execution of each step that both runs have executed."""
    differences = {
        rank: found
        for rank in range(worker_count)
        if (found := _find_first_differing_step(expected_dir, actual_dir, rank))
    }
    if not differences:
        return None
    step = min(first_step for first_step, _ in differences.values())
    rank, *other_ranks = (rank for rank, found in differences.items() if found[0] == step)
    key, *other_keys = differences[rank][1]
    lines = [f"first difference: step {step}, rank {rank}, state key {key!r}"]
    if other_keys:
        lines.append(f"other keys of that rank: {join_names(map(repr, other_keys))}")
    if other_ranks:
        lines.append(f"other ranks that differ at that step: {join_names(other_ranks)}")
    return "\n".join(lines)


def find_result_difference(expected_dir: Path, actual_dir: Path, is_stopped: bool) -> str | None:
    """Runs that were stopped end at different steps, so only their common output is compared."""
    with (
        closing(Job.open_directory(expected_dir)) as expected,
        closing(Job.open_directory(actual_dir)) as actual,
    ):
        first, second = (job.get_view().find_checkpoint() for job in (expected, actual))
        is_complete = first.step == second.step
        if not is_complete and not is_stopped:
            return f"first difference: the runs end after {first.step} and {second.step} steps"
        for rank in range(len(first.parts)):
            if difference := _compare_output(expected, actual, rank, is_complete):
                return difference
    return None


def find_output_size_difference(
    expected_dir: Path, actual_dir: Path, worker_count: int
) -> str | None:
    """The output of one stopped run may be a prefix of the other's although they differ."""
    for rank in range(worker_count):
        sizes = {entry.step: entry.output_size for entry in iterate_trace(expected_dir, rank)}
        for entry in iterate_trace(actual_dir, rank):
            if (size := sizes.get(entry.step, entry.output_size)) != entry.output_size:
                earlier_size = sum(value for step, value in sizes.items() if step < entry.step)
                return (
                    f"first difference: after step {entry.step}, rank {rank} has emitted "
                    f"{earlier_size + size} and {earlier_size + entry.output_size} bytes"
                )
    return None


def _find_first_differing_step(
    expected_dir: Path, actual_dir: Path, rank: int
) -> tuple[int, list[str]] | None:
    """Return the step and its differing keys. Memory does not grow with the count of keys."""
    hashes = {
        e.step: xxhash.xxh3_64_intdigest(e.digests) for e in iterate_trace(expected_dir, rank)
    }
    for entry in iterate_trace(actual_dir, rank):
        if hashes.get(entry.step) not in (None, xxhash.xxh3_64_intdigest(entry.digests)):
            expected = next(e for e in iterate_trace(expected_dir, rank) if e.step == entry.step)
            return entry.step, _list_differing_keys(expected, entry)
    return None


def _list_differing_keys(expected: TraceEntry, actual: TraceEntry) -> list[str]:
    """If only the order of the keys differs, return those at another position."""
    first, second = expected.decode_digests(), actual.decode_digests()
    keys = [key for key in first | second if first.get(key) != second.get(key)]
    return keys or [key for key, other in zip(first, second, strict=True) if key != other]


def _compare_output(expected: Job, actual: Job, rank: int, is_complete: bool) -> str | None:
    """Logged metrics are left out, because they may be clock readings."""
    streams = [iterate_job_output(job, job.get_view().record, [rank]) for job in (expected, actual)]
    first = second = end = memoryview(b"")
    offset = line_count = 0
    while True:
        first, second = first or next(streams[0], end), second or next(streams[1], end)
        if not (first and second):
            break
        length = min(len(first), len(second), _COMPARED_BYTES)
        chunks = bytes(first[:length]), bytes(second[:length])
        if chunks[0] != chunks[1]:
            index = next(i for i in range(length) if chunks[0][i] != chunks[1][i])
            line = line_count + chunks[0].count(b"\n", 0, index) + 1
            start = max(chunks[0].rfind(b"\n", 0, index) + 1, index - EXCERPT_BYTES)
            excerpts = [chunk[start : index + EXCERPT_BYTES] for chunk in chunks]
            return (
                f"first difference: output of rank {rank}, byte {offset + index}, line {line}\n"
                f"expected: {excerpts[0]!r}\nactual:   {excerpts[1]!r}"
            )
        offset, line_count = offset + length, line_count + chunks[0].count(b"\n")
        first, second = first[length:], second[length:]
    if not is_complete or not (first or second):
        return None
    sizes = [
        offset + len(a) + sum(map(len, b)) for a, b in zip((first, second), streams, strict=True)
    ]
    return f"first difference: rank {rank} emits {sizes[0]} and {sizes[1]} bytes"
