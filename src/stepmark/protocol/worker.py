"""Messages between an agent and its worker process, over a socket pair."""

import math

from msgspec import Struct

from stepmark.protocol.agent import (
    Assignment,
    Failure,
    Permit,
    Resharding,
    Snapshot,
    StoreOutage,
)
from stepmark.protocol.config import AgentMemory, NodeConfig
from stepmark.protocol.file_lists import FirstInput, SpareListing
from stepmark.protocol.prestart import Forecast, SetupComplete, SetupRejected
from stepmark.quorum.file_lists import ListingProbe


class WorkerSetup(Struct, frozen=True):
    """The first message to a worker. The descriptors are inherited."""

    config: NodeConfig
    progress_descriptor: int

    @property
    def memory(self) -> AgentMemory:
        assert self.config.memory
        return self.config.memory

    def list_descriptors(self) -> tuple[int, ...]:
        shared = (*self.memory.buffers, self.memory.digests, self.progress_descriptor)
        return (*self.config.list_shared_descriptors(), *shared)


class RestoredPart(Struct, frozen=True):
    """A verified part in the buffer with index buffer_index."""

    buffer_index: int
    size: int


class WorkerDirective(Struct, frozen=True, tag=True):
    generation: int = 0
    assignment: Assignment | None = None
    restored: RestoredPart | None = None
    permit: Permit | None = None
    free_buffer_index: int = 0
    committed_attempt: int = 0
    spare_buffer_size: int | None = None
    cost_seconds: tuple[float, float] = (0.0, 0.0)
    """The last estimates on this machine of a checkpoint's cost and a local snapshot's."""
    local_attempt: int = 0
    open_attempt: int = 0
    """The attempt that may upload. If it precedes the permit's, its snapshot has been taken."""
    listing_probes: tuple[ListingProbe, ...] = ()
    resharding: Resharding | None = None
    is_resize_pending: bool = False
    forecast: Forecast | None = None
    """Without an assignment, it lets the process call the job's function at once."""
    resident_index: int | None = None
    """If set, no other buffer may be prefaulted: the machine may lack the memory."""
    job_id: int = 0
    is_provisional: bool = False
    """The restored part is not committed yet, so the job's code must not get the state."""


class WorkerLoaded(Struct, frozen=True, tag=True):
    """The user's module is imported, or failed with error."""

    environment: dict[str, str]
    error: str | None = None
    load_seconds: float = math.inf


class ReferenceDigests(Struct, frozen=True, tag=True):
    """The digests of the steps that have ended since the snapshot of attempt."""

    generation: int
    attempt: int
    encoded: bytes


class ReshardingWait(Struct, frozen=True, tag=True):
    """The worker's reads of the checkpoint fail with error. It is empty once they succeed again."""

    generation: int
    error: str


class ProgressMessage(Struct, frozen=True, tag=True):
    """Text for the progress display. It also asks the agent to report at once."""

    text: str = ""


WorkerMessage = (
    WorkerLoaded
    | Snapshot
    | ReferenceDigests
    | Failure
    | StoreOutage
    | ReshardingWait
    | SpareListing
    | FirstInput
    | ProgressMessage
    | SetupComplete
    | SetupRejected
)
