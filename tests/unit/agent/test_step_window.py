import pytest

from stepmark.agent.step_window import StepWindow
from stepmark.protocol.progress import Progress, StepTotals


@pytest.mark.parametrize(("has_spare_core", "idle_seconds"), [(True, 0.5), (False, 0.0)])
def test_waits_are_offered_for_uploads_only_with_a_spare_core(has_spare_core, idle_seconds):
    window = StepWindow(1.0, has_spare_core)
    totals = StepTotals(step_count=2, compute_seconds=3.0, exchange_seconds=1.5, idle_seconds=1.0)
    window.observe_progress(Progress(generation=1, totals=totals))
    assert (window.times.exchange_seconds, window.times.idle_seconds) == (0.75, idle_seconds)
