import random

import msgspec
import pytest

from stepmark.coordinator.live_timeline import LiveTimeline
from stepmark.monitoring.report import render_report
from stepmark.protocol.events import Event
from stepmark.protocol.timeline_builder import build_timeline, load_timeline
from tests.unit.tools.event_logs import create_long_log

MACHINES = [f"node{index}.cluster.example:7450" for index in range(534)]


@pytest.mark.parametrize(("failure_probability", "max_bytes"), [(0.004, 25_000), (0.5, 100_000)])
def test_30_hours_are_small_and_have_the_totals_of_the_whole_log(failure_probability, max_bytes):
    events, rng, live = (
        create_long_log(3000, failure_probability).events,
        random.Random(1),
        LiveTimeline(),
    )
    for event in events:
        if event["event"] == "failure":
            event |= {"ranks": [7], "machines": [rng.choice(MACHINES)]}
        fields = dict(event)
        live.add_event(fields.pop("time"), fields.pop("event"), fields)
        if event["event"] == "commit" and rng.random() < 0.01:  # Another leader takes over.
            live = LiveTimeline(live.encode(event["time"]))
    encoded = live.encode(events[-1]["time"])
    assert len(encoded) < max_bytes and b"Traceback" not in encoded
    stored, expected = load_timeline(encoded), build_timeline(msgspec.convert(events, list[Event]))
    assert stored.active_seconds == expected.active_seconds > 30 * 3600
    assert (stored.machines, stored.losses_by_cause) == (
        expected.machines,
        expected.losses_by_cause,
    )
    assert stored.useful_seconds == pytest.approx(expected.useful_seconds)
    assert stored.get_lost_seconds() == pytest.approx(expected.get_lost_seconds())
    page = render_report(stored, "run", dead_machines=["<b>"])
    assert "<dd>3,000</dd>" in page and "<td>&lt;b&gt;</td><td>dead</td>" in page
    assert all(f"<td>{name}</td>" in page for name in expected.machines)


@pytest.mark.parametrize("resumed_step", [9, 10])
def test_step_that_a_failover_interrupts_is_lost_whichever_step_resumes(resumed_step):
    """Each step takes 1 s. The ranks outlive their leader, and are fenced in step 10."""
    events = [
        Event(0.0, "generation", generation=1),
        Event(0.0, "running", generation=1),
        Event(10.5, "failure", generation=2, step=10, cause="coordinator"),
        Event(12.5, "running", generation=2, step=resumed_step),
    ]
    losses = build_timeline(events).losses_by_cause["coordinator"]
    assert losses.get_lost_seconds() == pytest.approx(12.5 - resumed_step)
