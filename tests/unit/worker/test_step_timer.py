from types import SimpleNamespace

from stepmark.protocol.progress import StepTotals
from stepmark.worker import step_timer


def test_only_blocked_time_of_background_collectives_is_exchange(monkeypatch):
    timer, clock = step_timer.StepTimer(), SimpleNamespace(wall=0, cpu=0)
    clock.perf_counter, clock.clock_gettime = lambda: clock.wall, lambda _: clock.cpu
    monkeypatch.setattr(step_timer, "time", clock)
    timer.add_collective(100)
    timer.begin_step()
    for wall_seconds, cpu_seconds, call in [
        (2, 0, timer.end_input),
        (3, 1, timer.begin_background_collective),
        (1, 1, timer.end_background_collective),
        (1, 1, timer.begin_background_collective),
        (8, 1, timer.end_background_collective),
        (4, 0, lambda: timer.add_collective(4)),
    ]:
        clock.wall += wall_seconds
        clock.cpu += cpu_seconds
        call()
    assert timer.end_step() == 111
    assert timer.totals == StepTotals(1, compute_seconds=6, input_seconds=2, exchange_seconds=11)
