"""When a command that got SIGTERM exits, and what it says."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from stepmark.launch.notice import Launcher, Notice, choose_status
from stepmark.protocol.control import JobStatus

LAUNCHER = Launcher("host1:7450", 7, Path("/data/job"))
LEADER = JobStatus(state="running", generation=2, is_leader=True, has_quorum=True)
FINISHED = replace(LEADER, state="finished")
RELEASED = replace(FINISHED, released_launchers=(("host1:7450", 7),))


def run_notice(get_status, is_served, idle_seconds=0.0):
    """Return the second of the exit, and the result. The failure timeout is 5 s."""
    notice = Notice(0, LAUNCHER, 5.0, idle_seconds)
    for now in range(1000):
        if is_served:
            result = notice.check_served_job(now, get_status(now), FINISHED)
        else:
            result = notice.check_running_job(now, get_status(now))
        if result:
            return now, result
    raise AssertionError("the command has not exited")


@pytest.mark.parametrize("is_served", [False, True])
def test_command_stays_until_no_data_has_moved_for_its_timeout(is_served):
    status = replace(FINISHED if is_served else LEADER, drain_error="the agent failed")
    exit_time, result = run_notice(lambda now: replace(status, is_evacuating=now <= 100), is_served)
    assert (exit_time, result.state) == (116, "stopped")
    assert "could not be moved: the agent failed; keep /data/job" in result.message


@pytest.mark.parametrize(
    "status",
    [None, JobStatus(state="waiting"), replace(FINISHED, has_quorum=False)],
    ids=["no reply", "standby", "no quorum"],
)
def test_serving_command_outlasts_a_failover(status):
    assert run_notice(lambda now: status if now < 12 else RELEASED, True) == (12, FINISHED)


@pytest.mark.parametrize(("idle_seconds", "expected_time"), [(0, 16), (60, 0)])
def test_serving_command_without_a_quorum_names_its_directory(idle_seconds, expected_time):
    exit_time, result = run_notice(lambda _: None, True, idle_seconds)
    assert (exit_time, result.state) == (expected_time, "finished")
    assert "the job has no quorum; keep /data/job" in result.message


@pytest.mark.parametrize(
    ("field", "state", "text"),
    [
        ("needed_machines", "finished", "still needs its vote: keep /data/job"),
        ("needed_data_machines", "stopped", "could not be moved; keep /data/job"),
    ],
)
def test_released_serving_command_says_what_the_job_needs(field, state, text):
    _, result = run_notice(lambda _: replace(RELEASED, **{field: (LAUNCHER.machine,)}), True)
    assert result.state == state and text in result.message


def test_notice_after_the_end_of_the_job_names_the_directory():
    assert "the job had ended; keep /data/job" in LAUNCHER.add_needs(FINISHED).message
    assert LAUNCHER.add_needs(RELEASED) == RELEASED


def test_relayed_status_replaces_only_a_standby_reply_or_an_older_status():
    newer = replace(FINISHED, record_sequence=1)
    assert choose_status(JobStatus(state="starting"), LEADER) is LEADER
    assert choose_status(None, LEADER) is LEADER
    assert choose_status(newer, LEADER) is choose_status(LEADER, newer) is newer
