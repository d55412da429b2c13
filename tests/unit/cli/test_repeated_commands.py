from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stepmark.cli import operate
from stepmark.errors import StepmarkError
from stepmark.protocol.control import Command, JobStatus, NodeStatus
from stepmark.quorum.record import Checkpoint, Drain, Version
from stepmark.reader.job import Job
from stepmark.reader.view import CommittedView
from stepmark.transport.handshake import Credentials
from tests.records import build_record

SILENCE = StepmarkError("no coordinator answers")


def request_stop(*replies):
    remaining = iter(replies)

    def get_status(_commands):
        if isinstance(reply := next(remaining), Exception):
            raise reply
        return JobStatus(state=reply)

    job = SimpleNamespace(get_status=get_status, get_failover_seconds=lambda seconds: seconds)
    return operate._repeat_until(job, Command("stop"), 60, lambda s: s.state == "stopped")


def test_command_outlasts_a_failover():
    assert request_stop("running", SILENCE, SILENCE, "stopped").state == "stopped"


def test_long_silence_says_that_the_command_was_delivered(monkeypatch):
    monkeypatch.setattr(operate, "FAILOVER_SECONDS", 0.0)
    with pytest.raises(StepmarkError, match="stop was delivered"):
        request_stop("running", SILENCE)


def test_unreachable_job_is_reported_at_once():
    with pytest.raises(StepmarkError, match=r"^no coordinator answers"):
        request_stop(SILENCE)


def create_status(pids, **fields):
    nodes = [
        NodeStatus("storage", "storage", "a", pid, "", ("a", 1), launch_id=pid) for pid in pids
    ]
    nodes += [
        NodeStatus(role, role, "b", 1, "", ("b", 1), failure_domain=str(index))
        for index, role in enumerate(("agent", "coordinator", "storage", "storage", "storage"))
    ]
    status = JobStatus(state="running", workers=1, is_leader=True, has_quorum=True)
    return replace(status, nodes=tuple(nodes), **fields)


@pytest.mark.parametrize("pids", [[], [7]], ids=["exited", "keeps serving"])
def test_drain_is_repeated_until_the_record_has_its_completion(pids):
    replies = [
        create_status([7], drains=(Drain("a", 6, False, True),)),  # Of an earlier launcher.
        create_status([7], drains=(Drain("b", 7, False, True),)),
        # It may have kept its vote.
        create_status([7], drains=(Drain("a", 7, True, True),), drained=("a",)),
        create_status([], drains=(Drain("a", 7, False, False),)),  # It may have failed.
        create_status(pids, drains=(Drain("a", 7, False, True),), drained=("a",) * len(pids)),
    ]
    operate.drain_machine.__wrapped__(create_job(replies), "a")
    assert not replies


@pytest.mark.parametrize(
    "statuses",
    [
        [create_status([7, 8])],
        [create_status([7]), create_status([], draining=("a",))],
        [create_status([7], drained=("a",), has_quorum=False)],
        [create_status([7]), create_status([8]), create_status([])],
    ],
    ids=["both launchers listed", "successor not listed", "deposed leader", "successor silent"],
)
def test_drain_ignores_the_completion_for_an_earlier_launcher(statuses):
    replies = [replace(status, drains=(Drain("a", 7, False, True),)) for status in statuses]
    replies.append(create_status([8], drains=(Drain("a", 8, False, True),), drained=("a",)))
    job = create_job(replies)
    job.get_leader_status = lambda: replies.pop(0)
    operate.drain_machine.__wrapped__(job, "a")
    assert not replies


def test_drain_fails_once_a_concurrent_drain_has_taken_the_only_spare():
    initial = create_status([7])
    other = NodeStatus("storage", "storage", "c", 1, "", ("c", 1), failure_domain="c")
    initial = replace(initial, nodes=(*initial.nodes[:-1], other))
    unrecorded = replace(initial, draining=("c",))
    replies = [unrecorded, replace(unrecorded, drains=(Drain("c", 0, False),))]
    job = create_job(replies)
    job.get_leader_status = lambda: initial
    with pytest.raises(StepmarkError, match="drain of c came first: without a, 2 storage nodes"):
        operate.drain_machine.__wrapped__(job, "a")
    assert not replies


def create_job(replies, **methods):
    return SimpleNamespace(
        local_dir=None,
        get_leader_status=lambda: create_status([7]),
        get_status=lambda _: replies.pop(0),
        is_own_outcome=lambda _: False,
        **methods,
    )


@pytest.mark.parametrize("state", ["failed", "interrupted", "stopped", "finished"])
def test_drain_fails_if_the_job_ends_first(state):
    job = create_job([create_status([7], draining=("a",)), JobStatus(state=state)])
    with pytest.raises(StepmarkError, match=f"before drain took effect: {state}"):
        operate.drain_machine.__wrapped__(job, "a")


def test_checkpoint_takes_its_step_from_a_leader_with_a_quorum(capsys):
    deposed = JobStatus(state="running", step=50, committed_step=40, is_leader=True)
    current = replace(deposed, step=359, committed_step=207, has_quorum=True)
    replies = [deposed, current, current, replace(current, committed_step=360)]
    job = create_job(replies)
    job.get_leader_status = lambda: deposed
    operate.save_checkpoint.__wrapped__(job)
    assert capsys.readouterr().out == "committed step 360\n"


def create_edited_job(apply_edit):
    """Step 10 is pinned. apply_edit returns the record that follows a command."""
    checkpoints = tuple(Checkpoint(step, 1, step, 0.0, (), pinned=step == 10) for step in (10, 20))
    records = [build_record(1, Version(1, 1), 1, (), checkpoints=checkpoints, edit_ids=(7,))]

    def get_status(commands):
        records.append(apply_edit(records[-1], *commands))
        return JobStatus(state="running")

    def get_view(refresh=False):
        return CommittedView(records[-1], None)

    return SimpleNamespace(local_dir=None, get_status=get_status, get_view=get_view)


def test_pin_fails_if_only_an_earlier_record_shows_its_effect():
    job = create_edited_job(lambda record, _: record)
    with pytest.raises(StepmarkError, match="pin is pending"):
        operate.pin_checkpoint.__wrapped__(job, 10, timeout=0.01)


def test_unpin_succeeds_if_the_next_commit_deletes_the_checkpoint(capsys):
    def apply_edit(record, command):
        assert command.previous_edit_id == 7
        return record.replace_index(
            checkpoints=record.checkpoints[1:], edit_ids=(7, command.edit_id)
        )

    operate.pin_checkpoint.__wrapped__(create_edited_job(apply_edit), 10, remove=True)
    assert capsys.readouterr().out == "unpinned the checkpoint of step 10\n"


def test_stop_ends_at_its_timeout_while_the_launcher_holds_the_directory(tmp_path):
    polls = iter(range(100))
    job = SimpleNamespace(
        local_dir=tmp_path,
        get_status=lambda _: JobStatus(state="stopped"),
        is_own_outcome=lambda _: False,
        is_running=lambda: next(polls) < 30,
    )
    with pytest.raises(StepmarkError, match="its run command still holds"):
        operate.stop_job.__wrapped__(job, timeout=0.2)


@pytest.mark.parametrize("state", ["running", "waiting"])
def test_stop_succeeds_only_if_it_commits_all_but_the_reference_step(state):
    def stop_at(step):
        replies = [
            JobStatus(state=state, step=9),
            JobStatus(state="stopped", committed_step=step),
        ]
        operate.stop_job.__wrapped__(create_job(replies))

    stop_at(8)
    with pytest.raises(StepmarkError, match="before stop took effect"):
        stop_at(7)


def test_stop_during_a_recovery_fails_if_its_outcome_has_discarded_steps():
    stopped = JobStatus(state="stopped", step=9, committed_step=7)
    operate.stop_job.__wrapped__(create_job([stopped]))  # The outcome of an earlier stop.
    with pytest.raises(StepmarkError, match="before stop took effect"):
        operate.stop_job.__wrapped__(create_job([JobStatus(state="recovering"), stopped]))


def test_stop_fails_if_a_recovery_that_waits_for_a_machine_has_discarded_steps():
    waiting = JobStatus(state="waiting", step=7, committed_step=7)
    stopped = replace(waiting, state="stopped", step=9)
    with pytest.raises(StepmarkError, match="before stop took effect"):
        operate.stop_job.__wrapped__(create_job([waiting, stopped]))


def create_remote_job(get_reply):
    """Its client opens no connection."""
    job = Job([("a", 1)], Credentials("token"), None)
    job._client.get_status = lambda **_: get_reply()
    return job


@pytest.mark.parametrize("command", [operate.stop_job, operate.save_checkpoint])
@pytest.mark.parametrize("state", ["stopped", "finished", "failed"])
@pytest.mark.parametrize("is_leader", [False, True])
def test_earlier_outcome_without_a_quorum_leaves_the_command_pending(command, state, is_leader):
    stale = JobStatus(state=state, is_leader=is_leader, generation=1)
    job = create_remote_job(lambda: stale)
    with pytest.raises(StepmarkError, match=r"is pending .* no quorum confirms"):
        command.__wrapped__(job, timeout=0.01)


@pytest.mark.parametrize("is_resumed", [False, True])
def test_stop_is_repeated_until_the_partition_ends(is_resumed):
    replies = [JobStatus(state="stopped", committed_step=17)] * 2
    replies += [JobStatus(state="running", step=200, has_quorum=True)] * is_resumed
    replies += [JobStatus(state="stopped", committed_step=200, has_quorum=not is_resumed)]
    operate.stop_job.__wrapped__(create_remote_job(lambda: replies.pop(0)))
    assert not replies


@pytest.mark.parametrize("outcome", ["stopped", "failed"])
@pytest.mark.parametrize(
    "first_reply",
    [
        JobStatus(state="starting"),
        JobStatus(state="waiting", generation=1, is_leader=True),
        JobStatus(state="running", generation=2, is_leader=True, has_quorum=True),
    ],
    ids=["standby", "deposed leader", "current leader"],
)
def test_stop_accepts_only_an_outcome_as_new_as_a_quorum(first_reply, outcome):
    running = JobStatus(state="running", generation=2, is_leader=True, has_quorum=True)
    stopped = replace(running, state="stopped", record_sequence=1, has_quorum=False)
    replies = [first_reply, JobStatus(state=outcome, generation=1), running, stopped]
    operate.stop_job.__wrapped__(create_remote_job(lambda: replies.pop(0)))
    assert not replies


def test_stop_reports_at_once_that_no_leader_can_be_elected():
    replies = [JobStatus(state="failed", message="storage nodes lost their data")]
    with pytest.raises(StepmarkError, match=r"before stop took effect: failed.*lost their data"):
        operate.stop_job.__wrapped__(create_remote_job(replies.pop))


@pytest.mark.parametrize("state", ["stopped", "finished", "failed"])
def test_query_gets_the_last_known_outcome_without_a_quorum(state):
    reply = JobStatus(state=state, generation=1)
    assert create_remote_job(lambda: reply).get_status() == reply


def test_stop_accepts_an_outcome_that_was_proposed_after_its_own_request():
    stopped = JobStatus(state="stopped", generation=2, is_leader=True)
    client_ids = []

    def get_status(commands):
        client_ids.append(commands[0].client_id)
        assert len(client_ids) <= 2
        confirmed_id = client_ids[0] + (len(client_ids) == 1)  # First, that of another client.
        return replace(stopped, confirmed_client_ids=(confirmed_id,))

    job = Job([("a", 1)], Credentials("token"), None)
    job._client.get_status = get_status
    operate.stop_job.__wrapped__(job)
    assert len(client_ids) == 2


def test_stop_fails_if_its_first_reply_has_its_own_outcome_with_discarded_steps():
    stopped = JobStatus(state="stopped", step=9, committed_step=7, has_quorum=True)
    job = create_remote_job(lambda: replace(stopped, confirmed_client_ids=(job._client_id,)))
    with pytest.raises(StepmarkError, match="before stop took effect"):
        operate.stop_job.__wrapped__(job)
