"""Runs the nodes of this machine until the job has ended."""

import signal
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from functools import partial
from typing import Protocol

from msgspec.structs import replace

from stepmark.errors import UsageError
from stepmark.launch.coordinator_host import CoordinatorHost
from stepmark.launch.extra_agents import ExtraAgents
from stepmark.launch.log_forwarding import LogForwarder
from stepmark.launch.notice import Launcher, Notice, choose_status
from stepmark.launch.pause_monitor import PauseMonitor
from stepmark.launch.plan import MAX_READER_WAIT_SECONDS, LaunchPlan
from stepmark.launch.relay_client import RelayClient
from stepmark.launch.serving import (
    get_command_result,
    has_missed_job,
    is_appointed_standby,
    is_new_launch,
    list_repair_agents,
    remove_coordinator_target,
    start_repair_agent,
)
from stepmark.launch.supervisor import EXIT_TIMEOUT_SECONDS, Supervisor
from stepmark.launch.wakeup import Wakeup
from stepmark.launch.watchdog import watch_launcher
from stepmark.protocol.control import ELECTION_MESSAGE, FINAL_STATES, Command, JobStatus
from stepmark.reader.client import TIMEOUT_SECONDS, ControlClient
from stepmark.reader.run_directory import write_job_id
from stepmark.transport.sockets import Address

POLL_SECONDS = 0.05
RUNNING_POLL_SECONDS = 1.0
"""While the job runs. A new status, SIGTERM or a node's exit ends that wait at once."""
RELAY_POLL_SECONDS = 0.2
TOTAL_POLLS_PER_SECOND = 200
"""Of all launchers, as long as each polls twice in a failure timeout."""
MINIMUM_FAILURE_ANNOUNCEMENT_SECONDS = 3.0
ROLLBACK_ANNOUNCEMENT_SECONDS = 2.0
"""How long the nodes outlast a rollback, so that a quorum reports it to the other launchers."""
RELEASE_ANNOUNCEMENT_SECONDS = 2.0
"""How long a serving coordinator outlasts the release of several launchers, which it reports."""
LAST_POLL_TIMEOUT_SECONDS = 1.0
LINGER_SECONDS = 30.0
"""How long a coordinator waits for the other machines to learn that the job has ended."""
SERVING_TIMEOUT_SECONDS = 10.0
"""If a quorum outlasts the job by this long, other machines serve it."""
READER_GRACE_SECONDS = 3.0
"""A restarted coordinator reports no reader until one renews its lease."""


class Observer(Protocol):
    def show_status(self, status: JobStatus) -> None: ...

    def show_log_line(self, line: bytes) -> None:
        """Called in a background thread."""


class SilentObserver:
    def show_status(self, status: JobStatus) -> None:
        pass

    def show_log_line(self, line: bytes) -> None:
        pass


class _StatusPoller:
    """Polls in a thread, so that a silent coordinator does not delay the restart of a node."""

    def __init__(self, plan: LaunchPlan, notify: Callable[[], None] = lambda: None) -> None:
        """The thread calls notify after status has changed."""
        self._notify = notify
        self._heartbeat_seconds = plan.job.heartbeat_seconds
        self.status: JobStatus | None = None
        self.quorum_time = time.monotonic()
        """When a leader with a quorum last gave a status."""
        self.are_coordinators_gone = False
        """In the last poll, no coordinator had a quorum or a final state, and none was silent."""
        self.commands: Sequence[Command] = ()
        self.include_nodes = False
        self.client = ControlClient(
            plan.coordinators,
            plan.credentials,
            job_id=plan.job_id,
            failure_timeout=plan.job.failure_timeout,
            may_wait=self._may_wait_for_leader,
        )
        self.host = CoordinatorHost(plan) if plan.machine else None
        self._credentials = plan.credentials
        self._interval, job = POLL_SECONDS, plan.job
        if plan.machine:
            minimum_seconds = min(job.workers / TOTAL_POLLS_PER_SECOND, job.failure_timeout / 2)
            self._interval = max(POLL_SECONDS, 2 * job.heartbeat_seconds, minimum_seconds)
        self._relay = RelayClient(plan.relay) if plan.machine and plan.relay else None
        self._is_closed = False
        self._poll_request = threading.Event()
        threading.Thread(target=self._poll_status, daemon=True).start()

    def close(self) -> None:
        self._is_closed = True
        self._poll_request.set()
        if self.host:
            self.host.close()

    def follow_coordinators(self, supervisor: Supervisor, has_ended: bool = False) -> None:
        """Start or stop this machine's coordinator, and poll those that a search has found."""
        if self.host:
            self.host.update_process(supervisor, self.status, has_ended)
            self.client.add_addresses(self.host.list_addresses())

    def repeat_command(self, command: Command) -> None:
        """Send command with each poll. The first one starts at once."""
        if not self.commands:
            self.commands = [command]
            self._poll_request.set()

    def fetch_status(self) -> JobStatus | None:
        """Poll now, with a separate client, because the thread may be using self.client."""
        addresses, job_id = list(self.client.get_addresses()), self.client.job_id
        client = ControlClient(
            addresses,
            self._credentials,
            LAST_POLL_TIMEOUT_SECONDS,
            job_id=job_id,
            may_wait=lambda: False,
        )
        with closing(client):
            return client.get_status(include_nodes=False)

    def _poll_status(self) -> None:
        """The coordinators are asked only while the relay has had no status for one interval.

        That holds after SIGTERM too, which all machines may get at once.
        """
        client, reply_time = self.client, time.monotonic()
        while True:
            # The leader sends a running job's status at most once in a heartbeat.
            is_steady = _is_running(self.status) and not self.commands
            seconds = max(RELAY_POLL_SECONDS, self._heartbeat_seconds if is_steady else 0.0)
            self._poll_request.wait(min(self._interval, seconds))
            is_requested = self._poll_request.is_set()
            self._poll_request.clear()
            if self._is_closed:
                break
            was_silent = client.has_silent_coordinator()  # Its late reply may pass unnoticed.
            if (status := self._fetch_relayed_status()) and not self.include_nodes:
                client.accept_status(status)
            elif not is_requested and time.monotonic() - reply_time < self._interval:
                continue
            elif self.include_nodes:
                status = client.get_status(True, self.commands)
            else:
                commands = self.commands
                status = client.get_status(False, commands) if commands else client.poll_status()
                status = choose_status(status, self._fetch_relayed_status())
            reply_time = time.monotonic()
            is_present = bool(status and (status.has_quorum or status.state in FINAL_STATES))
            is_silent = was_silent or client.has_silent_coordinator()
            self.are_coordinators_gone = not (is_present or is_silent)
            previous, self.status = self.status, status
            if status and status.has_quorum:
                self.quorum_time = reply_time
            if status is not previous:
                self._notify()
        client.close()
        if self._relay:
            self._relay.close()

    def _may_wait_for_leader(self) -> bool:
        """Not if the poll lacks a new command, or if the relay has the leader's status."""
        if self._poll_request.is_set():
            return False
        return self._fetch_relayed_status() is None or self.include_nodes

    def _fetch_relayed_status(self) -> JobStatus | None:
        """It also hands the relay the notice, which then reaches a new leader with the reports."""
        client = self.client
        notice = next(map(client.address_command, self.commands), None) if client.job_id else None
        return self._relay.fetch_status(client.job_id, notice) if self._relay else None


def _is_running(status: JobStatus | None) -> bool:
    return bool(status and status.state == "running" and status.has_quorum)


def retain_progress(previous: JobStatus | None, status: JobStatus) -> JobStatus:
    """The answer may come from a standby, which does not know the progress."""
    if (
        previous is None
        or status.job_id not in (0, previous.job_id)
        or status.generation >= previous.generation
    ):
        return status
    # A deposed leader's outcome is an earlier launch's. A standby's names its launchers.
    is_deposed = status.is_leader and not status.has_quorum
    has_outcome = status.state in FINAL_STATES and not is_deposed
    state, message = status.state, status.message
    if message == ELECTION_MESSAGE:
        state = "recovering"
    elif state != "waiting" and not has_outcome:  # The leader may only be slow.
        state = "running" if previous.state == "running" and not is_deposed else "recovering"
        message = "the leader has not answered"
    return replace(
        previous,
        state=state,
        message=message,
        loss=status.loss,
        is_leader=False,
        has_quorum=False,
        superseded_launch_ids=status.superseded_launch_ids,
        finished_launch_ids=status.finished_launch_ids,
        is_refusal=status.is_refusal,
        archive=status.archive or previous.archive,
    )


def run_launch(
    plan: LaunchPlan,
    observer: Observer,
    keep_serving: bool = False,
    serve: Callable[[], None] | None = None,
    is_terminating: threading.Event | None = None,
) -> JobStatus:
    """Return the final status. SIGTERM stops a local job, and drains one machine of many.

    After the job, storage nodes and coordinators run on while serve is called, and with
    keep_serving until SIGTERM, which also sets is_terminating.
    """
    is_terminating = is_terminating or threading.Event()

    def handle_sigterm() -> None:
        is_terminating.set()
        wakeup.notify()

    with (
        watch_launcher(plan.launch_id),
        closing(Wakeup()) as wakeup,
        _handle_sigterm(handle_sigterm),
        LogForwarder(observer.show_log_line, is_terminating) as logs,
        closing(_StatusPoller(plan, wakeup.notify)) as poller,
    ):
        supervisor = Supervisor(plan.nodes + list_repair_agents(plan), logs.descriptor, plan.lease)
        if plan.machine:  # A local launcher gets a new status in each POLL_SECONDS in any case.
            supervisor.watch_wakeup(wakeup)
        launcher, exit_timeout = _identify_launcher(plan), 0.0
        try:
            with supervisor.call_in_polls(partial(poller.follow_coordinators, supervisor)):
                status = _wait_for_end(
                    plan, supervisor, poller, observer, is_terminating, keep_serving
                )
            has_sent_notice, poller.commands = bool(poller.commands), ()
            logs.remove_limit()
            if plan.job.target:
                supervisor.stop_nodes(["agent"])
            if is_new_launch(plan, status):  # SIGTERM has ended its wait, so it has no outcome.
                exit_timeout = EXIT_TIMEOUT_SECONDS
                return status
            if has_missed_job(plan, status):
                remove_coordinator_target(plan, supervisor)
            if serve:
                serve()
            has_left = launcher.has_left(status)
            if keep_serving and is_terminating.is_set() and status.superseded_launch_ids:
                # A machine that missed the outcome would stop the next launch with its drain.
                supervisor.stop_nodes(["storage"])
                if not is_appointed_standby(plan, status):  # Those of --join and the leader wait.
                    _wait_for_other_machines(plan, supervisor, poller, status, {"agent"})
            elif keep_serving:
                start_repair_agent(plan, supervisor)
                may_get_notice = plan.machine and not (has_left or has_sent_notice)
                follow = partial(poller.follow_coordinators, supervisor, has_ended=True)
                with supervisor.call_in_polls(follow):
                    status = _serve_job(supervisor, poller, observer, status, is_terminating)
                    if may_get_notice:
                        status = _wait_for_evacuation(plan, supervisor, poller, observer, status)
            if plan.machine and not has_left and not keep_serving:
                if status.state == "failed" and not status.is_leader:
                    # No record holds this failure: it shows only while all storage nodes run.
                    time.sleep(max(MINIMUM_FAILURE_ANNOUNCEMENT_SECONDS, plan.job.failure_timeout))
                _wait_for_readers(supervisor, poller, is_terminating)
                supervisor.stop_nodes(["storage"])
                _wait_for_other_machines(plan, supervisor, poller, status, {"agent", "storage"})
                supervisor.stop_nodes(["agent", "coordinator"])
                _wait_for_coordinators(poller, status, plan.job.failure_timeout)
                if is_terminating.is_set() and not has_sent_notice and _stores_data(plan):
                    status = launcher.add_needs(status)
            exit_timeout = EXIT_TIMEOUT_SECONDS
        finally:
            supervisor.stop_nodes(["agent", "coordinator", "storage", "relay"], exit_timeout)
    return status


def _wait_for_end(
    plan: LaunchPlan,
    supervisor: Supervisor,
    poller: _StatusPoller,
    observer: Observer,
    is_terminating: threading.Event,
    keep_serving: bool = False,
) -> JobStatus:
    is_created = has_joined = False
    unwritten_job_id = 0
    shown: JobStatus | None = None
    reply_time = time.monotonic()
    launcher = _identify_launcher(plan)
    notice: Notice | None = None
    extra_agents = ExtraAgents(plan, supervisor)
    own_addresses = _list_own_addresses(plan)
    pause_monitor = PauseMonitor(_read_boot_time(), plan.job.failure_timeout)
    status: JobStatus | None = None
    while True:
        timeout_seconds = POLL_SECONDS
        if plan.machine and _is_running(status) and not is_terminating.is_set():
            timeout_seconds = min(RUNNING_POLL_SECONDS, plan.job.retry_seconds)
        supervisor.poll_nodes(timeout_seconds, is_terminating.is_set())
        pause_monitor.check_quorum(
            _read_boot_time(),
            has_quorum=bool((latest := poller.status) and latest.has_quorum),
            are_coordinators_refusing=poller.client.are_coordinators_refusing(own_addresses),
        )
        status = poller.status and retain_progress(shown, poller.status)
        shown = status or shown
        if is_terminating.is_set():
            poller.repeat_command(launcher.create_stop_command())
            notice = notice or Notice(time.monotonic(), launcher, plan.job.failure_timeout)
            if result := notice.check_running_job(time.monotonic(), status):
                return result
        end_time = poller.client.other_job_end_time
        if plan.job_id and end_time and time.monotonic() - end_time > 3 * plan.job.failure_timeout:
            raise UsageError(
                f"{plan.run_dir} belongs to the job {plan.job_id:x}, which has no quorum, and "
                "another job with the same --join has ended. To join that one, empty the directory."
            )
        if status is None:
            error = None if is_created else poller.client.authentication_error
            if error and poller.client.are_credentials_rejected():
                raise UsageError(error)
            if time.monotonic() - reply_time > plan.job.failure_timeout:
                message = poller.client.job_error or error or "no coordinator answers"
                message += poller.client.describe_local_errors()
                silent = JobStatus(state="waiting", message=message)
                observer.show_status(retain_progress(shown, silent))
            continue
        reply_time = time.monotonic()
        # A leader without a quorum may be that of an abandoned job.
        is_settled = not plan.machine or status.has_quorum or status.state in FINAL_STATES
        if status.generation and status.job_id and is_settled and not is_created:
            supervisor.bind_nodes(status.job_id if plan.machine else 0)
            poller.client.job_id = status.job_id
            is_created, unwritten_job_id = True, status.job_id
        if unwritten_job_id:
            with suppress(OSError):  # The machine can run a rank with a full disk.
                write_job_id(plan.run_dir, unwritten_job_id)
                unwritten_job_id = 0
        if launcher.has_left(status):
            return replace(status, state="stopped", message=launcher.describe_departure(status))
        if is_new_launch(plan, status):
            if is_terminating.is_set() and not has_joined:
                return replace(status, state="stopped", message="this command has run no step")
            message = (
                "waiting for a coordinator of the ended launch to exit; "
                "end any `node` command that still serves the job"
            )
            status = replace(status, state="waiting", message=message)
        if status.state in FINAL_STATES:
            final = get_command_result(plan, status, has_joined)
            if keep_serving and not (launcher.is_released(final) or final.superseded_launch_ids):
                poller.commands = ()  # The caller repeats a notice, as one to a serving machine.
                return final
            return launcher.add_needs(final) if notice and _stores_data(plan) else final
        extra_agents.apply_status(status)
        has_joined |= status.is_leader and not is_new_launch(plan, status)
        if (error := poller.client.authentication_error) and not is_created:
            # This machine's own coordinator answers, but only knows that nodes are missing.
            status = replace(status, message=f"{status.message}; {error}")
        observer.show_status(notice.add_wait_message(status) if notice else status)


def _identify_launcher(plan: LaunchPlan) -> Launcher:
    return Launcher(plan.machine, plan.launch_id, plan.run_dir)


def _stores_data(plan: LaunchPlan) -> bool:
    return bool(plan.machine) and any(node.role == "storage" for node in plan.nodes)


def _list_own_addresses(plan: LaunchPlan) -> list[Address]:
    """Return those at which this machine answers, also under its name in --join."""
    entries = [n.coordinators[n.join_index] for n in plan.nodes if n.join_index is not None]
    return entries + [node.coordinator_address for node in plan.nodes if node.coordinator_address]


def _serve_job(
    supervisor: Supervisor,
    poller: _StatusPoller,
    observer: Observer,
    status: JobStatus,
    is_terminating: threading.Event,
) -> JobStatus:
    """Return status after SIGTERM, with the rollbacks that were committed meanwhile."""
    observer.show_status(status)
    is_last_poll, earliest_exit = False, 0.0
    while not is_last_poll or time.monotonic() < earliest_exit:
        supervisor.poll_nodes(POLL_SECONDS, is_terminating.is_set())
        is_last_poll = is_terminating.is_set()
        latest = poller.fetch_status() if is_last_poll else poller.status
        if latest and (rolled_back := _apply_rollback(status, latest)):
            observer.show_status(status := rolled_back)
            earliest_exit = time.monotonic() + ROLLBACK_ANNOUNCEMENT_SECONDS
    return status


def _wait_for_evacuation(
    plan: LaunchPlan,
    supervisor: Supervisor,
    poller: _StatusPoller,
    observer: Observer,
    final: JobStatus,
) -> JobStatus:
    """Serve on after SIGTERM, until the leader has moved this machine's data, or cannot."""
    # The request ends with the launch of its generation, so it never stops a later launch.
    generation = max(final.generation, (poller.status or final).generation)
    launcher, now = _identify_launcher(plan), time.monotonic()
    poller.repeat_command(replace(launcher.create_stop_command(), generation=generation))
    notice = Notice(now, launcher, plan.job.failure_timeout, now - poller.quorum_time)
    while not (result := notice.check_served_job(time.monotonic(), status := poller.status, final)):
        observer.show_status(notice.add_wait_message(final))
        supervisor.poll_nodes(POLL_SECONDS, is_terminating=True)
    has_coordinator = any(node.role == "coordinator" for node in plan.nodes)
    if has_coordinator and status and len(status.released_launchers) > 1:
        time.sleep(RELEASE_ANNOUNCEMENT_SECONDS)
    return result


def _apply_rollback(status: JobStatus, latest: JobStatus) -> JobStatus | None:
    """Return None unless latest shows a rollback. A failed launch keeps its exit code and error."""
    if not latest.has_quorum or latest.state != "stopped":
        return None
    if status.state != "finished" and latest.committed_step >= status.committed_step:
        return None
    if status.state == "failed":
        return replace(status, committed_step=latest.committed_step)
    return latest


def _read_boot_time() -> float:
    """Unlike time.monotonic, it advances while the system is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def _wait_for_readers(
    supervisor: Supervisor, poller: _StatusPoller, is_terminating: threading.Event
) -> None:
    """Let the commands finish that began to read before the job ended."""
    exit_time = time.monotonic()
    deadline = exit_time + MAX_READER_WAIT_SECONDS
    while not is_terminating.is_set():
        if (status := poller.status) and status.has_readers:
            exit_time = min(time.monotonic() + READER_GRACE_SECONDS, deadline)
        if time.monotonic() >= exit_time:
            return
        supervisor.poll_nodes(POLL_SECONDS)


def _wait_for_other_machines(
    plan: LaunchPlan,
    supervisor: Supervisor,
    poller: _StatusPoller,
    final: JobStatus,
    roles: set[str],
) -> None:
    """A machine ends its nodes with these roles once it has seen the final state.

    The machines of a new launch do not count: they wait for this coordinator's exit.
    """
    poller.include_nodes = any(node.role == "coordinator" for node in plan.nodes)
    deadline = time.monotonic() + LINGER_SECONDS
    # `stepmark stop` must see the result, and one of its polls may be waiting for a silent leader.
    earliest_exit = time.monotonic() + (TIMEOUT_SECONDS + 1 if final.state == "stopped" else 0)
    while poller.include_nodes and time.monotonic() < deadline:
        nodes, ended_ids = poller.status.nodes if poller.status else (), final.superseded_launch_ids
        remaining = {node.role for node in nodes if not ended_ids or node.launch_id in ended_ids}
        if nodes and roles.isdisjoint(remaining) and time.monotonic() >= earliest_exit:
            return
        supervisor.poll_nodes(POLL_SECONDS, is_terminating=True)


def _wait_for_coordinators(poller: _StatusPoller, final: JobStatus, failure_timeout: float) -> None:
    """They would report this launch's outcome to the machine's next command, and admit its disk.

    A late status, a standby's reply and a missed poll do not show that the leader has exited.
    """
    poller.include_nodes = False
    if poller.host:
        poller.host.close_port()
    start_time = outcome_time = time.monotonic()
    while not poller.are_coordinators_gone:
        status, now = poller.status, time.monotonic()
        if status and status.state in FINAL_STATES:
            outcome_time = now
        elif status and status.has_quorum and status.generation > final.generation:
            return  # The next launch has begun.
        is_served = bool(status and status.has_quorum)
        timeout = SERVING_TIMEOUT_SECONDS if is_served else LINGER_SECONDS + EXIT_TIMEOUT_SECONDS
        if now - outcome_time > failure_timeout or now - start_time > timeout:
            return
        time.sleep(POLL_SECONDS)


@contextmanager
def _handle_sigterm(handle: Callable[[], None]) -> Iterator[None]:
    previous = signal.signal(signal.SIGTERM, lambda *_: handle())
    try:
        yield
    finally:
        signal.signal(signal.SIGTERM, previous)
