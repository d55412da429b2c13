"""A storage node's vote on the control record. No I/O happens here.

The caller persists `state` whenever it differs from `durable`, and then assigns `durable`.
Only `durable` may be reported to a coordinator.
"""

from msgspec import Struct
from msgspec.structs import replace

from stepmark.quorum.messages import StorageDirective, WriteRecord
from stepmark.quorum.record import NO_VERSION, Version

RETAINED_PROCESS_COUNT = 8
"""Of the ids up to a confirmed process. A late report can make a leader record an ended one."""


class AcceptorState(Struct, frozen=True):
    node_id: int
    job_id: int = 0
    promised_generation: int = 0
    promised_to: int = 0
    accepted: Version = NO_VERSION
    encoded_record: bytes = b""
    shutdown_version: Version = NO_VERSION
    """What a confirmed process had accepted when it ended. It acknowledged nothing later."""
    process_ids: tuple[int, ...] = ()
    """The recent processes that have followed a coordinator on this disk, oldest first."""
    confirmed_sequence: int | None = None
    """Each later record of this disk's history names one of process_ids for the node, if any."""


class Acceptor:
    def __init__(self, state: AcceptorState, process_id: int) -> None:
        self.state = state
        self.durable = state
        self.confirmed = False
        """False until a leader has shown that this process is not running on an old disk."""
        self.probe = self.founded_job_id = 0
        self._process_id = process_id

    def accepts_generation(self, job_id: int, generation: int) -> bool:
        return self.state.job_id in (0, job_id) and generation >= self.state.promised_generation

    def handle_directive(self, directive: StorageDirective) -> bool:
        """Grant the directive's generation if it is new. Return whether the sender holds it."""
        if directive.generation > self.state.promised_generation:
            self._promise_generation(directive.generation, directive.coordinator_id)
        if directive.coordinator_id != self.state.promised_to:
            return False
        self.probe = max(self.probe, directive.probe)
        if directive.founder_process_id == self._process_id:
            self.founded_job_id = directive.job_id
        if self._process_id not in (process_ids := self.state.process_ids):
            self.state = replace(self.state, process_ids=(*process_ids, self._process_id))
        if directive.confirmed_process_id == self._process_id and not self.confirmed:
            self.confirmed = True
            self.state = replace(
                self.state,
                process_ids=self.state.process_ids[-RETAINED_PROCESS_COUNT:],
                confirmed_sequence=self.state.accepted.sequence,
            )
        return True

    def handle_write(self, write: WriteRecord) -> None:
        """Accept the record. Only the winner of a generation writes, whoever was granted it."""
        if write.version <= self.state.accepted:
            return
        self._promise_generation(write.version.generation, write.coordinator_id)
        self.state = replace(
            self.state,
            job_id=write.job_id,
            accepted=write.version,
            encoded_record=write.encoded_record,
        )

    def get_final_state(self) -> AcceptorState:
        """Return what to persist once this process has sent its last message."""
        if not self.confirmed:
            return self.state
        return replace(self.state, shutdown_version=self.state.accepted)

    def _promise_generation(self, generation: int, coordinator_id: int) -> None:
        if coordinator_id != self.state.promised_to:
            self.probe = 0
        self.state = replace(self.state, promised_generation=generation, promised_to=coordinator_id)
