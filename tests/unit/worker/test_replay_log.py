import pytest

from stepmark.worker.replay import ReplayLog, StepReplayError


def run_step(log, step, sent, produced):
    log.begin_step()
    log.sent.update(sent)
    log.produced.update(produced)
    return log.end_step(step, rank=3)


@pytest.mark.parametrize(
    ("sent", "produced", "is_origin"), [(b"x", b"y", True), (b"a", b"y", False)]
)
def test_difference_from_the_manifest_names_step_and_rank(sent, produced, is_origin):
    log = ReplayLog()
    log.add_earlier_digests(7, [run_step(ReplayLog(), 7, b"a", b"b")])
    run_step(log, 7, b"a", b"b")
    with pytest.raises(StepReplayError, match="step 7 ran again, and on rank 3") as caught:
        run_step(log, 7, sent, produced)
    assert caught.value.is_origin == is_origin


def test_only_steps_before_the_commit_are_discarded():
    log = ReplayLog()
    for step in range(2):
        run_step(log, step, b"a", b"b")
    log.discard_before(1)
    run_step(log, 0, b"x", b"y")
    with pytest.raises(StepReplayError):
        run_step(log, 1, b"x", b"y")
