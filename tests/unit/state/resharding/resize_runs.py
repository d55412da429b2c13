"""Runs the ranks of a resize one after another, on snapshots in memory."""

import contextlib

from stepmark.exchange.values import decode_value, encode_value
from stepmark.state.resharding.request import ResizeContext
from tests.unit.state.helpers import create_loop_state, write_snapshot


class MemoryParts:
    """`read_sizes` counts the bytes that `read_ranges` has returned, by old rank."""

    def __init__(self, snapshots):
        self.snapshots, self.rank_count = snapshots, len(snapshots)
        self.read_sizes = [0] * len(snapshots)

    def get_state_size(self, rank):
        return len(self.snapshots[rank])

    def read_ranges(self, rank, ranges):
        for offset, buffer in ranges:
            buffer[:] = self.snapshots[rank][offset : offset + len(buffer)]
            self.read_sizes[rank] += len(buffer)

    def are_ranges_equal(self, rank, offset, other_rank, other_offset, size):
        other = self.snapshots[other_rank][other_offset : other_offset + size]
        return bytes(self.snapshots[rank][offset : offset + size]) == bytes(other)


class ReportSentError(Exception):
    pass


def ignore_rank(_rank, _world_size):
    return contextlib.nullcontext()


def save_ranks(world_size, create_state, run_steps, enter_rank=ignore_rank):
    """Return the parts of a job. The cursor of each rank is its number."""
    snapshots = []
    for rank in range(world_size):
        with enter_rank(rank, world_size):
            state = create_state(rank, world_size)
            loop_state = create_loop_state(state, save_variables=False)
            list(loop_state.wrap_batches(iter([0])))
            run_steps(state, rank, world_size)
            snapshots.append(write_snapshot(loop_state, rank))
    return MemoryParts(snapshots)


def resize_ranks(
    parts,
    world_size,
    create_state,
    *,
    replicated_keys=(),
    create_functions=lambda *_: None,
    read_result=lambda state, *_: state,
    enter_rank=ignore_rank,
    run_first_step=lambda _: None,
    handle_snapshot=lambda _: None,
    **options,
):
    """Return `read_result` of each new rank. An earlier pass collects each exchange."""
    exchanges, results = [], []

    def restore_rank(rank, new_reports):
        def all_gather(report):
            if reports := next(known_exchanges, None):
                return reports
            new_reports.append(decode_value(memoryview(encode_value(report))))
            raise ReportSentError

        known_exchanges = iter(exchanges)
        with enter_rank(rank, world_size):
            state = create_state(rank, world_size)
            functions = create_functions(rank, world_size)
            context = ResizeContext(rank, world_size, 7, all_gather, replicated_keys, functions)
            loop_state = create_loop_state(state, save_variables=False, **options)
            parts.read_sizes = [0] * parts.rank_count
            assert loop_state.restore_resized(parts, context, 1) == list(range(parts.rank_count))
            for _ in loop_state.wrap_batches(iter([0])):
                run_first_step(state)
            assert not loop_state.lost_names
            handle_snapshot(write_snapshot(loop_state))
            results.append(read_result(state, rank, world_size))

    while not results:
        new_reports = []
        for rank in range(world_size):
            with contextlib.suppress(ReportSentError):
                restore_rank(rank, new_reports)
        assert world_size in (len(new_reports), len(results))
        exchanges.append(new_reports)
    return results
