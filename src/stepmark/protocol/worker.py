"""Messages between an agent and its worker process, over a socket pair."""

import math

from msgspec import Struct

from stepmark.protocol.agent import Assignment, Failure, Permit, Snapshot
from stepmark.protocol.config import NodeConfig


class WorkerSetup(Struct, frozen=True):
    """The first message to a worker. The descriptors are inherited."""

    config: NodeConfig
    buffer_descriptors: tuple[int, ...]
    progress_descriptor: int


class RestoredPart(Struct, frozen=True):
    """A verified part in the buffer with index buffer_index."""

    buffer_index: int
    size: int
    step_digests: tuple[tuple[int, int], ...]


class WorkerDirective(Struct, frozen=True, tag=True):
    generation: int = 0
    assignment: Assignment | None = None
    restored: RestoredPart | None = None
    permit: Permit | None = None
    free_buffer_index: int = 0
    committed_attempt: int = 0
    spare_buffer_size: int | None = None


class WorkerLoaded(Struct, frozen=True, tag=True):
    """The user's module is imported, or failed with error."""

    environment: dict[str, str]
    error: str | None = None
    load_seconds: float = math.inf


class GenerationEntered(Struct, frozen=True, tag=True):
    """The worker has unwound every earlier generation, and no longer uses their buffers."""

    generation: int


class StepDigest(Struct, frozen=True, tag=True):
    """The replay digests of the next step after the snapshot of attempt."""

    generation: int
    attempt: int
    digests: tuple[int, int]


class Notice(Struct, frozen=True, tag=True):
    """Text for the progress display. It also asks the agent to report at once."""

    text: str = ""


WorkerMessage = WorkerLoaded | GenerationEntered | Snapshot | StepDigest | Failure | Notice
