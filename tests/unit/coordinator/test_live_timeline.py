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
