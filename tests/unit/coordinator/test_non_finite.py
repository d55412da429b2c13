"""Which checkpoints are kept for values that are not finite: the ranks' monitors and the leader."""

import math
from types import SimpleNamespace

import numpy as np
import pytest

from stepmark.cli.display import format_non_finite
from stepmark.coordinator.checkpoint.non_finite import MAX_PINNED_COUNT, keep_finite_checkpoints
from stepmark.coordinator.checkpoint.retention import retire_checkpoints
from stepmark.quorum.launch_options import LaunchOptions
from stepmark.quorum.non_finite import NonFiniteValue
from stepmark.quorum.record import NO_VERSION, Checkpoint, ControlRecord
from stepmark.reader.job import create_stored_status
from stepmark.worker.finiteness import FinitenessMonitor

CONTEXT = SimpleNamespace(leases=SimpleNamespace(list_steps=tuple, archiving_step=None))
RANKS = range(3)


def run_job(get_term, get_metrics=lambda step, rank: {}, step_count=100, restored_step=None):
    """Each step has one sum, and every tenth a commit. Return the entries and retained steps."""
    record = ControlRecord(1, NO_VERSION).replace_launch(options=LaunchOptions(keep_checkpoints=2))
    monitors = [FinitenessMonitor(rank, len(RANKS)) for rank in RANKS]
    for step in range(step_count):
        terms = [get_term(step, rank) for rank in RANKS]
        with np.errstate(all="ignore"):
            total = sum(terms)
        for rank, monitor in enumerate(monitors):
            if step == restored_step:
                monitors[rank] = FinitenessMonitor(rank, len(RANKS))
                monitors[rank].restore_state(monitor.save_state())
                monitor = monitors[rank]
            monitor.begin_step(step, None)
            monitor.begin_sum([terms[rank]])([total].copy)
            monitor.check_metrics(get_metrics(step, rank))
            monitor.end_step()
        if step % 10 == 9:
            final = step + 1 == step_count
            snapshots = [SimpleNamespace(non_finite=m.list_values(), final=final) for m in monitors]
            record, entries = keep_finite_checkpoints(record, snapshots, has_archive=False)
            added = Checkpoint(step + 1, 1, step, 0.0, (), non_finite=entries)
            record = record.replace_index(checkpoints=(*record.checkpoints, added))
            record = retire_checkpoints(CONTEXT, record)
    entries = [(e.name, e.step, e.rank, e.kept_step, e.has_ended) for e in entries]
    return entries, [checkpoint.step for checkpoint in record.checkpoints]


def get_poisoned_term(step, rank):
    return math.nan if step > 34 or (step, rank) == (34, 2) else 1.0


@pytest.mark.parametrize("restored_step", [None, 40])
def test_first_rank_is_named_and_not_the_consequences(restored_step):
    def get_metrics(step, rank):
        return {"loss": math.nan if step >= 34 else 1.0, "late": math.nan if step > 60 else 1.0}

    result = run_job(get_poisoned_term, get_metrics, restored_step=restored_step)
    assert result == ([("", 34, 2, 30, False)], [30, 90, 100])


def test_overflows_of_a_loss_scaler_keep_one_checkpoint_and_hide_nothing():
    def get_term(step, rank):
        return math.inf if step in (15, 29, 30, 49) else get_poisoned_term(step - 30, rank)

    assert run_job(get_term) == ([("", 15, 0, 10, True), ("", 64, 2, 60, False)], [10, 60, 90, 100])


@pytest.mark.parametrize("last_step", [34, 55])
def test_metric_that_outlasts_the_sum_of_its_step_is_reported(last_step):
    def get_term(step, rank):
        return math.nan if 34 <= step <= last_step and rank == 2 else 1.0

    def get_metrics(step, rank):
        return dict.fromkeys(("loss", "norm"), math.nan if step >= 34 else 1.0)

    entries, steps = run_job(get_term, get_metrics)
    assert entries == [("", 34, 2, 30, True), ("loss", 34, 0, 30, False)]
    assert steps == [30, 90, 100]


def test_metric_that_is_never_finite_hides_no_sum():
    entries, steps = run_job(get_poisoned_term, lambda step, rank: {"best": math.inf})
    assert entries == [("best", 0, 0, None, False), ("", 34, 2, 30, False)]
    assert steps == [30, 90, 100]


def test_pins_are_bounded():
    def get_metrics(step, rank):
        return {"precision": math.nan if step % 30 > 5 else 1.0}

    entries, steps = run_job(lambda step, rank: 1.0, get_metrics, step_count=600)
    assert len(entries) == MAX_PINNED_COUNT + 1
    assert steps == [30, 60, 90, 570, 590, 600]


@pytest.mark.parametrize("dtype", ["f2", "f4", ">f4", "f8", "c8", "g"])
@pytest.mark.parametrize("special", [math.nan, -math.nan, math.inf, -math.inf, "max", "large"])
def test_one_element_of_any_dtype_is_found(dtype, special):
    largest = np.finfo(dtype).max
    is_overflow, is_finite = special == "max", special == "large"

    def get_term(step, rank):
        term = np.ones((300, 1000), dtype)[::-1, ::2]
        if step == 7 and (is_overflow or rank == 1):
            term[0, -1] = -largest if is_overflow or is_finite else special
        return term

    expected = [] if is_finite else [("", 7, 0 if is_overflow else 1, None, True)]
    assert run_job(get_term, step_count=10)[0] == expected


@pytest.mark.parametrize("restored_step", [None, 40])
def test_metrics_that_are_never_finite_hide_no_other_metric(restored_step):
    def get_metrics(step, rank):
        precisions = {f"class {index}": math.nan for index in range(100)}
        return precisions | {"loss": math.nan if step >= 34 else 1.0}

    result = run_job(lambda step, rank: 1.0, get_metrics, restored_step=restored_step)
    assert result == ([("class 0", 0, 0, None, False), ("loss", 34, 0, 30, False)], [30, 90, 100])


@pytest.mark.parametrize("is_sum", [False, True])
def test_value_is_reported_and_kept_after_others_have_used_all_pins(is_sum):
    def get_metrics(step, rank):
        metrics = {f"metric {index}": math.nan for index in range(step // 10) if index < 10}
        return metrics | {"loss": math.nan if step >= 134 and not is_sum else 1.0}

    def get_term(step, rank):
        return get_poisoned_term(step - 100, rank) if is_sum else 1.0

    entries, steps = run_job(get_term, get_metrics, step_count=200)
    assert (("", 134, 2, 130, False) if is_sum else ("loss", 134, 0, 130, False)) in entries
    assert len(entries) == 11 and 130 in steps and len(steps) <= 11


def test_checkpoint_that_the_record_lacks_is_not_called_kept():
    value = NonFiniteValue(34, 0, 0, "loss", kept_step=30, is_pinned=True)
    checkpoints = (
        Checkpoint(30, 1, 1, 0.0, ()),
        Checkpoint(40, 1, 2, 0.0, (), non_finite=(value,)),
    )
    for start, expected_text in enumerate(["step 30 was kept", "but is not retained"]):
        record = ControlRecord(1, NO_VERSION).replace_index(checkpoints=checkpoints[start:])
        assert expected_text in format_non_finite(create_stored_status(record))[0]
