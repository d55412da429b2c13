"""TorchLoader resumes exactly whatever its loader's state_dict omits, or names the cause."""

import itertools
import multiprocessing
import os
import random
import time

import pytest

torch = pytest.importorskip("torch")
for name in ("torchdata", "datasets", "webdataset"):
    pytest.importorskip(name)

from torchdata.stateful_dataloader import StatefulDataLoader  # noqa: E402

from stepmark.errors import DataError, MismatchError, UsageError  # noqa: E402
from stepmark.integrations.torch import TorchLoader, trial_process, variable_monitors  # noqa: E402
from tests.cluster.pytorch import loader_kinds as kinds  # noqa: E402
from tests.cluster.pytorch.loader_runs import (  # noqa: E402
    EPOCH_STEPS,
    STEP_COUNT,
    Run,
    read_with_resumes,
    take_snapshot_at,
)


@pytest.mark.parametrize("num_workers", [0, 2])
@pytest.mark.parametrize("kind", kinds.KINDS)
def test_resumes_give_the_batches_of_an_uninterrupted_run(kind, num_workers, tmp_path):
    """There are no reference batches: the cursor's own evidence must suffice."""

    def create_options():
        return {"num_workers": num_workers} | kinds.KINDS[kind](tmp_path)

    expected = read_with_resumes(create_options, [])
    for first_step in range(0, STEP_COUNT, EPOCH_STEPS):
        batches = expected[first_step : first_step + EPOCH_STEPS]
        assert sorted(int(record) for records, _ in batches for record in records) == kinds.RECORDS
    all_steps = range(1, STEP_COUNT)
    # Only a long run after a resume shows a hint that is wrong later.
    schedules = [[17, 44, *sorted(random.Random(kind).sample(all_steps[45:], 2))]]
    if os.environ.get("STEPMARK_TEST_ALL_RESUMES"):  # About a minute for each test.
        schedules += [all_steps, *([step] for step in all_steps)]
    for resume_steps in schedules:
        assert read_with_resumes(create_options, resume_steps) == expected


@pytest.mark.parametrize("num_workers", [0, 2])
@pytest.mark.parametrize("kind", kinds.SEEKABLE_KINDS)
def test_complete_state_dict_is_used_for_a_seek(kind, num_workers, tmp_path, monkeypatch):
    monkeypatch.setattr(variable_monitors, "REPORT_INTERVAL_FACTOR", 0)

    def create_options():
        return {"num_workers": num_workers} | kinds.KINDS[kind](tmp_path)

    snapshot = take_snapshot_at(create_options(), 17)
    for step, end_step in itertools.pairwise([17, 21, 45, 46]):
        run = Run(create_options(), step, snapshot)
        run.read_until(end_step)
        snapshot = run.snapshot
        assert 4 <= run.reread_count <= 8


def test_clock_reading_does_not_prevent_a_seek():
    run = Run({"dataset": kinds.Timed()}, 17, take_snapshot_at({"dataset": kinds.Timed()}, 17))
    assert run.reread_count == 5


def test_stream_without_state_dict_reads_only_its_epoch_again():
    snapshot = take_snapshot_at({"dataset": kinds.Stateless()}, 67)
    assert Run({"dataset": kinds.Stateless()}, 67, snapshot).reread_count == 17


def test_dataset_that_reads_the_state_resumes():
    def create_run(*arguments, **context):
        state = {"step": 0}
        options = {"dataset": kinds.Augmented(lambda _: state["step"] / 100), "shuffle": True}
        return Run(options, *arguments, state=state, **context)

    expected, run = create_run().read_until(STEP_COUNT), create_run()
    run.read_until(3)
    for step, end_step in itertools.pairwise([3, 17, 18, 24, 25, 26, 50, 70, STEP_COUNT]):
        run = create_run(step, run.snapshot)
        assert run.read_until(end_step) == expected[step:end_step]


def test_reading_again_leaves_the_state_unchanged():
    def create_run(*arguments):
        def count_records(records):
            state["record_count"] += len(records)
            return records

        state = {"record_count": 0}
        return Run({"dataset": kinds.RECORDS, "collate_fn": count_records}, *arguments, state=state)

    for step in (3, 17):
        first = create_run()
        first.read_until(step)
        assert create_run(step, first.snapshot).state["record_count"] == 2 * step


@pytest.mark.parametrize(
    ("kind", "num_workers", "expected"),
    [
        ("shuffle", 0, ([15, 2], 1.1772601921875576)),
        ("global_noise", 0, ([20.008695905777863, 21.00354327540746], 1.0825976448179604)),
        ("global_noise", 2, ([20.00644000891302, 21.120874049087888], 1.699672969134579)),
        (
            "saved_global_generator",
            0,
            ([20.092979652930083, 21.000875870233912], 1.699672969134579),
        ),
    ],
)
def test_batches_and_draws_equal_those_of_the_first_release(kind, num_workers, expected):
    """Version 0.1.0 gave these values for step 60."""
    options = kinds.KINDS[kind](None) | {"num_workers": num_workers}
    assert Run(options).read_until(61)[60] == expected


@pytest.mark.parametrize("step", [1, 17, 25, 45])
def test_changed_data_is_refused_by_name(step):
    snapshot = take_snapshot_at({"dataset": kinds.RECORDS}, step)
    with pytest.raises(MismatchError, match=r"batch of step 0 .*--allow-change dataset"):
        Run({"dataset": kinds.RECORDS[::-1]}, step, snapshot)


@pytest.mark.parametrize("changes", [{"dataset": kinds.RECORDS[::-1]}, {"num_workers": 2}])
def test_accepted_change_resumes_by_count_and_is_verified_afterwards(changes):
    options = {"dataset": kinds.RECORDS}
    expected = Run(options | changes).read_until(STEP_COUNT)
    run = Run(options | changes, 36, take_snapshot_at(options, 36), is_input_changed=True)
    assert run.read_until(38) == expected[36:38]
    assert Run(options | changes, 38, run.snapshot).read_until(STEP_COUNT) == expected[38:]
    with pytest.raises(MismatchError):
        Run({"dataset": range(1, 47)}, 38, run.snapshot)


def test_accepted_batch_size_skips_no_record_and_is_verified_afterwards():
    """Epoch 1 has applied the records up to 21, which lies inside a batch of the new size."""
    options, changed = {"dataset": kinds.RECORDS}, {"dataset": kinds.RECORDS, "batch_size": 3}
    run = Run(changed, 36, take_snapshot_at(options, 36), is_input_changed=True)
    assert [records for records, _ in run.read_until(38)] == [[21, 22, 23], [24, 25, 26]]
    assert Run(changed, 38, run.snapshot).read_until(39)[0][0] == [27, 28, 29]
    with pytest.raises(MismatchError):
        Run(changed | {"dataset": range(1, 47)}, 38, run.snapshot)


def test_allowed_change_that_did_not_happen_stays_exact():
    def create_options():
        return kinds.KINDS["reshuffling_sampler"](None)

    expected = read_with_resumes(create_options, [])
    assert read_with_resumes(create_options, [17, 44], is_input_changed=True) == expected


@pytest.mark.parametrize("kind", ["shuffle", "local_generator"])
def test_loader_that_deadlocks_after_a_fork_resumes(kind, monkeypatch):
    monkeypatch.setattr(trial_process, "_PROGRESS_TIMEOUT_SECONDS", 0.2)
    process_id = os.getpid()

    def collate_records(records):
        return records if os.getpid() == process_id else time.sleep(60)

    def create_options():
        return kinds.KINDS[kind](None) | {"collate_fn": collate_records}

    assert read_with_resumes(create_options, [17]) == read_with_resumes(create_options, [])


def test_endless_stream_runs_for_max_batches_and_loses_no_record():
    def create_options():
        return {"dataset": kinds.Endless(), "batch_size": 1}

    expected = read_with_resumes(create_options, [], endless=True)
    assert [records for records, _ in expected] == [[index] for index in range(STEP_COUNT)]
    assert read_with_resumes(create_options, [17, 24, 25, 26, 50, 70], endless=True) == expected


@pytest.mark.parametrize(("num_workers", "record_seconds"), [(0, 0), (1, 0), (0, 0.005)])
def test_long_finite_stream_is_not_cut_at_max_batches(num_workers, record_seconds):
    class Finite(torch.utils.data.IterableDataset):
        def __iter__(self):
            for record in range(2000):
                time.sleep(record_seconds)
                yield record

    options = {"dataset": Finite(), "batch_size": 1, "num_workers": num_workers}
    with pytest.raises(DataError, match=r"more than 100 batches.*endless=True"):
        Run(options, max_batches=100).read_until(200)


def test_endless_stream_continues_with_a_larger_max_batches():
    first, options = ({"dataset": kinds.Endless(), "batch_size": 1} for _ in range(2))
    snapshot = take_snapshot_at(first, EPOCH_STEPS, endless=True)
    run = Run(options, EPOCH_STEPS, snapshot, max_batches=27, endless=True, is_input_changed=True)
    assert [records for records, _ in run.read_until(27)] == [[25], [26]]


def test_sampler_without_a_length_needs_a_sufficient_max_batches():
    options = kinds.KINDS["unsized_sampler"](None)
    with pytest.raises(UsageError, match="sampler has no __len__; pass max_batches"):
        TorchLoader(StatefulDataLoader(**options))
    with pytest.raises(DataError, match="more than 5 batches"):
        Run(options, max_batches=5).read_until(5)


class SharedCounterCollator:
    def __init__(self, counter):
        self.counter = counter

    def __call__(self, records):
        self.counter.value += 1
        return [*records, self.counter.value // 30]


@pytest.mark.xfail(strict=True, raises=MismatchError, reason="trial_advances_shared_counter")
def test_counter_in_shared_memory_is_reproduced():
    """Each counter has another offset, and no batch shows its value before the first resume."""
    counters = [multiprocessing.Value("i", 0) for _ in range(4)]

    def create_options():
        return {"dataset": range(50), "collate_fn": SharedCounterCollator(counters.pop())}

    assert read_with_resumes(create_options, [17, 44]) == read_with_resumes(create_options, [])
