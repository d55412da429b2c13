"""What the writers of the sections get from the leader, and from each other."""

from collections.abc import Collection
from dataclasses import dataclass
from typing import NamedTuple

from stepmark.coordinator.checkpoint.committer import Committer
from stepmark.coordinator.checkpoint.local_sets import SetResolution
from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.group import RankGroup
from stepmark.protocol.agent import Snapshot
from stepmark.quorum.proposer import LiveNodes
from stepmark.quorum.record import ControlRecord, Outcome


@dataclass(frozen=True, kw_only=True)
class WriteInputs:
    now: float
    committed: ControlRecord
    nodes: LiveNodes
    storage: StorageMap
    group: RankGroup | None
    committer: Committer
    busy_agents: Collection[int]
    """They have a rank, or a local snapshot that may still be committed."""
    outcome: Outcome | None
    """For the new record."""
    is_outcome_served: bool
    has_ended: bool
    """An outcome is decided, although it may have to wait for an evacuation."""
    is_evacuating: bool
    is_stopping: bool
    is_leader_draining: bool
    is_write_required: bool
    """The proposer needs a commit, even of an unchanged record."""


class IndexChanges(NamedTuple):
    """What a write does to the checkpoints. The other sections must follow in the same write."""

    added_snapshot: Snapshot | None = None
    """Rank 0's, of the new checkpoint."""
    set_resolution: SetResolution | None = None
    rollback_step: int | None = None
