"""An epoch of a TorchLoader ends when no rank has a batch left."""

from pathlib import Path

import numpy as np
import pytest

pytest.importorskip("torchdata")

from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark import MismatchError
from stepmark.data.digests import compute_batch_digest
from stepmark.data.source import InputContext
from stepmark.integrations.torch import TorchLoader
from tests.cluster.pytorch.short_epoch_job import Stream
from tests.cluster.pytorch.test_loader_epochs import RECORDS, check_resumes, run_job

JOB = f"{Path(__file__).with_name('short_epoch_job.py')}:train"


def read_plain_batches(loader):
    batches = []
    for epoch in range(3):
        loader.dataset.set_epoch(epoch)
        batches += [(epoch, records.tolist(), None) for records in loader]
    return batches


@pytest.mark.parametrize("options", [{"milestone_steps": 1}, {"checkpoint_steps": 2}])
def test_gradient_sum_of_the_manual_has_no_step_without_records(cluster, options):
    """With milestone_steps=1, a snapshot precedes the read that finds the input's end."""
    cluster.run(JOB, workers=2, **options)
    expected = ["0 1.0", "0 3.0", "0 6.0", "2 27.0", "2 49.0"]
    assert cluster.read_output(0).decode().splitlines() == expected
    assert cluster.get_status().generation >= 3


@pytest.mark.parametrize(
    ("counts", "num_workers"),
    [
        ([3, 3, 3], 0),
        ([5, 2, 5], 0),
        ([0, 4, 0], 0),
        ([4, 0, 1], 0),
        ([0, 0, 0], 0),
        ([4, 0, 1], 1),
    ],
)
def test_stream_has_the_steps_of_a_plain_loop(counts, num_workers):
    def create_job():
        return StatefulDataLoader(Stream(counts), num_workers=num_workers), lambda batch: None

    expected = read_plain_batches(create_job()[0])
    assert check_resumes(create_job, [*range(1, sum(counts) + 1), None], max_batches=5) == expected


def test_resume_at_the_end_of_an_epoch_accepts_the_reference_batch_of_the_next(caplog):
    def run_steps(*arguments, **context):
        loader = StatefulDataLoader(RECORDS)
        return run_job(loader, *arguments, compute_batch_digest, max_batches=30, **context)

    expected, start = run_steps(None, None)[0], run_steps(None, 48)[1]
    assert [records for _, records, _ in expected] == [[record] for record in RECORDS] * 3
    assert run_steps(start, None, reference_batches=(expected[48][2],))[0] == expected[48:]
    assert "reads its input again" not in caplog.text


def test_epoch_that_has_grown_needs_an_accepted_change():
    _, start = run_job(StatefulDataLoader(Stream([2, 2, 2])), None, 3, max_batches=5)
    with pytest.raises(MismatchError, match="ended with step 1 has further batches"):
        run_job(StatefulDataLoader(Stream([3, 3, 3])), start, max_batches=5)


@pytest.mark.parametrize("step", [2, 4, 5])
def test_job_continues_with_a_larger_max_batches(step):
    def create_loader():
        return StatefulDataLoader(Stream([2, 2, 5]), collate_fn=lambda rows: np.array(rows) % 10)

    first, start = run_job(create_loader(), None, step, max_batches=3)
    second, _ = run_job(create_loader(), start, max_batches=6, is_input_changed=True)
    assert first + second == read_plain_batches(create_loader())


def test_standard_sampler_needs_one_collective_in_each_epoch():
    sent, source = [], TorchLoader(StatefulDataLoader(RECORDS, shuffle=True), epochs=2)
    source.open(InputContext(0, 1, None, lambda own: sent.append(own) or [own], lambda *_: None))
    sent.clear()
    for _ in range(source.get_step_count()):
        source.fetch_batch()
    assert sent == [b"24", b"24"]


def test_stored_job_keeps_its_steps_without_records(monkeypatch):
    monkeypatch.setenv("STEPMARK_RULES_VERSION", "2")
    monkeypatch.setattr("stepmark.data.rules.applied_rules", {})

    def create_job():
        return StatefulDataLoader(Stream([1, 2, 0])), lambda batch: None

    # Release 0.4.0 gives these batches.
    expected = [(0, [1]), (0, []), (1, [11]), (1, [12]), (2, []), (2, [])]
    assert [batch[:2] for batch in check_resumes(create_job, [1, 2, 5], max_batches=2)] == expected
