"""Where a machine finds the coordinators, and whether it runs one. No I/O happens here.

Invariants:
- A listed machine, which is one of the first hosts of its --join, always runs a coordinator.
- Any other starts one only if a leader has appointed it, or if it holds a vote, reaches another
  machine, and has heard no coordinator until its turn. It stops it only on a leader's word.
- A referral names only coordinators that were live within the last failure timeout.

No decision here affects safety: a coordinator that should not run is one more standby.
"""

import math
import random
from collections.abc import Iterable, Sequence

from stepmark.protocol.config import JobConfig, digest_join_list
from stepmark.protocol.control import JobStatus, Referral, StatusRequest
from stepmark.quorum.record import ControlRecord
from stepmark.transport.sockets import Address

SEARCH_TIMEOUTS = 1 / 3
"""The search begins after this many failure timeouts, and one heartbeat, without a leader."""
TURN_TIMEOUTS = 1 / 3
"""Before each turn. It covers the start of a process, and the searches that find it.

The first successor's coordinator is then ready when the voters give up on the leader.
"""
PEERS_PER_ROUND = 2
"""Of the successors, and again of the entries of --join."""


class Succession:
    def __init__(
        self,
        now: float,
        address: Address,
        listed_entries: Sequence[Address],
        other_entries: Sequence[Address],
        is_listed: bool,
        job_id: int,
        config: JobConfig,
        rng: random.Random,
    ) -> None:
        """address is this machine's. The entries are the first hosts of --join, and the rest."""
        self.runs_coordinator = is_listed
        self.job_id = job_id
        self._address = address
        self._is_listed = is_listed
        self._listed_entries = listed_entries
        self._join_digest = digest_join_list(listed_entries)
        self._entries = list(other_entries)
        self._groups: dict[Address, list[Address]] = {}
        self._timeout = config.failure_timeout
        self._search_seconds = SEARCH_TIMEOUTS * self._timeout + config.heartbeat_seconds
        self._rng = rng
        self._coordinators: set[Address] = set()
        """The last leader's, and all that were reported since."""
        self._live_times: dict[Address, float] = {}
        self._foreign_coordinators: dict[Address, tuple[int, float]] = {}
        """While job_id is 0: the job and the last request's time of those with another --join."""
        self._successors: Sequence[Address] = ()
        self._turn: int | None = None
        """None unless this machine's disk holds a vote."""
        self._leader_time = self._peer_time = -math.inf
        self._wait_start_time = self._needed_time = self._clock = now

    def is_searching(self, now: float) -> bool:
        return now - self._leader_time > self._search_seconds

    def list_coordinators(self) -> list[Address]:
        """Return the addresses that this machine's nodes should connect to."""
        return sorted(self._coordinators.union([self._address] * self.runs_coordinator))

    def observe_record(self, node_id: int, record: ControlRecord) -> None:
        """record is on this machine's disk. The turn follows node_id, because a disk may move."""
        coordinators = record.membership.coordinators
        order = list(dict.fromkeys((*coordinators.successors, *record.voters)))
        self._turn = (order.index(node_id) + 1).bit_length() - 1 if node_id in order else None
        self.job_id = self.job_id or record.job_id
        if not self._successors:
            self._successors = [*coordinators.appointed, *coordinators.successors.values()]

    def mark_listed(self) -> None:
        """An entry of --join that had no address at the start names this machine."""
        self._is_listed = self.runs_coordinator = True

    def observe_group(self, entry: Address, members: list[Address]) -> None:
        """members are the addresses of a DNS name in --join that has several."""
        self._groups[entry] = members

    def observe_status(self, now: float, status: JobStatus) -> None:
        """status is new, and is from the job that the launcher follows."""
        if status.has_quorum:
            self.job_id = self.job_id or status.job_id
        if status.job_id != self.job_id and self.job_id:
            self._coordinators.update(status.coordinators)  # It may have yet to learn of the job.
            return
        self._wait_start_time = now
        if self.job_id and status.has_quorum:
            self._follow_leader(now, status)
        self._add_live_coordinators(now, status.coordinators)

    def observe_reply(self, now: float, target: Address, reply: JobStatus | Referral) -> None:
        """reply answers create_request, and may be from any job."""
        is_foreign = self.job_id and reply.job_id not in (0, self.job_id)
        if isinstance(reply, Referral):
            if not is_foreign:
                self._peer_time = now
                self._add_new_coordinators(now, reply.coordinators)
        elif self.job_id and reply.job_id == self.job_id:
            self.observe_status(now, reply)
        elif not is_foreign:
            self._peer_time = now
            self._coordinators.update(reply.coordinators)
            if not self.job_id:
                self._wait_start_time = now
                self._add_live_coordinators(now, reply.coordinators)
        elif target in self._listed_entries:  # That job must learn that it shares its --join.
            self._coordinators.update(reply.coordinators)

    def create_request(self) -> StatusRequest:
        return StatusRequest(
            False, self.job_id, self._address, self.runs_coordinator, self._join_digest
        )

    def answer_request(self, now: float, request: StatusRequest) -> Referral | None:
        """Return None for this machine's own request, which a DNS name may lead back here."""
        if request.sender == self._address:
            return None
        # An empty machine joins only the job of its own --join, but introduces any job's machines.
        own_job_id = self.job_id or (request.join_digest == self._join_digest and request.job_id)
        if request.sender and request.job_id == own_job_id != 0:
            self._peer_time = now
            if request.runs_coordinator and self.is_searching(now):
                self._add_new_coordinators(now, [request.sender])
                self._live_times[request.sender] = now
        elif request.sender and request.job_id and request.runs_coordinator and not self.job_id:
            self._foreign_coordinators[request.sender] = request.job_id, now
        live = {key for key, time in self._live_times.items() if now - time <= self._timeout}
        live.update(
            key
            for key, (job_id, time) in self._foreign_coordinators.items()
            if job_id == request.job_id and now - time <= self._timeout
        )
        return Referral(tuple(sorted(live - {self._address})), self.job_id)

    def advance_search(self, now: float) -> set[Address]:
        """Call it in each heartbeat interval. Return the addresses to send create_request to."""
        was_paused, self._clock = now - self._clock > self._timeout / 2, now
        if not self.is_searching(now):
            return set()
        self._needed_time = now
        # Otherwise the end of a network outage would find a coordinator on every voter.
        is_isolated = now - max(self._peer_time, self._leader_time) > self._timeout
        if was_paused or is_isolated:
            self._wait_start_time = now
        elif self._turn is not None and self._peer_time > self._wait_start_time:
            seconds = self._search_seconds + (1 + self._turn) * TURN_TIMEOUTS * self._timeout
            self.runs_coordinator |= now - self._wait_start_time > seconds
        members = [member for group in self._groups.values() for member in group]
        # A successor must learn of an earlier one's coordinator before its own turn.
        count = len(self._successors) if self._address in self._successors else PEERS_PER_ROUND
        return {
            *self._listed_entries,
            *self.list_coordinators(),
            *self._draw_peers(self._successors, count),
            *self._draw_peers(self._entries + members, PEERS_PER_ROUND),
        }

    def _follow_leader(self, now: float, status: JobStatus) -> None:
        appointed = status.appointed_coordinators
        self._leader_time, self._live_times = now, {}
        self._coordinators = set(appointed)
        self._successors = status.successors or self._successors
        if self._address in appointed:
            self.runs_coordinator = True
        if self._address in appointed or self._is_listed or not appointed:
            self._needed_time = now
        elif now - self._needed_time > self._timeout:  # A new leader may be about to name it.
            self.runs_coordinator = False

    def _add_new_coordinators(self, now: float, addresses: Sequence[Address]) -> None:
        """A coordinator that another machine has just started gets a whole turn to answer."""
        if not self._coordinators.issuperset(addresses):
            self._coordinators.update(addresses)
            self._wait_start_time = now

    def _add_live_coordinators(self, now: float, addresses: Iterable[Address]) -> None:
        self._live_times.update(dict.fromkeys(addresses, now))
        self._coordinators.update(self._live_times)

    def _draw_peers(self, addresses: Sequence[Address], limit: int) -> list[Address]:
        peers = [address for address in addresses if address != self._address]
        return self._rng.sample(peers, min(limit, len(peers)))
