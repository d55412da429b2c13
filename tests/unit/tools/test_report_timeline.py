from html.parser import HTMLParser

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stepmark.errors import UsageError
from stepmark.monitoring.events import read_events
from stepmark.monitoring.report import render_report
from stepmark.protocol.events import Event
from stepmark.protocol.timeline_builder import build_timeline
from tests.cluster.harness import read_command_output
from tests.unit.tools.event_logs import START_TIME, EventLog, create_long_log


class Page(HTMLParser):
    def __init__(self, text):
        super().__init__()
        self.tags, self.attributes, self.text = set(), set(), ""
        self.feed(text)

    def handle_starttag(self, tag, attributes):
        self.tags.add(tag)
        self.attributes.update(name for name, _ in attributes)

    def handle_data(self, data):
        self.text += data


def write_report(output, run_dir=None):
    read_command_output("report", "--output", output, *["--dir", run_dir] * bool(run_dir))


def load_timeline(log, tmp_path):
    return build_timeline(read_events([log.write(tmp_path / "events.jsonl")])[0])


def list_losses(timeline):
    return [
        (i.cause, i.detection_seconds, i.recovery_seconds, i.repeated_seconds, i.repeated_steps)
        for i in timeline.interruptions
    ]


def create_started_log():
    """Steps take 1 s from time 10. The boundary of step 20 is at time 30."""
    log = EventLog()
    log.start_generation(1, 10, step=0, uptime_seconds=1)
    log.add_commit(32, step=20)
    return log


def test_failure_is_divided_into_detection_recovery_and_repeated_steps(tmp_path):
    log = create_started_log()
    log.add(42, "failure", step=27, cause="lost", detection_seconds=5, message="silent")
    log.add(42, "generation", launch_id=1)
    log.add(43, "failure", step=20, cause="exit", message="during the recovery")
    log.start_generation(43, 45, step=20)
    log.add_commit(57, step=30, held=True)
    log.add(57, "outcome", state="finished")
    timeline = load_timeline(log, tmp_path)
    assert list_losses(timeline) == [("startup", 0, 10, 0, 0), ("lost", 5, 3, 7, 7)]
    assert timeline.interruptions[1].messages == ["silent", "during the recovery"]
    assert (timeline.useful_seconds, timeline.checkpoint_seconds) == (30, 2)
    assert (timeline.get_lost_seconds(), timeline.active_seconds) == (17, 57)


def test_downtime_and_serving_launches_are_not_lost_time(tmp_path):
    log = create_started_log()
    log.add(35, "progress", step=25)
    log.add(500, "generation", launch_id=2, uptime_seconds=1)
    log.add(500, "outcome", state="stopped")
    log.start_generation(1036, 1039, step=20, launch_id=3, uptime_seconds=1)
    timeline = load_timeline(log, tmp_path)
    assert list_losses(timeline)[1:] == [("relaunch", 0, 4, 5, 5)]
    assert (timeline.downtime_seconds, timeline.launch_count, timeline.state) == (1000, 2, "")


def test_rollback_discards_several_commits(tmp_path):
    log = create_started_log()
    log.add_commit(42, step=30)
    log.add_commit(52, step=40, held=True)
    log.add(52, "outcome", state="stopped")
    log.start_generation(100, 101, step=20, launch_id=2)
    assert list_losses(load_timeline(log, tmp_path))[1:] == [("relaunch", 0, 1, 20, 20)]


def test_logs_of_two_coordinators_merge_despite_torn_lines_and_duplicates(tmp_path):
    log = create_started_log()
    first = log.write(tmp_path / "first.jsonl")
    with first.open("ab") as file:
        file.write(b'\xff\n[]\n\n{"time": 1800000040.0, "event": "com')
    log.events = []
    log.start_generation(38, 40, step=20, launch_id=2, uptime_seconds=37)
    second = log.write(tmp_path / "second.jsonl")
    events, invalid_count = read_events([second, first, second])
    timeline = build_timeline(events)
    assert (len(events), invalid_count, timeline.launch_count) == (7, 3, 1)
    assert list_losses(timeline)[1:] == [("coordinator", 6, 2, 2, 0)]


SECONDS = st.floats(0, 100)
NAMES = "generation assignment running progress commit abort failure drain outcome future"
NAMES += " outage outage_end"


@settings(derandomize=True, max_examples=100, deadline=None)
@given(
    st.lists(
        st.builds(
            Event,
            time=SECONDS.map(START_TIME.__add__),
            event=st.sampled_from(NAMES.split()),
            generation=st.integers(1, 4),
            step=st.integers(0, 9),
            launch_id=st.integers(1, 3),
            uptime_seconds=SECONDS,
            commit_latency_seconds=SECONDS,
            checkpoint_cost_seconds=SECONDS,
            detection_seconds=SECONDS,
            held=st.booleans(),
            state=st.just("failed"),
        ),
        min_size=5,
    )
)
def test_categories_add_up_for_any_log(events):
    events = [Event(START_TIME, "assignment", 0), *sorted(events, key=lambda e: e.generation)]
    timeline = build_timeline(events)
    startup_seconds = timeline.interruptions[0].get_lost_seconds()
    total = timeline.useful_seconds + timeline.get_lost_seconds() + startup_seconds
    assert total == pytest.approx(timeline.active_seconds, abs=1e-3)
    assert all(min(losses[1:]) > -1e-3 for losses in list_losses(timeline))
    assert "svg" in Page(render_report(timeline, "run", 0)).tags


def test_page_shows_messages_as_text_and_loads_nothing(tmp_path):
    markup = '</pre></title><script src="x">alert(1)</script><img src=x onerror=alert(1)>'
    log = create_started_log()
    log.add(33, "abort", message=markup)
    log.add(34, "failure", step=21, cause=markup, message=f"Traceback:\n{markup}")
    log.add(35, "outcome", state=markup, message=markup)
    page = Page(render_report(load_timeline(log, tmp_path), markup, 0))
    assert f"Traceback:\n{markup}" in page.text
    assert page.tags.isdisjoint({"script", "img", "link"})
    assert page.attributes.isdisjoint({"src", "href", "onerror"})


@pytest.mark.parametrize(("failure_probability", "max_bytes"), [(0.004, 80_000), (0.9, 700_000)])
def test_page_of_3000_commits_is_small(tmp_path, failure_probability, max_bytes):
    create_long_log(3000, failure_probability).write(tmp_path / "events.jsonl")
    write_report(tmp_path / "report.html", tmp_path)
    page = (tmp_path / "report.html").read_text()
    assert len(page) < max_bytes
    assert "step 54,000" in page


def test_bad_input_is_refused(tmp_path):
    output, log_path = tmp_path / "report.html", tmp_path / "events.jsonl"
    with pytest.raises(UsageError, match="pass --dir"):
        write_report(output)
    with pytest.raises(UsageError, match="does not exist"):
        write_report(output, tmp_path)
    log_path.write_text("not JSON\n")
    with pytest.raises(UsageError, match="no event in"):
        write_report(output, tmp_path)
    with pytest.raises(UsageError, match="is one of the event logs"):
        write_report(log_path, tmp_path)
    assert not output.exists()


def test_commit_on_demand_is_recovery_and_local_snapshots_are_checkpoint_time(tmp_path):
    log = create_started_log()
    log.add(41, "snapshot", step=30, snapshot_cost_seconds=0.25)
    log.add(50, "failure", step=40, cause="exit")
    log.add(50, "generation", launch_id=1)
    log.add(54, "commit", step=30, held=True, on_demand=True, commit_latency_seconds=4)
    log.add(56, "running", step=30)
    timeline = load_timeline(log, tmp_path)
    assert list_losses(timeline)[1:] == [("exit", 0, 6, 10, 10)]
    assert timeline.checkpoint_seconds == (0.5 + 0.25) / 2  # The rest is in the repeated steps.
    assert timeline.useful_seconds + timeline.get_lost_seconds() == 56 - 10


def test_trial_restore_is_its_own_cause_and_no_failure(tmp_path):
    log = create_started_log()
    log.add(60, "trial", step=50, restored_step=20)
    log.start_generation(60, 62, step=20)
    timeline = load_timeline(log, tmp_path)
    assert (list_losses(timeline)[1:], timeline.failure_times) == ([("trial", 0, 2, 30, 30)], [])
