"""TorchLoader resumes exactly whatever its loader's state_dict omits, or names the cause."""

import itertools
import os
import random
import time
from contextlib import closing

import numpy as np
import pytest

torch = pytest.importorskip("torch")
for name in ("torchdata", "datasets", "webdataset"):
    pytest.importorskip(name)

from torchdata.stateful_dataloader import StatefulDataLoader  # noqa: E402

from stepmark.data.digests import compute_batch_digest  # noqa: E402
from stepmark.data.source import InputContext  # noqa: E402
from stepmark.errors import DataError, MismatchError, UsageError  # noqa: E402
from stepmark.integrations.torch import TorchLoader, batch_reader, trial_process  # noqa: E402
from stepmark.state import restore_state  # noqa: E402
from tests.cluster.pytorch import loader_kinds as kinds  # noqa: E402
from tests.unit.state.helpers import take_snapshot  # noqa: E402

EPOCH_STEPS = 25
STEP_COUNT = 3 * EPOCH_STEPS


class Run:
    """One generation of a job, with new loader objects."""

    def __init__(self, options, step=0, snapshot=None, state=None, max_batches=None, **context):
        random.seed(0), np.random.seed(0), torch.manual_seed(0)
        loader = StatefulDataLoader(**{"batch_size": 2, "collate_fn": kinds.collate_ids} | options)
        self.source = TorchLoader(loader, 3, max_batches=max_batches or EPOCH_STEPS)
        self.step, self.state, self.reread_count = step, state or {}, 0
        self.snapshots, self.digests = {}, {}
        self.source.open(InputContext(0, 1, None, lambda own: [own], self.count_reads, **context))
        self.source.start(step, snapshot and restore_state(self.state, snapshot, 1))

    def count_reads(self, label, done, total):
        self.reread_count += label == "reading the input again"

    def read_until(self, end_step):
        """Return each step's records and the job's own random number."""
        results = []
        with closing(self.source):
            for step in range(self.step, end_step):
                batch = self.source.fetch_batch()
                self.digests[step] = compute_batch_digest(batch)
                draw = random.random() + np.random.random() + torch.rand(()).item()
                results.append((list(map(float, batch.records or [])), draw))
                self.state["step"] = step + 1
                self.snapshots[step + 1] = take_snapshot(self.state, self.source.get_cursor())
        return results


def take_snapshot_at(options, step, **arguments):
    run = Run(options, **arguments)
    run.read_until(step)
    return run.snapshots[step]


def read_with_resumes(create_options, resume_steps, **arguments):
    results, snapshot = [], None
    for step, end_step in itertools.pairwise([0, *resume_steps, STEP_COUNT]):
        run = Run(create_options(), step, snapshot, **arguments)
        results += run.read_until(end_step)
        snapshot = run.snapshots[end_step]
    return results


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
def test_complete_state_dict_is_used_for_a_seek(kind, num_workers, tmp_path):
    def create_options():
        return {"num_workers": num_workers} | kinds.KINDS[kind](tmp_path)

    snapshot = take_snapshot_at(create_options(), 17)
    for step, end_step in itertools.pairwise([17, 21, 45, 46]):
        run = Run(create_options(), step, snapshot)
        run.read_until(end_step)
        snapshot = run.snapshots[end_step]
        assert 4 <= run.reread_count <= 8


def test_variable_that_never_repeats_slows_only_one_resume(caplog):
    first = Run({"dataset": kinds.Timed()}, 17, take_snapshot_at({"dataset": kinds.Timed()}, 17))
    first.read_until(42)
    second = Run({"dataset": kinds.Timed()}, 42, first.snapshots[42])
    assert (first.reread_count, second.reread_count) == (17, 5)
    assert "dataset.read_time has another value" in caplog.text


def test_stream_without_state_dict_reads_only_its_epoch_again():
    snapshot = take_snapshot_at({"dataset": kinds.Stateless()}, 67)
    assert Run({"dataset": kinds.Stateless()}, 67, snapshot).reread_count == 17


def test_dataset_that_reads_the_state_resumes():
    def create_run(*arguments, **context):
        state = {"step": 0}
        options = {"dataset": kinds.Augmented(lambda _: state["step"] / 100), "shuffle": True}
        return Run(options, *arguments, state=state, **context)

    run = first = create_run()
    expected = first.read_until(STEP_COUNT)
    for step, end_step in itertools.pairwise([3, 17, 18, 24, 25, 26, 50, 70, STEP_COUNT]):
        run = create_run(step, run.snapshots[step], reference_batches=(first.digests[step],))
        assert run.read_until(end_step) == expected[step:end_step]


def test_reading_again_leaves_the_state_unchanged():
    def create_run(*arguments):
        def count_records(records):
            state["record_count"] += len(records)
            return records

        state = {"record_count": 0}
        return Run({"dataset": kinds.RECORDS, "collate_fn": count_records}, *arguments, state=state)

    first = create_run()
    first.read_until(17)
    for step in (3, 17):
        assert create_run(step, first.snapshots[step]).state["record_count"] == 2 * step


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


@pytest.mark.parametrize("kind", ["shuffle", "hugging_face_shuffle", "saved_global_generator"])
def test_cursor_of_the_first_release_resumes(kind):
    first = Run(kinds.KINDS[kind](None))
    expected = first.read_until(STEP_COUNT)
    cursor = restore_state({}, first.snapshots[36], 1)
    released_cursor = {
        "seeds": cursor["seeds"],
        "loader": cursor["loader_state"],
        "keys": cursor["epoch_keys"][1],
        "epoch_start": cursor["epoch_start"][2],
        "needs_replay": kind == "saved_global_generator",
    }
    second = Run(kinds.KINDS[kind](None), 36, take_snapshot({}, released_cursor))
    assert second.read_until(37) == expected[36:37]
    third = Run(kinds.KINDS[kind](None), 37, second.snapshots[37])
    assert third.read_until(STEP_COUNT) == expected[37:]


@pytest.mark.parametrize("step", [1, 17, 25, 45])
def test_changed_data_is_refused_by_name(step):
    snapshot = take_snapshot_at({"dataset": kinds.RECORDS}, step)
    with pytest.raises(MismatchError, match=r"batch of step 0 .*--allow-change dataset"):
        Run({"dataset": kinds.RECORDS[::-1]}, step, snapshot)


@pytest.mark.parametrize(
    "changes", [{"dataset": kinds.RECORDS[::-1]}, {"num_workers": 2}, {"batch_size": 3}]
)
def test_accepted_change_resumes_by_count_and_is_verified_afterwards(changes):
    options = {"dataset": kinds.RECORDS}
    expected = Run(options | changes).read_until(STEP_COUNT)
    run = Run(options | changes, 36, take_snapshot_at(options, 36), is_input_changed=True)
    assert run.read_until(38) == expected[36:38]
    assert Run(options | changes, 38, run.snapshots[38]).read_until(STEP_COUNT) == expected[38:]
    with pytest.raises(MismatchError):
        Run({"dataset": range(1, 47)}, 38, run.snapshots[38])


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


def test_endless_stream_runs_for_max_batches(caplog, monkeypatch):
    monkeypatch.setattr(batch_reader, "END_SEARCH_SECONDS", 0.2)

    def create_options():
        return {"dataset": kinds.Endless(), "batch_size": 1}

    expected = read_with_resumes(create_options, [])
    assert [records for records, _ in expected[:EPOCH_STEPS]] == [[i] for i in range(EPOCH_STEPS)]
    assert caplog.text.count("counts as endless") == 1
    assert read_with_resumes(create_options, [17, 24, 25, 26, 50, 70]) == expected


@pytest.mark.parametrize("num_workers", [0, 1])
def test_long_finite_stream_is_not_cut_at_max_batches(num_workers, monkeypatch):
    class Finite(torch.utils.data.IterableDataset):
        def __iter__(self):
            yield from range(1000)

    monkeypatch.setattr(batch_reader, "END_SEARCH_SECONDS", 600)
    with pytest.raises(DataError, match=f"more than {EPOCH_STEPS} batches"):
        Run({"dataset": Finite(), "num_workers": num_workers}).read_until(EPOCH_STEPS)


@pytest.mark.parametrize("persistent_workers", [False, True])
def test_search_for_the_end_does_not_change_later_epochs(persistent_workers, monkeypatch):
    class Counter(torch.utils.data.IterableDataset):
        counter = itertools.count()

        def __iter__(self):
            yield from map(int, self.counter)

    results = []
    for seconds in (0, 0.3):
        monkeypatch.setattr(batch_reader, "END_SEARCH_SECONDS", seconds)
        options = {"num_workers": 1, "persistent_workers": persistent_workers, "batch_size": 1}
        results.append(Run(options | {"dataset": Counter()}).read_until(STEP_COUNT))
    assert results[0] == results[1]


def test_endless_stream_continues_with_a_larger_max_batches():
    snapshot = take_snapshot_at({"dataset": kinds.Endless(), "batch_size": 1}, EPOCH_STEPS)
    options = {"dataset": kinds.Endless(), "batch_size": 1}
    run = Run(options, EPOCH_STEPS, snapshot, max_batches=27, is_input_changed=True)
    assert [records for records, _ in run.read_until(27)] == [[25], [26]]


def test_sampler_without_a_length_needs_a_sufficient_max_batches():
    options = kinds.KINDS["unsized_sampler"](None)
    with pytest.raises(UsageError, match="sampler has no __len__; pass max_batches"):
        TorchLoader(StatefulDataLoader(**options))
    with pytest.raises(DataError, match="more than 5 batches"):
        Run(options, max_batches=5).read_until(5)
