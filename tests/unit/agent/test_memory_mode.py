"""When an agent moves its snapshots to the disk, and back."""

import pytest

from stepmark.agent.memory_mode import MemoryMode
from stepmark.agent.memory_usage import RESERVED_BYTES, Headroom

GIGABYTE = 10**9


def is_bounded(mode, growth_bytes, available_bytes, part_size=GIGABYTE, has_rank=True):
    mode.update_mode(Headroom(part_size, growth_bytes, available_bytes + RESERVED_BYTES), has_rank)
    return mode.is_bounded


def test_buffers_leave_the_memory_when_they_do_not_fit_and_return_with_a_margin():
    mode, growth_bytes = MemoryMode(1, is_bounded=False, is_forced=False), 2 * GIGABYTE
    assert not is_bounded(mode, growth_bytes, growth_bytes)
    assert not is_bounded(mode, 0, 0)
    assert is_bounded(mode, 0, -1)
    assert is_bounded(mode, growth_bytes, growth_bytes + GIGABYTE // 10)
    assert not is_bounded(mode, growth_bytes, growth_bytes + GIGABYTE)


def test_ranks_of_a_machine_divide_its_memory_until_they_have_begun_to_allocate():
    assert is_bounded(MemoryMode(4, False, False), 2 * GIGABYTE, 7 * GIGABYTE)
    assert not is_bounded(MemoryMode(4, False, False), 2 * GIGABYTE, 7 * GIGABYTE, has_rank=False)
    mode = MemoryMode(4, False, False)
    assert not is_bounded(mode, 2 * GIGABYTE, 8 * GIGABYTE)
    assert not is_bounded(mode, 2 * GIGABYTE, 2 * GIGABYTE)
    assert is_bounded(mode, 2 * GIGABYTE, 2 * GIGABYTE, part_size=2 * GIGABYTE)


def test_small_part_stays_in_memory_unless_the_mode_is_forced():
    assert not is_bounded(MemoryMode(1, False, False), 0, -1, part_size=1000)
    assert is_bounded(MemoryMode(1, False, True), 0, 100 * GIGABYTE, part_size=1000)


def test_restarted_agent_keeps_its_mode_until_it_knows_the_part_size():
    assert is_bounded(MemoryMode(1, True, False), 0, GIGABYTE, part_size=0)


@pytest.mark.xfail(strict=True, reason="Limit: a launcher knows only its own ranks' growth")
def test_two_commands_do_not_count_the_same_room():
    modes = [MemoryMode(1, False, False) for _ in range(2)]
    assert any(is_bounded(mode, 2 * GIGABYTE, 3 * GIGABYTE) for mode in modes)
