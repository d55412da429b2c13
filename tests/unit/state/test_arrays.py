"""NumPy dtypes, layouts and aliases."""

import random

import numpy as np
import pytest

from stepmark.errors import UsageError
from tests.unit.state.helpers import (
    capture_state,
    check_resume,
    restore_copy,
    restore_state,
    take_snapshot,
)
from tests.unit.state.test_values import History

PADDED = np.dtype([("a", "u1"), ("b", "f8"), ("c", [("d", "u1"), ("e", "i4")], 2)], align=True)
DTYPES = [
    *("?", "f2", ">f8", "c16", "g", "G", "M8[ms]", "m8[3s]", "S3", ">U2", "V5", "i2,>f4", PADDED),
    [(("title", "name"), "f4", (2, 2))],
]
LAYOUTS = {
    "C": lambda array: array,
    "Fortran": np.asfortranarray,
    "permuted": lambda array: array.transpose(1, 2, 0),
    "strided": lambda array: array[::2, 1:, ::3],
    "reversed": lambda array: array[::-1, :, ::-1],
    "column": lambda array: array[:, :, 1],
    "broadcast": lambda array: np.broadcast_to(array[:, :1], array.shape),
    "window": lambda array: np.lib.stride_tricks.sliding_window_view(array, 2, axis=1),
    "0-d": lambda array: array[1, 1, 1, ...],
    "empty": lambda array: array[:, :0],
}


@pytest.mark.parametrize("dtype", DTYPES, ids=str)
def test_dtype_survives_in_every_layout(dtype):
    for create_view in LAYOUTS.values():
        saved = create_view(
            np.arange(60).astype(dtype if dtype != "V5" else "S5").view(dtype).reshape(3, 4, 5)
        )
        existing = create_view(np.zeros((3, 4, 5), dtype))
        for target in ([], [existing]):
            [restored] = restore_copy([saved], target)
            assert (restored.dtype, restored.shape) == (saved.dtype, saved.shape)
            assert np.array_equal(restored, saved)
            assert restored.flags.writeable == saved.flags.writeable
            assert restored.flags.f_contiguous == saved.flags.f_contiguous
        assert (restored is existing) == saved.flags.writeable


@pytest.mark.parametrize("layout", LAYOUTS)
def test_float_sums_keep_their_bits(layout):
    saved = LAYOUTS[layout](np.random.default_rng(0).standard_normal((31, 40, 50), np.float32))
    [restored] = restore_copy([saved], [np.zeros(saved.shape, np.float32)])
    for axis in (None, *range(saved.ndim)):
        assert restored.sum(axis).tobytes() == saved.sum(axis).tobytes()


def test_variable_length_strings_are_restored_in_place():
    saved, existing = np.array([["a", "é" * 99]], "T"), np.array([["", ""]], "T")
    assert restore_copy([saved], [existing])[0] is existing
    assert np.array_equal(existing, saved)


def test_snapshot_bytes_do_not_depend_on_padding_or_the_previous_contents():
    snapshots = []
    for fill in (0, 0x5A):
        padded = np.full(3 * PADDED.itemsize, fill, np.uint8).view(PADDED)
        padded["a"] = padded["b"] = padded["c"]["d"] = padded["c"]["e"] = 1
        extended = np.full(32, fill, np.uint8).view(np.longdouble)
        np.add(np.ones(2, np.longdouble), 1, out=extended)
        matrix = np.full((4, 4), fill)
        matrix[:, :2] = 1
        large = [np.ones(70_001, np.uint8), np.ones(90_000)[::2]]
        state = [padded, padded[0], extended, matrix[:, 0], matrix[:, 1], large]
        snapshots.append(bytes(take_snapshot(state, fill=fill)))
    assert snapshots[0] == snapshots[1]


def test_restore_leaves_memory_between_elements_alone():
    matrix, records = np.zeros((3, 3)), np.zeros(2, "i4,i4,i4")
    saved = [np.ones((3, 3))[:, 1], np.ones(2, "i4,i4,i4")[["f0", "f2"]]]
    restore_copy(saved, [matrix[:, 1], records[["f0", "f2"]]])
    assert matrix.tolist() == [[0, 1, 0]] * 3
    assert records.tolist() == [(1, 0, 1)] * 2


def test_large_arrays_keep_their_offsets():
    weights = np.random.default_rng(0).random(50_000)
    before = bytes(take_snapshot({"log": [], "small": np.ones(1), "weights": weights}))
    after = bytes(take_snapshot({"log": ["x" * 9999], "small": np.ones(999), "weights": weights}))
    assert before.index(weights.tobytes()) == after.index(weights.tobytes()) == 4096


@pytest.mark.parametrize("thread_count", [2, 3, 7])
def test_threads_copy_the_same_bytes(thread_count):
    generator = np.random.default_rng(0)
    state = [generator.random(size) for size in (700_001, 5, 9000, 131_072, 300_000)]
    buffer = take_snapshot(state, thread_count=thread_count)
    assert bytes(buffer) == bytes(take_snapshot(state))
    target = [np.zeros_like(array) for array in state]
    restore_state(target, buffer, thread_count)
    assert all(map(np.array_equal, target, state))


def test_invalid_buffer_or_thread_count_is_refused():
    capture = capture_state([])
    size = capture.size_bytes
    for buffer, thread_count in ((bytearray(9), 1), (bytes(size), 1), (bytearray(size), 0)):
        with pytest.raises(UsageError, match=r"buffer|thread_count"):
            capture.write_into(memoryview(buffer), thread_count)


def test_array_view_of_a_saved_bytearray_is_refused():
    data = bytearray(8)
    for state in ([data, np.frombuffer(data)], [np.frombuffer(data), data]):
        with pytest.raises(UsageError, match="bytearray"):
            capture_state(state)


def create_aliased_arrays(generator):
    bases = [np.array([generator.random() for _ in range(12)]) for _ in range(2)]
    views = [
        *(lambda base: base, lambda base: base[:], lambda base: base[:6], lambda base: base[6:]),
        *(lambda base: base[::2], lambda base: base[1::2], lambda base: base[3:9][::-1]),
        *(lambda base: base.reshape(3, 4).T, lambda base: base[:0], np.copy),
        lambda base: np.broadcast_to(base[:6], (2, 6)),
    ]
    return [generator.choice(views)(generator.choice(bases)) for _ in range(4)]


def test_random_aliases_restore_into_random_other_aliases():
    for seed in range(400):
        generator = random.Random(seed)
        saved, target = create_aliased_arrays(generator), create_aliased_arrays(generator)
        if seed % 2:
            target[:3] = create_aliased_arrays(random.Random(seed))[:3]
        restore_copy(saved, target)
        for index in range(4):
            assert all(map(np.array_equal, target, saved)), seed
            assert [a is target[index] for a in target] == [a is saved[index] for a in saved], seed
            if saved[index].flags.writeable:
                saved[index] += 1
                target[index] += 1
        assert all(map(np.array_equal, target, saved)), seed


@pytest.mark.parametrize("create_initial", [lambda w: w, lambda w: w[:], lambda w: w[:2], np.copy])
@pytest.mark.parametrize("create_later", [lambda w: w, lambda w: w[:], lambda w: w[:2], np.copy])
def test_local_variable_keeps_its_key_when_aliases_change(create_initial, create_later):
    def create_job():
        weights = np.zeros(4)
        state = {"best": create_initial(weights), "weights": weights}

        def run_step(step):
            np.add(weights, 1, out=weights)
            if step == 1:
                state["best"] = create_later(weights)
            return [array.tolist() for array in (weights, *state.values())]

        return state, run_step

    check_resume(create_job)


def test_local_generator_keeps_its_key_when_an_alias_is_rebound():
    def create_job():
        generator = np.random.default_rng(0)
        state = {"first": generator, "second": generator}

        def run_step(step):
            if step == 1:
                state["first"] = np.random.default_rng(1)
            return generator.random(), state["first"].random(), state["second"].random()

        return state, run_step

    check_resume(create_job)


@pytest.mark.parametrize("shared_initially", [False, True])
def test_alias_of_an_array_inside_a_state_dict_object(shared_initially):
    def create_job():
        history = History()
        state = {"best": history.total if shared_initially else np.zeros(2), "history": history}

        def run_step(step):
            history.total += 1
            if step == 1:
                state["best"] = history.total.copy() if shared_initially else history.total
            return history.total.tolist(), state["best"].tolist()

        return state, run_step

    check_resume(create_job)


def test_rebound_and_growing_arrays():
    def create_job():
        state = {"weights": np.zeros(3), "log": np.zeros(0)}

        def run_step(step):
            state["weights"] = weights = state["weights"] + step
            state["log"] = np.append(state["log"], weights.sum())
            return state["log"].tolist()

        return state, run_step

    check_resume(create_job)


def test_restore_does_not_overwrite_the_data_that_a_rebound_entry_was_sliced_from():
    def create_job():
        points = np.arange(6.0)
        state = {"centroids": points[:2]}

        def run_step(_):
            state["centroids"] = state["centroids"] + points.mean()
            return state["centroids"].tolist()

        return state, run_step

    check_resume(create_job)
