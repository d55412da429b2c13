"""Which nodes are a quorum, for elections and commits alike.

Invariant: any two quorums of an electorate share a confirmed voter, or two nodes on different
disks. An unconfirmed node may run on an old disk image, so one such image can hide neither a commit
nor a promise. journal/whole-restart.md has the argument.
"""

from collections.abc import Collection, Mapping
from typing import NamedTuple


class Electorate(NamedTuple):
    voters: tuple[int, ...]
    witnesses: tuple[int, ...] = ()
    """Nodes that store only the record, each on a machine without a storage node."""

    def has_majority(self, nodes: Collection[int]) -> bool:
        return 2 * sum(voter in nodes for voter in self.voters) > len(self.voters)

    def has_quorum(self, confirmed_by_node: Mapping[int, bool]) -> bool:
        votes = [confirmed_by_node[voter] for voter in self.voters if voter in confirmed_by_node]
        majority = len(self.voters) // 2 + 1
        if len(votes) >= len(self.voters) - majority + 2:
            return True
        if not self.witnesses:
            return sum(votes) >= majority
        present = [witness in confirmed_by_node for witness in self.witnesses]
        return any(present) and (len(votes) if all(present) else sum(votes)) >= majority

    def has_quorum_after_wipe(self, confirmed: Collection[int], wiped: Collection[int]) -> bool:
        """A later quorum either shares two voters with this one, or has a disk of wiped.

        That disk is then the one old image, so no witness is needed.
        """
        is_wiped = any(node in wiped for node in (*self.voters, *self.witnesses))
        return is_wiped and self.has_majority(confirmed)
