"""A job as commands see it: through its run directory, or through its coordinators."""

import secrets
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path
from typing import NoReturn, TypeVar

import tenacity
from msgspec.structs import replace

from stepmark.errors import CorruptionError, StepmarkError, UsageError
from stepmark.parts.fragment_source import RemoteFragmentSource
from stepmark.parts.transfer import TransferError
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import FINAL_STATES, Command, JobState, JobStatus, RecordReply
from stepmark.protocol.text import join_names
from stepmark.protocol.timeline_builder import add_failure_history
from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.record import NO_VERSION, ControlRecord, Version
from stepmark.reader.client import (
    GRACE_SECONDS,
    LEADER_WAIT_SECONDS,
    TIMEOUT_SECONDS,
    ControlClient,
)
from stepmark.reader.disk import (
    DiskFragmentSource,
    find_accepted_step,
    find_unproven_step,
    wait_for_committed_record,
)
from stepmark.reader.history import History, get_newest_history
from stepmark.reader.lease import find_remote_holder
from stepmark.reader.manifests import MissingManifestError, RecordResolver, read_from_node
from stepmark.reader.run_directory import (
    CREATED_NAME,
    count_nodes_per_disk,
    is_running_on_this_host,
    list_known_machines,
    read_job_id,
    read_launch_info,
)
from stepmark.reader.view import CommittedView
from stepmark.transport.handshake import Credentials
from stepmark.transport.pool import ConnectionPool
from stepmark.transport.sockets import Address

READ_TIMEOUT_SECONDS = 10.0
FAILOVER_SECONDS = 30.0
"""Once a coordinator has answered, a command waits this long for its next answer."""
SLOW_LEADER_TIMEOUTS = 6
"""While a leader has a quorum, a read waits this many more failure timeouts for its reply."""
MAX_PENDING_RENEWALS = 64
"""For each coordinator. A slow leader's reply may take longer than a lease lasts."""
MAX_LATE_READ_FAILURES = 5
"""After the timeout, this many failures end a read even if the job keeps committing."""
WRITE_BACK_TIMEOUT_SECONDS = 2.0
LAUNCH_TIMEOUT_SECONDS = 2.0
"""The wait for the files of a run command that was started just before this process."""
ResultT = TypeVar("ResultT")


class UnreachableError(StepmarkError):
    """The job's nodes do not answer, which says nothing about its data."""


def merge_status(live: JobStatus | None, stored: JobStatus) -> JobStatus:
    """The files may prove a commit that the answering coordinator has not yet learned of."""
    if live is None:
        return stored
    if not live.is_leader or live.generation < stored.generation:
        if live.is_leader or live.state not in ("waiting", "failed"):
            live = replace(live, state=stored.state)
        nodes = tuple(replace(node, leader=False) for node in live.nodes)
        return replace(stored, state=live.state, message=live.message, nodes=nodes)
    if (live.generation, live.record_sequence) >= (stored.generation, stored.record_sequence):
        return live
    step = stored.committed_step
    return replace(live, committed_step=step, step=max(live.step, step))


def create_stored_status(record: ControlRecord) -> JobStatus:
    """Return the status of a job that is not running."""
    checkpoint, outcome = record.get_newest_checkpoint(), record.outcome
    state: JobState = "finished" if record.finished else "interrupted"
    state = outcome.get_job_state() if outcome else state
    message = outcome.message if outcome else ""
    if outcome and outcome.refusal:
        refusal = f"the last launch was refused: {outcome.refusal}"
        message = "; ".join(filter(None, (message, refusal)))
    status = (
        JobStatus(
            state=state,
            message=message,
            generation=record.version.generation,
            step=record.get_reached_step(),
            committed_step=record.get_committed_step(),
            workers=record.get_worker_count(),
            last_commit_age_seconds=time.time() - checkpoint.unix_time if checkpoint else None,
            record_sequence=record.version.sequence,
        )
        .add_variables(record)
        .add_archive(record, time.time())
    )
    return add_failure_history(status, record.diagnostics.timeline, record.diagnostics.failure_log)


class Job:
    _min_timeout_seconds = float("-inf")
    deadline = float("inf")
    """The time.monotonic() after which no request waits for a slow leader."""

    def __init__(
        self,
        coordinators: Sequence[Address],
        credentials: Credentials,
        local_dir: Path | None,
        job_id: int = 0,
        peers: Sequence[Address] = (),
    ) -> None:
        """local_dir is set if it holds every storage node. The methods are thread-safe.

        peers are further machines of the job, which are asked while no leader answers.
        """
        self.local_dir = local_dir
        self._coordinators = coordinators
        # Without the files, only the leader's reply shows that another reply is stale.
        wait_seconds = LEADER_WAIT_SECONDS if local_dir else TIMEOUT_SECONDS
        create_client = partial(
            ControlClient,
            coordinators,
            credentials,
            peers=peers,
            failure_timeout=JobConfig().failure_timeout,
        )
        self._client = create_client(
            leader_wait_seconds=wait_seconds,
            job_id=job_id,
            may_wait=lambda: time.monotonic() < self.deadline,
        )
        self._renewal_client = create_client(
            leader_wait_seconds=GRACE_SECONDS,
            may_wait=lambda: False,
            max_queries_per_address=MAX_PENDING_RENEWALS,
        )
        self._renewal_lock = threading.Lock()
        self._client_id = 1 + secrets.randbits(62)
        self._leader_status: JobStatus | None = None
        self._quorum_version: Version | None = None
        """The record version of the last reply that had a quorum."""
        self._remote_source = RemoteFragmentSource(credentials, READ_TIMEOUT_SECONDS)
        self._credentials = credentials
        self._resolver = RecordResolver()
        self._view: CommittedView | None = None
        self._view_error: StepmarkError | None = None
        self._lock = threading.RLock()

    @classmethod
    def open_directory(cls, run_dir: Path) -> "Job":
        info = read_launch_info(run_dir, LAUNCH_TIMEOUT_SECONDS)
        if info.is_local and not is_running_on_this_host(run_dir, info):
            return cls((), Credentials(""), run_dir)
        if info.is_local:
            return cls(info.coordinators, info.load_credentials(), run_dir)
        job_id = read_job_id(run_dir)
        if not (job_id or is_running_on_this_host(run_dir, info) or find_remote_holder(run_dir)):
            raise UsageError(f"{run_dir} holds no job: its `node` command never joined one")
        peers = list_known_machines(run_dir, info)
        return cls(info.coordinators, info.load_credentials(), None, job_id, peers)

    def is_running(self) -> bool:
        run_dir = self.local_dir
        return run_dir is None or is_running_on_this_host(run_dir, read_launch_info(run_dir))

    def close(self) -> None:
        self._client.close()
        self._renewal_client.close()
        self._remote_source.close()

    @contextmanager
    def extend_timeouts(self, timeout_seconds: float) -> Iterator[None]:
        """Once the job has answered, wait at least timeout_seconds for its unreachable nodes.

        The exit also shortens the waits of other threads, which would delay the process's exit.
        """
        previous_seconds = self._min_timeout_seconds
        if self._coordinators and self.local_dir is None:
            self._min_timeout_seconds = timeout_seconds
        try:
            yield
        finally:
            self._min_timeout_seconds = previous_seconds

    def send_commands(self, commands: Sequence[Command] = ()) -> JobStatus | None:
        """Return a coordinator's own answer, without the nodes; None if none answers."""
        commands = self._add_client_id(commands)
        with self._lock:
            return self._client.get_status(include_nodes=False, commands=commands)

    def renew_leases(self, commands: Sequence[Command]) -> JobStatus | None:
        """Like send_commands, but wait neither for a silent leader nor for another thread's poll.

        Either wait is as long as the lease of a `read` command.
        """
        commands = self._add_client_id(commands)
        with self._renewal_lock:
            client = self._renewal_client
            client.job_id = self._client.job_id or client.job_id
            client.add_addresses(self._client.get_addresses())
            status = client.get_status(include_nodes=False, commands=commands)
            if status and status.job_id == self._client.job_id:  # Another job may answer first.
                self._client.add_addresses(status.coordinators)
            return status

    def get_status(self, commands: Sequence[Command] = ()) -> JobStatus:
        commands = self._add_client_id(commands)
        with self._lock:
            status = self._client.get_status(commands=commands)
            if self.local_dir is None:
                status = self._confirm_outcome(status or self._raise_unreachable(), bool(commands))
                return self._retain_progress(status)
        if commands and status is None and (holder := find_remote_holder(self.local_dir)):
            raise UsageError(f"the job runs on host {holder.host}; run this command there")
        status = merge_status(status, self._get_stored_status(self.local_dir))
        return replace(status, storage_nodes_per_disk=count_nodes_per_disk(self.local_dir))

    def is_own_outcome(self, status: JobStatus) -> bool:
        """Whether the outcome of status was proposed after a command of this client."""
        return self._client_id in status.confirmed_client_ids

    def wait_for_status(self, timeout_seconds: float = FAILOVER_SECONDS) -> JobStatus:
        """Like get_status, but wait out a pause or a restart of a job that has answered before."""
        silence_seconds = 0.0  # The part of the wait before the coordinators began to refuse.

        def should_stop(state: tenacity.RetryCallState) -> bool:
            nonlocal silence_seconds
            elapsed_seconds = state.seconds_since_start or 0.0
            if not self._has_answered():
                return True
            if self._client.are_coordinators_refusing(excluded=()):
                return elapsed_seconds - silence_seconds >= FAILOVER_SECONDS
            silence_seconds = elapsed_seconds
            failover_seconds = self.get_failover_seconds(timeout_seconds)
            return elapsed_seconds >= max(failover_seconds, self._min_timeout_seconds)

        retry = tenacity.Retrying(
            retry=tenacity.retry_if_exception_type(UnreachableError),
            stop=should_stop,
            wait=tenacity.wait_fixed(0.1),
            reraise=True,
        )
        return retry(self.get_status)

    def get_failover_seconds(self, minimum_seconds: float = FAILOVER_SECONDS) -> float:
        """A standby replaces a silent leader only after the job's failure timeout."""
        return max(minimum_seconds, 2 * self._client.get_failure_timeout())

    def get_leader_status(self) -> JobStatus:
        """Like get_status, but never a status whose progress is unknown."""
        start_time = time.monotonic()
        while not ((status := self.get_status()).is_leader or self.local_dir):
            self._wait_for_leader(status, start_time)
        return status

    def describe_rollback(self) -> str:
        """Return an empty string unless the job has discarded the view's newest checkpoint."""
        return ""

    def check_step(self, step: int | None) -> None:
        """As with --from-archive, a discarded step must be chosen explicitly."""
        if step is None and (rollback := self.describe_rollback()):
            raise UsageError(
                f"{rollback}; choose one of the steps that `stepmark checkpoints --archive` lists "
                "with --step, or with the argument `step` of load_state"
            )

    def get_view(self, refresh: bool = False) -> CommittedView:
        """Threads that wait during a failed refresh share its error, and so its timeout."""
        earlier_error = self._view_error
        with self._lock:
            if self._view_error and self._view_error is not earlier_error:
                raise self._view_error
            if self._view is None or refresh:
                run_dir = self.local_dir
                try:
                    self._view = self._read_local_view(run_dir) if run_dir else self._fetch_view()
                except StepmarkError as error:
                    self._view_error = error
                    raise
            return self._view

    def read(self, read_view: Callable[[CommittedView], ResultT]) -> ResultT:
        """Call read_view, again with a newer record if the job has meanwhile retired an object."""
        start_time = time.monotonic()
        late_failure_count = 0
        while True:
            view = self.get_view()
            try:
                return read_view(view)
            except (CorruptionError, TransferError) as error:
                late_failure_count += self._is_read_overdue(start_time)
                if self._has_newer_record(view):
                    if late_failure_count < MAX_LATE_READ_FAILURES:
                        continue
                    message = f"reading failed {late_failure_count} more times: {error}"
                    raise StepmarkError(f"after {READ_TIMEOUT_SECONDS:g} s, {message}") from error
                if isinstance(error, CorruptionError):
                    raise
                if self._is_read_overdue(start_time):
                    raise StepmarkError(str(error)) from error
                time.sleep(0.5)

    def iterate_output(
        self, rank: int, size: int, offset: int = 0, history: History | None = None
    ) -> Iterator[memoryview]:
        """Yield bytes offset to size of rank's output in history; by default the current view's."""
        history = history or get_newest_history(self.get_view().record)

        def read_segment(view: CommittedView) -> memoryview:
            history.check_record(view.record)
            return view.read_output(rank, offset)

        while offset < size:
            data = self.read(read_segment)
            data = data[: size - offset]
            offset += len(data)
            yield data

    def _add_client_id(self, commands: Sequence[Command]) -> list[Command]:
        return [replace(command, client_id=self._client_id) for command in commands]

    def _has_answered(self) -> bool:
        return bool(self._leader_status or self._view)

    def _is_read_overdue(self, start_time: float) -> bool:
        return time.monotonic() - start_time > max(READ_TIMEOUT_SECONDS, self._min_timeout_seconds)

    def _has_newer_record(self, view: CommittedView) -> bool:
        """Refresh the view, unless another thread has already fetched a newer record.

        Two records of an archive may have one version, if a copy was repeated.
        """
        return any(self.get_view(refresh).record != view.record for refresh in (False, True))

    def _confirm_outcome(self, status: JobStatus, has_commands: bool) -> JobStatus:
        """Replace a final state by `recovering` if it may be the outcome of an earlier launch.

        Machines exit at the job's end, so an outcome needs no quorum of its own if it is at least
        as new as a reply that had one. Before such a reply, only a query gets the last known one.
        An outcome that was proposed after this client's command counts as such a reply.
        """
        version = Version(status.generation, status.record_sequence)
        if status.has_quorum or (self.is_own_outcome(status) and self._quorum_version is None):
            self._quorum_version = version
        if status.state not in FINAL_STATES:
            return status
        # No record holds the failure of a job that cannot elect a leader, so no quorum confirms it.
        # A reader of records waits instead: it would take a later leader's record for the last.
        if status.state == "failed" and not (status.generation or self._view):
            return status
        is_confirmed = self._quorum_version is not None and version >= self._quorum_version
        if is_confirmed or (self._quorum_version is None and not has_commands):
            return status
        outcome = ": ".join(filter(None, (status.state, status.message)))
        message = f"no quorum confirms the last known outcome ({outcome})"
        return replace(status, state="recovering", message=message)

    def _retain_progress(self, status: JobStatus) -> JobStatus:
        """A standby, or a leader without a quorum, may know less than an earlier reply showed."""
        previous = self._leader_status
        if previous and not status.has_quorum:
            known = replace(previous, state="recovering", is_leader=False, has_quorum=False)
            status = merge_status(status, known)
        if status.is_leader:
            self._leader_status = status
        return status

    def _read_local_view(self, run_dir: Path) -> CommittedView:
        is_running = self.is_running()
        timeout_seconds = WRITE_BACK_TIMEOUT_SECONDS if is_running else 0.0
        record = wait_for_committed_record(run_dir, timeout_seconds, self._resolver)
        if record is None:
            if (run_dir / CREATED_NAME).exists():
                raise CorruptionError(f"no storage node in {run_dir} holds the job any more")
            record = ControlRecord(job_id=0, version=NO_VERSION)
        is_changing = is_running or find_remote_holder(run_dir)
        unproven_step = None if is_changing else find_unproven_step(run_dir, record)
        return CommittedView(record, DiskFragmentSource(run_dir, record), b"", unproven_step)

    def _fetch_view(self) -> CommittedView:
        failure_time = None
        while True:
            try:
                return self._fetch_newest_view()
            except MissingManifestError as error:
                failure_time = failure_time or time.monotonic()
                if self._is_read_overdue(failure_time):
                    raise UnreachableError(str(error)) from error
                time.sleep(0.1)

    def _resolve_record(self, record: ControlRecord, reply: RecordReply) -> ControlRecord:
        addresses = [holder.address for holder in reply.holders if holder.address]
        secrets.SystemRandom().shuffle(addresses)
        with closing(ConnectionPool(self._credentials)) as pool:
            sources = (
                partial(read_from_node, pool, address, TIMEOUT_SECONDS, record.job_id)
                for address in addresses
            )
            return self._resolver.resolve_record(record, sources)

    def _fetch_newest_view(self) -> CommittedView:
        """The first needs a quorum, because a leader that is cut off may have a successor."""
        start_time = 0.0
        while True:
            replies = self._client.get_records()
            if any(reply.has_quorum or self._view for reply in replies):
                break
            status = self.wait_for_status()
            start_time = start_time or time.monotonic()
            self._wait_for_leader(status, start_time)
        decoded = [
            (decode_envelope(reply.encoded_record, ControlRecord), reply) for reply in replies
        ]
        record, reply = max(decoded, key=lambda pair: pair[0].version)
        if self._view and not reply.has_quorum and record.version < self._view.record.version:
            return self._view
        record = self._resolve_record(record, reply)
        if any(other.has_quorum for other in replies):
            self._quorum_version = record.version
        self._remote_source.job_id = record.job_id
        self._remote_source.update_holders(reply.holders)
        return CommittedView(record, self._remote_source, reply.timeline)

    def _wait_for_leader(self, status: JobStatus, start_time: float) -> None:
        is_running = status.is_leader and status.state == "running"  # It has lost no majority.
        has_leader = status.has_quorum or status.hears_leader or is_running
        timeout_seconds = has_leader * SLOW_LEADER_TIMEOUTS * self._client.get_failure_timeout()
        if self._is_read_overdue(max(start_time, min(start_time + timeout_seconds, self.deadline))):
            problem = "the job has no leader with a quorum"
            problem = "the job's leader does not answer in time" if has_leader else problem
            raise UnreachableError(f"{problem}: {status.message}")
        time.sleep(0.1)

    def _get_stored_status(self, run_dir: Path) -> JobStatus:
        is_running = self.is_running()
        record = self._read_local_view(run_dir).record
        status, step = create_stored_status(record), record.get_committed_step()
        state, message = status.state, status.message
        if is_running:
            state, message = "recovering" if record.checkpoints else "starting", ""
        if state == "interrupted" and (accepted_step := find_accepted_step(run_dir)) > step:
            message = f"step {accepted_step} may also be committed; resume the job to find out"
        if not is_running and (holder := find_remote_holder(run_dir)):
            state, message = "running", f"on host {holder.host}"
        if not all(stored.holders for stored in record.iterate_objects()):  # It is importing.
            status = replace(status, step=0, committed_step=0)
        return replace(status, state=state, message=message)

    def _raise_unreachable(self) -> NoReturn:
        # If the job has accepted the token, a host that rejects it may belong to another job.
        is_rejected = not self._has_answered() or self._client.are_credentials_rejected()
        if is_rejected and (error := self._client.authentication_error):
            raise UsageError(error)
        if error := self._client.job_error:
            raise UnreachableError(error)
        addresses = join_names(f"{host}:{port}" for host, port in self._coordinators)
        release_hint = "" if self._has_answered() else ", or the job runs another Stepmark release"
        release_hint = self._client.describe_local_errors() or release_hint
        raise UnreachableError(
            f"no coordinator answers at {addresses}{release_hint}; --join needs a live machine "
            "of the job. After a run, `stepmark node` without a target serves the stored job"
        )
