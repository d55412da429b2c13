"""A snapshot that is copied after the pause equals the direct one, or is reported invalid."""

import ctypes
import mmap
import os
import platform
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stepmark.state import digests
from stepmark.state.memory import write_tracking
from stepmark.state.memory.ranges import get_address
from stepmark.worker import background_copy
from stepmark.worker.background_copy import WRITE_ERROR, BackgroundCopier
from tests.unit.state.helpers import capture_state
from tests.unit.worker.async_io import NO_MMAP, REGISTERED_FD_ONLY, Ring, open_aio_context
from tests.write_tracking import needs_write_tracking

pytestmark = needs_write_tracking
ARRAY_BYTES = 2 << 20


@pytest.fixture(autouse=True, scope="module")
def use_small_limits():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(background_copy, "MINIMUM_TOTAL_BYTES", 1 << 20)
        patch.setattr(background_copy, "MINIMUM_DRY_RUN_SECONDS", 0)
        yield


def create_array(seed, size=ARRAY_BYTES):
    return np.random.default_rng(seed).integers(1, 256, size, np.uint8)


def map_array(flags=mmap.MAP_PRIVATE):
    mapping = mmap.mmap(-1, ARRAY_BYTES, flags | mmap.MAP_ANONYMOUS)
    mapping.write(create_array(0))
    return np.frombuffer(mapping, np.uint8)


def take_snapshot(copier, state, run_step=lambda: None, is_held=False, prefaulted_size=1 << 40):
    """Run run_step before the background thread reads anything.

    Return the reported error, and whether the pause left a part of the copy to that thread.
    """
    capture, errors, step_done = capture_state(state), [], threading.Event()
    expected, buffer = (memoryview(bytearray(b"\xee" * capture.size_bytes)) for _ in range(2))
    capture.write_into(expected, 1)
    copier._executor.submit(step_done.wait)
    try:
        copier.write_snapshot(capture, buffer, is_held, prefaulted_size)
        del capture
        copier.call_when_copied(errors.append)
        is_deferred = buffer != expected
        assert bool(errors) != is_deferred
        run_step()
    finally:
        step_done.set()
    copier._executor.submit(int).result()
    copier.end_step()
    (error,) = errors
    assert error or buffer == expected
    return error, is_deferred


def create_calibrated_copier(state):
    copier = BackgroundCopier(2, is_enabled=True)
    assert take_snapshot(copier, state) == (None, False)
    return closing(copier)


@settings(max_examples=25, derandomize=True, deadline=None)
@given(
    st.lists(st.tuples(st.integers(0, 5000), st.integers(-5000, 5000)), min_size=1, max_size=3),
    st.lists(st.sampled_from([0, 1, 4095, 4096, 1 << 19, -4097, -4096, -1]), max_size=2),
)
def test_any_write_is_either_invisible_or_reported(layouts, written_indexes):
    state = [create_array(start, ARRAY_BYTES + extra)[start:] for start, extra in layouts]
    state += [create_array(1, 100), create_array(2)[::2]]

    def run_step():
        for array in state[-2:]:
            array += 1
        for index in written_indexes:
            state[0][index] ^= 1

    with create_calibrated_copier(state) as copier:
        error, is_deferred = take_snapshot(copier, state, run_step)
    assert is_deferred
    assert written_indexes or error is None
    assert error or 1 << 19 not in written_indexes


def write_from_kernel(state):
    with open("/dev/zero", "rb", buffering=0) as file:
        assert file.readinto(state["array"]) == ARRAY_BYTES


def write_from_thread(state):
    thread = threading.Thread(target=state["array"].fill, args=(0,))
    thread.start()
    thread.join()


def discard_page(state):
    state["array"].base.obj.madvise(mmap.MADV_DONTNEED, 8 * mmap.PAGESIZE, mmap.PAGESIZE)


def discard_and_read_page(state):
    discard_page(state)
    assert not state["array"].all()


def unmap_array(state):
    del state["array"]


def map_again(state):
    address = get_address(state.pop("array"))
    state["others"] = [np.frombuffer(mmap.mmap(-1, ARRAY_BYTES, mmap.MAP_PRIVATE), np.uint8)]
    while abs(get_address(state["others"][-1]) - address) >= ARRAY_BYTES:
        assert len(state["others"]) < 1000
        state["others"].append(np.frombuffer(mmap.mmap(-1, ARRAY_BYTES), np.uint8))


@pytest.mark.parametrize(
    "change",
    [
        write_from_kernel,
        write_from_thread,
        discard_page,
        discard_and_read_page,
        unmap_array,
        map_again,
    ],
)
def test_change_without_a_store_in_the_main_thread_invalidates_the_snapshot(change):
    state = {"array": map_array()}
    with create_calibrated_copier(state) as copier:
        assert take_snapshot(copier, state, lambda: change(state)) == (WRITE_ERROR, True)


def test_untouched_memory_is_tracked():
    state = [np.frombuffer(mmap.mmap(-1, ARRAY_BYTES, mmap.MAP_PRIVATE), np.uint8)]
    with closing(write_tracking.WriteTracker()) as tracker:
        tracker.track_range(get_address(state[0]), ARRAY_BYTES)
        assert not state[0].any() and tracker.is_unchanged(get_address(state[0]), ARRAY_BYTES)
        state[0][-1] = 1
        assert not tracker.is_unchanged(get_address(state[0]), ARRAY_BYTES)


def test_memory_with_more_gaps_than_one_scan_reports_is_tracked():
    size = 4 * write_tracking._MAX_PRESENT_RUNS * mmap.PAGESIZE
    array = np.frombuffer(mmap.mmap(-1, size, mmap.MAP_PRIVATE), np.uint8)
    array[:: 2 * mmap.PAGESIZE] = 1
    ranges = [(get_address(array), size)]
    with closing(write_tracking.WriteTracker()) as tracker:
        tracker.track_ranges(ranges)
        assert not tracker.find_changed_ranges(ranges)
        array[-2 * mmap.PAGESIZE] = 2
        assert tracker.find_changed_ranges(ranges) == set(ranges)


def test_absent_page_is_not_taken_for_unchanged():
    array = map_array(mmap.MAP_SHARED)
    with closing(write_tracking.WriteTracker()) as tracker:
        tracker.track_range(get_address(array), ARRAY_BYTES)
        array.base.obj.madvise(mmap.MADV_DONTNEED)  # Another process can still write the pages.
        assert not tracker.is_unchanged(get_address(array), ARRAY_BYTES)


def migrate_pages(array):
    """Call mbind(MPOL_LOCAL, MPOL_MF_MOVE), which moves every page even with one NUMA node."""
    number = {"x86_64": 237, "aarch64": 235}[platform.machine()]
    arguments = number, get_address(array), array.nbytes, 4, 0, 0, 2
    if ctypes.CDLL(None).syscall(*map(ctypes.c_ulong, arguments)):
        pytest.skip("needs the mbind system call")


@pytest.mark.parametrize("written_index", [None, 0, ARRAY_BYTES // 2, -1])
def test_page_migration_is_no_write_and_hides_none(written_index):
    array, results = map_array(), set()
    with closing(write_tracking.WriteTracker()) as tracker, ThreadPoolExecutor(1) as executor:
        tracker.track_range(get_address(array), ARRAY_BYTES)
        if written_index is not None:
            array[written_index] = 0
        for _ in range(50):
            migration = executor.submit(migrate_pages, array)
            while not migration.done():
                time.sleep(0)  # Releases the GIL.
                results.add(tracker.is_unchanged(get_address(array), ARRAY_BYTES))
            migration.result()
        results.add(tracker.is_unchanged(get_address(array), ARRAY_BYTES))
    assert results == {written_index is None}


@pytest.mark.parametrize("is_written", [False, True])
def test_page_that_is_migrating_when_tracking_starts_is_protected(is_written):
    array, results = map_array(), set()
    pages = [(get_address(array) + start, 1 << 16) for start in range(0, ARRAY_BYTES, 1 << 16)]
    with ThreadPoolExecutor(1) as executor:
        for delay_microseconds in range(0, 1000, 10):
            array.fill(1)  # Only the migration entry of a writable page loses its protection bit.
            migration = executor.submit(migrate_pages, array)
            time.sleep(delay_microseconds / 1e6)
            with closing(write_tracking.WriteTracker()) as tracker:
                tracker.track_ranges(pages)
                migration.result()
                if is_written:
                    array[:: 1 << 16] = 2
                results.add(len(tracker.find_changed_ranges(pages)))
    assert results == {len(pages) * is_written}


@settings(max_examples=50, derandomize=True, deadline=None)
@given(st.sets(st.integers(0, 32), min_size=2), st.sets(st.integers(0, 31)), st.booleans())
def test_one_scan_finds_exactly_the_changed_ranges(bounds, changed_pages, is_discarded):
    array, bounds = map_array(), sorted(bounds)
    ranges = {
        (get_address(array) + low * mmap.PAGESIZE, (high - low) * mmap.PAGESIZE): range(low, high)
        for low, high in zip(bounds[::2], bounds[1::2], strict=False)
    }
    with closing(write_tracking.WriteTracker()) as tracker:
        tracker.track_ranges(ranges)
        for page in changed_pages:
            array[page * mmap.PAGESIZE] = 0
            if is_discarded:
                array.base.obj.madvise(mmap.MADV_DONTNEED, page * mmap.PAGESIZE, mmap.PAGESIZE)
        expected = {key for key, pages in ranges.items() if changed_pages.intersection(pages)}
        assert tracker.find_changed_ranges(list(ranges)) == expected


@pytest.mark.parametrize("is_file", [False, True])
def test_discarded_page_counts_as_changed(tmp_path, is_file):
    (tmp_path / "zeros").write_bytes(bytes(ARRAY_BYTES))
    with open(tmp_path / "zeros", "rb") as file:
        mapping = mmap.mmap(file.fileno() if is_file else -1, ARRAY_BYTES, mmap.MAP_PRIVATE)
    array = np.frombuffer(mapping, np.uint8)
    for is_written in (False, True):
        array.fill(1)
        with closing(write_tracking.WriteTracker()) as tracker:
            tracker.track_range(get_address(array), ARRAY_BYTES)
            assert tracker.is_unchanged(get_address(array), ARRAY_BYTES)
            if is_written:
                array[8 * mmap.PAGESIZE] = 2
            discard_page({"array": array})
            assert not tracker.is_unchanged(get_address(array), ARRAY_BYTES)


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_forked_child_neither_invalidates_a_snapshot_nor_blocks_the_next():
    state, (reader, writer), children = [create_array(0)], os.pipe(), []

    def fork_child():
        children.append(os.fork())
        if not children[-1]:
            state[0].fill(0)
            os.read(reader, 1)
            os._exit(0)

    with create_calibrated_copier(state) as copier:
        try:
            assert take_snapshot(copier, state, fork_child) == (None, True)
            assert take_snapshot(copier, state) == (None, True)
        finally:
            os.write(writer, b"x")
            os.waitpid(children[0], 0)
            os.close(reader)
            os.close(writer)


def test_shared_memory_is_copied_during_the_pause():
    state = {"shared": map_array(mmap.MAP_SHARED), "private": create_array(1)}
    with create_calibrated_copier(state) as copier:
        assert take_snapshot(copier, state, lambda: state["shared"].fill(0)) == (None, True)
        state["private"] = map_array(mmap.MAP_SHARED)
        assert take_snapshot(copier, state) == (WRITE_ERROR, True)


def test_mapping_that_cannot_be_tracked_does_not_affect_the_other_arrays(tmp_path):
    (tmp_path / "array").write_bytes(create_array(0))
    state = [np.asarray(np.memmap(tmp_path / "array", mode="r")), create_array(1)]
    with create_calibrated_copier(state) as copier:
        assert take_snapshot(copier, state) == (None, True)


def test_write_to_one_of_many_adjacent_arrays_excludes_only_that_array():
    state = np.array_split(create_array(0, 9_000_001), 30)

    def run_step():
        state[7][150_000] ^= 1

    with create_calibrated_copier(state) as copier:
        assert take_snapshot(copier, state) == (None, True)
        assert take_snapshot(copier, state, run_step) == (WRITE_ERROR, True)
        assert take_snapshot(copier, state, run_step) == (None, True)


def test_dry_run_excludes_an_array_that_the_step_writes_early():
    state = {"early": create_array(0), "late": create_array(1)}

    def run_step():
        state["early"][ARRAY_BYTES // 2] ^= 1

    with closing(BackgroundCopier(2, is_enabled=True)) as copier:
        assert take_snapshot(copier, state, run_step) == (None, False)
        assert take_snapshot(copier, state, run_step) == (None, True)


def test_copy_into_unmapped_pages_is_not_deferred():
    state = [create_array(0)]
    with create_calibrated_copier(state) as copier:
        assert take_snapshot(copier, state, prefaulted_size=ARRAY_BYTES // 2) == (None, False)
        assert take_snapshot(copier, state) == (None, True)


def test_dropped_tensor_is_still_saved():
    torch = pytest.importorskip("torch")
    state = [torch.from_numpy(map_array())]
    with create_calibrated_copier(state) as copier:
        assert take_snapshot(copier, state, state.clear) == (None, True)


def test_aborts_lengthen_the_run_of_direct_copies():
    state = [create_array(0)]
    with create_calibrated_copier(state) as copier:
        for direct_count in (5, 17):
            copier.back_off()
            deferrals = [take_snapshot(copier, state)[1] for _ in range(direct_count + 1)]
            assert deferrals == [False] * direct_count + [True]
        assert take_snapshot(copier, state, is_held=True) == (None, False)


def wait_until_unpinned():
    """The kernel tears down a closed ring in the background."""
    deadline = time.monotonic() + 60
    while write_tracking.may_have_pinned_pages():
        assert time.monotonic() < deadline
        time.sleep(0.01)


@pytest.fixture
def open_ring():
    with ExitStack() as stack:
        yield lambda **options: stack.enter_context(closing(Ring(**options)))
    wait_until_unpinned()


@pytest.mark.parametrize("is_closed_in_step", [False, True])
@pytest.mark.parametrize("flags", [0, NO_MMAP, NO_MMAP | REGISTERED_FD_ONLY])
def test_array_that_is_pinned_at_the_pause_is_copied_directly(open_ring, flags, is_closed_in_step):
    state = [map_array()]

    def run_step():
        ring.read_zeros()
        assert not state[0].any()
        if is_closed_in_step:
            ring.close()
            wait_until_unpinned()

    with create_calibrated_copier(state) as copier:
        assert take_snapshot(copier, state) == (None, True)
        ring = open_ring(flags=flags, array=state[0])
        assert take_snapshot(copier, state, run_step) == (None, False)


def test_pin_that_begins_and_ends_during_the_copy_invalidates_the_snapshot(open_ring):
    state = [map_array()]

    def run_step():
        with closing(open_ring(flags=NO_MMAP, array=state[0])) as ring:
            ring.read_zeros()
        wait_until_unpinned()

    with create_calibrated_copier(state) as copier:
        assert take_snapshot(copier, state, run_step) == (WRITE_ERROR, True)


def test_direct_read_during_the_copy_invalidates_the_snapshot(tmp_path):
    state = [map_array()]
    (tmp_path / "zeros").write_bytes(bytes(ARRAY_BYTES))
    with (
        open(os.open(tmp_path / "zeros", os.O_RDONLY | os.O_DIRECT), "rb", buffering=0) as file,
        create_calibrated_copier(state) as copier,
    ):
        assert take_snapshot(copier, state, lambda: file.readinto(state[0])) == (WRITE_ERROR, True)


def test_device_mapping_at_the_pause_leaves_the_direct_copy():
    state = [create_array(0)]
    assert write_tracking._DEVICE_MAPPING.search(b"7f00-7f01 rw-s 0 00:05 9    /dev/nvidiactl")
    with create_calibrated_copier(state) as copier, ExitStack() as stack:
        stack.enter_context(open_aio_context())
        assert take_snapshot(copier, state, stack.close) == (None, False)
        assert take_snapshot(copier, state) == (None, True)
    with open_aio_context(), create_calibrated_copier(state) as copier:
        assert take_snapshot(copier, state) == (None, False)


def test_refused_system_call_leaves_the_direct_copy(monkeypatch):
    state = [create_array(0)]
    with create_calibrated_copier(state) as copier:
        monkeypatch.setattr(write_tracking, "_USERFAULTFD_NUMBERS", {})
        assert take_snapshot(copier, state) == (None, False)


def test_read_is_split_at_the_limits_of_the_system_call(monkeypatch):
    monkeypatch.setattr(write_tracking, "_MAX_READ_BYTES", 5000)
    source, destination = create_array(0, 20_000), np.zeros(20_000, np.uint8)
    ranges = [*((offset, 1) for offset in range(2000)), (2000, 18_000)]
    copies = [(get_address(destination) + o, get_address(source) + o, size) for o, size in ranges]
    assert write_tracking.read_memory(copies)
    assert np.array_equal(source, destination)


@settings(max_examples=25, derandomize=True, deadline=None)
@given(
    st.integers(0, 5000),
    st.sampled_from([-5000, -1, 0, 1, 100, 4096, 5000]),
    st.sampled_from([None, 0, 1 << 19, -1]),
)
def test_digests_after_the_pause_are_those_of_the_boundary_or_withheld(start, extra, written_index):
    state = [create_array(0, (8 << 20) + start + extra)[start:], create_array(1, 100)]
    expected, reports, step_done = digests.compute_state_digests(state), [], threading.Event()
    with create_calibrated_copier(state) as copier:
        assert take_snapshot(copier, state) == (None, True)
        copier._executor.submit(step_done.wait)
        is_deferred = copier.digest_in_background(
            lambda defer: digests.start_state_digests(state, 2, (), defer), reports.append
        )
        state[1] += 1
        if written_index is not None:
            state[0][written_index] ^= 1
        step_done.set()
        copier.end_step()
    assert is_deferred and reports in ([], [expected])
    if written_index in (None, 1 << 19):  # The bytes at the ends may be outside the tracked pages.
        assert bool(reports) == (written_index is None)


def test_digests_after_a_dry_run_are_computed_in_the_background():
    state, reports = np.array_split(create_array(0, 9_000_001), 30), []
    with create_calibrated_copier(state) as copier:
        assert copier.digest_in_background(
            lambda defer: digests.start_state_digests(state, 2, (), defer), reports.append
        )
        copier.end_step()
    assert reports == [digests.compute_state_digests(state)]
