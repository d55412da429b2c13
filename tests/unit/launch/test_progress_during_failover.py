from stepmark.cli.display import format_status_line
from stepmark.launch.launcher import retain_progress
from stepmark.protocol.control import JobStatus

RUNNING = JobStatus(state="running", generation=2, step=45, committed_step=40, is_leader=True)


def test_standby_does_not_reset_the_progress_line():
    standby = JobStatus(state="starting", message="standing by")
    assert format_status_line(retain_progress(None, standby)) == "starting: standing by"
    assert format_status_line(retain_progress(RUNNING, standby)) == (
        "running: step 45, committed 40, generation 2; the leader has not answered"
    )


def test_only_a_candidate_shows_an_election():
    candidate = JobStatus(state="starting", message="electing a leader")
    assert format_status_line(retain_progress(RUNNING, candidate)) == (
        "recovering: step 45, committed 40, generation 2; electing a leader"
    )


def test_failure_without_a_leader_is_kept():
    status = retain_progress(RUNNING, JobStatus(state="failed", message="data is lost"))
    assert (status.state, status.message, status.committed_step) == ("failed", "data is lost", 40)


def test_outcome_from_a_record_of_an_earlier_generation_is_kept():
    final = JobStatus(state="finished", generation=1, superseded_launch_ids=(7,))
    status = retain_progress(RUNNING, final)
    assert (status.state, status.superseded_launch_ids) == ("finished", (7,))
