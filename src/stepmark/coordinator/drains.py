"""Which machines leave the job, and when each may be switched off.

A drain applies to one launcher of a machine. It is recorded once the job can afford it, and is
complete once a committed record says so. A complete drain is never suspended.

A forced drain follows SIGTERM, which is a notice that the machine's disk may be deleted soon. If
the job cannot afford it, the job stops, and evacuation.py delays that until the data has moved.
"""

from collections.abc import Collection, Iterable, Sequence, Set
from typing import Literal, NamedTuple

from msgspec.structs import replace

from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.checkpoint.repair_plan import RepairPlan
from stepmark.coordinator.checkpoint.retention import find_retiring_steps
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.operations import Operations
from stepmark.coordinator.scheduling.requirements import list_refusals
from stepmark.protocol.config import ABSENCE_TIMEOUTS, MINIMUM_VOTERS, Role
from stepmark.protocol.control import JobStatus
from stepmark.protocol.drains import find_shortages
from stepmark.quorum.messages import NodeInfo
from stepmark.quorum.record import ControlRecord, Drain, Location, has_majority, has_quorum
from stepmark.quorum.tolerance import RETAINED_PARITY_COUNT, Tolerance, get_tolerance

MAX_RECORDED_DRAINS = 1000
MIN_EVACUATION_DOMAINS = 2
NOTICE_SPREAD_HEARTBEATS = 2
"""The notices of one signal to all machines arrive within this time, and must move no data."""


class DrainPlan(NamedTuple):
    """The drains that are in effect."""

    drains: tuple[Drain, ...] = ()
    process_ids: frozenset[int] = frozenset()
    removed_nodes: frozenset[int] = frozenset()
    """The nodes that must lose their vote. After SIGTERM, a node may keep it."""
    must_stop: bool = False
    signalled_nodes: frozenset[int] = frozenset()
    """The live storage nodes and witnesses whose launcher got SIGTERM, and is not drained yet."""
    has_deadline: bool = False
    """Enough other nodes remain for the data of signalled_nodes, so it moves at full speed."""
    has_recent_notice: bool = False
    """Some of signalled_nodes are not in process_ids yet, because more notices may follow."""
    signalled_launchers: tuple[tuple[str, int], ...] = ()
    """The machine and launch id of every notice that this plan has considered."""
    needs_other_voters: bool = False
    """The job ends, and a change of the voters must let the remaining nodes restart it."""
    is_serial_exit: bool = False
    """Commands leave a job that has ended. SIGTERM may be ending all, whose disks stay."""

    @property
    def is_pending(self) -> bool:
        return self.has_deadline or not all(drain.is_complete for drain in self.drains)


class Drains:
    """Lasts for one generation."""

    def __init__(self, context: CoordinatorContext) -> None:
        self.plan = DrainPlan()
        self.drained_nodes: set[int] = set()
        """An attempt that began before their drain may not commit a fragment on them."""
        self._context = context
        self._registry = context.registry
        self._first_attempt = 0
        """From this attempt on, no placement has a node of the plan."""
        self._receivers: dict[int, Location] = {}
        """The storage nodes that stay. One that has been live during the notice may be silent."""
        self._recently_absent: Set[int] | None = None
        self._is_starting = True
        """Live nodes may have yet to connect to this coordinator."""
        self._released_nodes: Set[int] = frozenset()
        """Signalled nodes that may exit, and may look live after that."""
        self._notice_time = 0.0
        """When the last notice was first seen, without this coordinator's pauses."""

    def update_plan(
        self,
        now: float,
        record: ControlRecord,
        operations: Operations,
        next_attempt: int,
        is_ending: bool,
        is_archiving: bool,
        recently_absent: Set[int],
    ) -> DrainPlan:
        """is_ending: the leader has decided the outcome. is_archiving: a copy delays the exit."""
        if self._recently_absent is None:  # The silence of a receiver may have begun a generation.
            silent = recently_absent & set(record.storage_nodes)
            self._receivers = {node: record.get_location(node) for node in silent}
        self._recently_absent = recently_absent
        self._is_starting = now - self._registry.start_time < self._context.config.failure_timeout
        launchers = tuple(drain.launcher for drain in operations.list_drains() if drain.is_forced)
        if not set(launchers).issubset(self.plan.signalled_launchers):
            self._notice_time = now - self._registry.paused_seconds
        is_served = self._context.config.target is None or self._has_serving_agent()
        are_nodes_exiting = bool(record.outcome) and not (is_archiving or is_served)
        plan = self._choose_plan(now, record, operations, is_ending, are_nodes_exiting)
        previous, self.plan = self.plan, plan._replace(signalled_launchers=launchers)
        if {d.launcher for d in self.plan.drains} - {d.launcher for d in previous.drains}:
            self._first_attempt = next_attempt
        self._receivers = self._receivers if self.plan.has_deadline else {}
        if record.outcome and not (plan.has_deadline or plan.has_recent_notice):
            self._released_nodes = plan.signalled_nodes
        storage = self._registry.storage
        self.drained_nodes = {
            node
            for node in self.drained_nodes
            if node not in storage or storage[node].info.process_id in self.plan.process_ids
        }
        if complete := [drain for drain in self.plan.drains if drain.is_complete]:
            self.drained_nodes.update(self._find_live_nodes(complete))
        return self.plan

    def list_reclaimed(self, record: ControlRecord) -> set[int]:
        """Return the absent nodes of the machines that got SIGTERM. They are not restarting."""
        machines = {drain.machine for drain in record.membership.drains if drain.is_forced}
        absent = record.membership.node_names.keys() - self._registry.storage if machines else ()
        return {node for node in absent if record.get_location(node).machine in machines}

    def is_waiting_for_attempt(self, number: int) -> bool:
        """Whether that attempt may upload to a node of a drain, which then cannot complete."""
        return self.plan.is_pending and number < self._first_attempt

    def update_record(
        self,
        record: ControlRecord,
        storage: StorageMap,
        busy_agents: Collection[int],
        uploading_attempts: Collection[int],
        are_voters_changing: bool,
        repairs: RepairPlan,
    ) -> ControlRecord:
        """Add the new drains, mark the complete ones, and drop those that have expired.

        busy_agents have a rank or a rewrite. The caller must propose the result.
        Of the checkpoints that the next commit retires, a forced drain needs only objects at risk.
        """
        if not (self.plan.drains or record.membership.drains):
            return record
        completed = []
        is_uploading = any(attempt < self._first_attempt for attempt in uploading_attempts)
        if not (is_uploading or are_voters_changing or record.membership.next_voters):
            completed = self._list_idle_drains(record, storage, busy_agents, repairs)
        for drain in completed:
            self.drained_nodes |= self._list_node_ids(record, drain)
        generation = record.version.generation
        added = [d for d in self.plan.drains if d not in record.membership.drains]
        drains = tuple(
            replace(drain, is_complete=drain in completed, generation=generation)
            if drain in completed or drain in added
            else drain
            for drain in self._list_unexpired_drains(record) + added
        )[-MAX_RECORDED_DRAINS:]
        return (
            record
            if drains == record.membership.drains
            else record.replace_membership(drains=drains)
        )

    def add_status(self, status: JobStatus, record: ControlRecord) -> JobStatus:
        """record must be committed."""
        if not (self.plan.drains or record.membership.drains):
            return status
        live = set(map(_get_launcher, _list_processes(self._context)))
        complete = [drain for drain in self._list_unexpired_drains(record) if drain.is_complete]
        needed = {d.machine for d in complete if d.is_forced and self._has_vote(record, d)}
        launchers = {drain.launcher for drain in complete}
        relaunched = {machine for machine, _ in live - launchers}
        drained = {machine for machine, _ in live & launchers} - needed - relaunched
        pending = {drain.machine for drain in self.plan.drains if not drain.is_complete}
        return replace(
            status,
            draining=tuple(sorted(pending - drained)),
            drained=tuple(sorted(drained)),
            needed_machines=tuple(sorted(needed)),
        )

    def _choose_plan(
        self,
        now: float,
        record: ControlRecord,
        operations: Operations,
        is_ending: bool,
        are_nodes_exiting: bool,
    ) -> DrainPlan:
        """A drain that the job cannot afford is suspended, unless its machine leaves regardless."""
        requests, is_stopping = operations.list_drains(), operations.stop_requested
        if not (requests or record.membership.drains):
            return DrainPlan(must_stop=is_stopping)
        drains = self._merge_requests(record, requests)
        chosen = [drain for drain in drains if drain.is_complete or drain.is_forced]
        signalled = frozenset(self._find_live_nodes(d for d in chosen if not d.is_complete))
        is_ending = is_ending or is_stopping or record.outcome is not None
        forced_requests = [request for request in requests if request.is_forced]
        evacuation = None
        if signalled and not are_nodes_exiting:  # Each exit would count as a loss.
            evacuation = self._choose_evacuation(record, chosen + forced_requests)
        if record.outcome and self._is_single_exit(now, signalled, evacuation):
            evacuation = None  # SIGTERM may be ending the commands one by one, whose disks stay.
        may_go_on = not (is_ending or (evacuation and self._lacks_storage(record, chosen)))
        if may_go_on and self._may_proceed(record, chosen):
            for drain in drains:
                if drain not in chosen and self._may_proceed(record, [*chosen, drain]):
                    chosen.append(drain)
            plan = self._create_plan(record, chosen)
            return plan._replace(signalled_nodes=signalled, has_deadline=bool(signalled))
        if evacuation is None:
            plan = self._create_plan(record, [drain for drain in chosen if drain.is_complete])
            # The last notices of a signal to all machines may be on their way.
            is_recent = bool(operations.list_drains(now - self._context.config.failure_timeout))
            is_partial = bool(signalled) and not signalled.issuperset(self._registry.storage)
            return plan._replace(
                must_stop=is_stopping or not is_ending,
                signalled_nodes=signalled,
                has_recent_notice=is_recent and is_partial and record.outcome is not None,
            )
        config = self._context.config
        spread_seconds = NOTICE_SPREAD_HEARTBEATS * config.heartbeat_seconds
        has_loss = not self._registry.storage.keys() >= set(record.voters)
        if evacuation == "reduced":  # SIGTERM may be reaching all machines, one at a time.
            spread_seconds = config.failure_timeout * (1 if has_loss else ABSENCE_TIMEOUTS)
        recent = set(operations.list_drains(now - spread_seconds)).intersection(chosen)
        chosen = [drain for drain in chosen if drain not in recent]
        if self._may_leave_served_job(record, signalled):
            plan = self._create_plan(record, [drain for drain in chosen if drain.is_complete])
            if not recent and self._list_unconfirmed_nodes(now) <= signalled:
                return plan._replace(signalled_nodes=signalled)
            return plan._replace(
                signalled_nodes=signalled, has_deadline=True, has_recent_notice=True
            )
        if may_go_on and evacuation == "full" and self._may_proceed_without_spares(record, chosen):
            plan = self._create_plan(record, chosen)
        else:
            # The votes can wait for the rest of a SIGTERM to all machines.
            if not (has_loss or is_stopping) and self._survives_loss(record, signalled):
                start_time = now - ABSENCE_TIMEOUTS * config.failure_timeout
                recent |= set(operations.list_drains(start_time)).intersection(chosen)
                chosen = [drain for drain in chosen if drain not in recent]
            plan = self._create_evacuation_plan(record, chosen, may_remove_votes=not recent)
            plan = plan._replace(must_stop=is_stopping or not is_ending)
        return plan._replace(
            signalled_nodes=signalled, has_deadline=True, has_recent_notice=bool(recent)
        )

    def _is_single_exit(self, now: float, signalled: Set[int], evacuation: str | None) -> bool:
        """Whether one command waits, and its data could move to only two machines.

        A new leader takes the machines that have just exited for silent receivers.
        """
        nodes = self._registry.storage.keys()
        is_reduced = evacuation == "reduced" or len(nodes - signalled) < MINIMUM_VOTERS
        exited = self._released_nodes & self._list_unconfirmed_nodes(now)
        waiting_count = len((nodes & signalled) - exited)
        return is_reduced and waiting_count <= 1 and not self.plan.has_deadline

    def _may_leave_served_job(self, record: ControlRecord, signalled: Set[int]) -> bool:
        """Whether the job survives the loss of these nodes, and no evacuation has begun.

        SIGTERM also restarts or ends the serving machines, and the others go on repairing.
        """
        nodes = self._registry.storage
        leaving = (nodes[node].info.process_id for node in signalled if node in nodes)
        is_served = self._has_serving_agent()
        if not (record.outcome and is_served and self.plan.process_ids.isdisjoint(leaving)):
            return False
        return self._survives_loss(record, signalled)

    def _has_serving_agent(self) -> bool:
        return any(not report.info.has_target for report in self._registry.repair_agents.values())

    def _list_unconfirmed_nodes(self, now: float) -> set[int]:
        """Return the storage nodes without a report since the last notice, which may be gone."""
        registry = self._registry
        notice_seconds = now - registry.paused_seconds - self._notice_time
        return {
            node
            for node, report in registry.storage.items()
            if registry.get_silence_seconds(now, report.info.process_id) >= notice_seconds
        }

    def _survives_loss(self, record: ControlRecord, signalled: Set[int]) -> bool:
        """Whether the other nodes have a majority and every object."""
        remaining = {
            node
            for node, report in self._registry.storage.items()
            if node not in signalled
            and report.disk_is_healthy
            and not (report.missing_keys or report.unreadable_keys)
        }
        return has_majority(record, remaining) and all(
            len(remaining.intersection(stored.holders)) >= stored.data_count
            for stored in record.iterate_objects()
        )

    def _create_evacuation_plan(
        self, record: ControlRecord, drains: Sequence[Drain], may_remove_votes: bool
    ) -> DrainPlan:
        """The job ends, so only disks leave. The others must be a quorum after their restart."""
        plan = self._create_plan(record, [drain for drain in drains if drain.is_complete])
        leaving = self._find_live_nodes(drains)
        remaining = self._registry.get_acceptors().keys() - leaving.keys()
        storage_count = len(remaining.intersection(self._registry.storage))
        may_remove_votes &= storage_count >= MIN_EVACUATION_DOMAINS
        lacks_quorum = not has_quorum(record, dict.fromkeys(remaining, False))
        is_single = len(leaving.keys() & self._registry.storage.keys()) == 1
        if record.outcome and (is_single or storage_count >= MINIMUM_VOTERS):
            plan = plan._replace(is_serial_exit=True)  # Three voters would survive only one loss.
            lacks_quorum = not has_majority(record, remaining)
        kept = set(remaining)
        if storage_count < MINIMUM_VOTERS:  # One signalled node keeps its vote.
            kept.update(sorted(leaving.keys() & record.voters)[:1])
            lacks_quorum = not has_majority(record, remaining)
        elif not record.get_members().isdisjoint(leaving):  # The absent votes may do no harm.
            kept = record.get_members() - leaving.keys()
            absent = sorted(set(record.voters) - remaining - leaving.keys())
            if plan.is_serial_exit and storage_count == MINIMUM_VOTERS and len(absent) > 1:
                # A restart needs a fourth voter, and only a command that still runs can say so.
                others = [*sorted(leaving.keys() & record.voters), *absent]
                kept = remaining.union(others[: MINIMUM_VOTERS - 1])
        if may_remove_votes and (lacks_quorum or not self._can_store(record, remaining)):
            # The tolerance follows the voters. An absent voter may be needed for the restart.
            removed = record.get_members() - kept
            plan = plan._replace(removed_nodes=frozenset(removed), needs_other_voters=lacks_quorum)
        return plan._replace(process_ids=plan.process_ids.union(leaving.values()))

    def _find_live_nodes(self, drains: Iterable[Drain]) -> dict[int, int]:
        """Return the process id of each storage node and witness of the drains' launchers."""
        launchers = {drain.launcher for drain in drains}
        return {
            node: report.info.process_id
            for node, report in (self._registry.storage | self._registry.witnesses).items()
            if _get_launcher(report.info) in launchers
        }

    def _can_store(self, record: ControlRecord, node_ids: Iterable[int]) -> bool:
        nodes, tolerance = self._registry.storage, get_tolerance(record)
        domains = (nodes[node].info.failure_domain for node in node_ids if node in nodes)
        return tolerance.count_fragments(domains) > tolerance.parity_count

    def _lacks_storage(self, record: ControlRecord, drains: Sequence[Drain]) -> bool:
        """Unlike _can_afford, it waits for no machine that is gone, because a notice is short."""
        launchers, nodes = {drain.launcher for drain in drains}, self._list_remaining_nodes()
        remaining = [(r, i.failure_domain) for r, i in nodes if _get_launcher(i) not in launchers]
        shortages = find_shortages(remaining, 0, get_tolerance(record), 0)
        return "storage" in shortages and not self._is_starting

    def _choose_evacuation(
        self, record: ControlRecord, drains: Sequence[Drain]
    ) -> Literal["full", "reduced"] | None:
        """Return None if the other machines cannot take the data, or need not.

        A reduced one, to two machines, leaves three voters and may lower the parity to 1. So it
        needs data or a majority that would be lost.
        """
        launchers, parity_count = {d.launcher for d in drains}, record.membership.parity_count
        nodes, signalled = self._registry.storage, self._find_live_nodes(drains)
        machines = {machine for machine, _ in launchers}
        self._receivers = {
            node: location
            for node, location in self._receivers.items()
            if node in (self._recently_absent or ()) and location.machine not in machines
        } | {
            node: Location(report.info.machine, report.info.failure_domain)
            for node, report in nodes.items()
            if node not in signalled
        }
        if self._receivers.keys().isdisjoint(nodes):  # SIGTERM has reached every live machine.
            self._receivers = {}
        domains = dict(self._receivers.values()) | {
            info.machine: info.failure_domain
            for role, info in self._list_remaining_nodes()
            if role == "storage" and _get_launcher(info) not in launchers
        }
        if len(set(domains.values())) < MIN_EVACUATION_DOMAINS:
            return None
        lowest = Tolerance(*(min(RETAINED_PARITY_COUNT, count) for count in get_tolerance(record)))
        if lowest.count_fragments(domains.values()) > lowest.parity_count:
            return "full"
        remaining = set(self._receivers)
        if len(nodes.keys() & signalled.keys()) > parity_count or any(
            len(remaining.intersection(stored.holders)) < stored.data_count
            for stored in record.iterate_objects()
        ):
            return "reduced"
        return None if has_majority(record, remaining) else "reduced"

    def _list_remaining_nodes(self) -> list[tuple[Role, NodeInfo]]:
        """A node that has just exited counts if its launcher, which restarts it, is still live."""
        live = {info.launch_id for info in _list_processes(self._context)}
        machines = {info.machine for info in _list_processes(self._context)}
        return [
            (role, info)
            for role, info in self._registry.list_expected_nodes()
            if info.launch_id in live and (info.machine in machines or info.is_in_local_cluster)
        ]

    def _list_idle_drains(
        self,
        record: ControlRecord,
        storage: StorageMap,
        busy_agents: Collection[int],
        repairs: RepairPlan,
    ) -> list[Drain]:
        """Return the pending drains of the machines that the job no longer depends on.

        After a reboot, the processes of the old launcher look live beside those of the new one.
        """
        pending = [drain for drain in self.plan.drains if not drain.is_complete]
        if pending and self._is_starting:
            live = set(map(_get_launcher, _list_processes(self._context)))
            pending = [drain for drain in pending if drain.launcher in live]
        needs_agents = not all(drain.is_forced for drain in pending)
        if not pending or not self._can_afford(record, self.plan.drains, needs_agents):
            return []
        busy_processes = {self._context.info.process_id, *busy_agents}
        busy = {
            info.machine
            for info in _list_processes(self._context)
            if info.process_id in busy_processes or info.process_id not in self.plan.process_ids
        }
        needed = needed_after_notice = list_needed_nodes(record, storage)
        if steps := repairs.deferred_steps & find_retiring_steps(record):  # This write may pin one.
            kept = tuple(c for c in record.checkpoints if c.step not in steps)
            needed_after_notice = list_needed_nodes(record.replace_index(checkpoints=kept), storage)
            needed_after_notice |= repairs.deferred_holders
        remaining = {
            node
            for node, report in self._registry.storage.items()
            if report.disk_is_healthy and report.info.process_id not in self.plan.process_ids
        }
        may_keep_vote = has_majority(record, remaining)
        return [
            drain
            for drain in pending
            if drain.machine not in busy
            and self._list_node_ids(record, drain).isdisjoint(
                needed_after_notice if drain.is_forced else needed
            )
            and ((drain.is_forced and may_keep_vote) or not self._has_vote(record, drain))
        ]

    def _list_node_ids(self, record: ControlRecord, drain: Drain) -> set[int]:
        """Return the machine's storage node and witness, under any launcher, also if silent."""
        nodes = self._registry.storage | self._registry.witnesses
        live = {node for node, r in nodes.items() if r.info.machine == drain.machine}
        absent = record.membership.node_names.keys() - nodes.keys()
        return live | {n for n in absent if record.get_location(n).machine == drain.machine}

    def _create_plan(self, record: ControlRecord, drains: Sequence[Drain]) -> DrainPlan:
        process_ids = _list_process_ids(self._context, drains)
        if not should_yield_leadership(self._context, drains):
            process_ids.discard(self._context.info.process_id)
        pending = (drain for drain in drains if not (drain.is_forced or drain.is_complete))
        removed_nodes = (node for drain in pending for node in self._list_node_ids(record, drain))
        return DrainPlan(tuple(drains), frozenset(process_ids), frozenset(removed_nodes))

    def _merge_requests(self, record: ControlRecord, requests: Sequence[Drain]) -> list[Drain]:
        """Return the drains in order of priority, which is the same under every leader."""
        drains = self._list_unexpired_drains(record)
        recorded = {(drain.launcher, drain.is_forced) for drain in drains}
        live = set(map(_get_launcher, _list_processes(self._context)))
        return drains + [
            request
            for request in sorted(requests, key=lambda request: request.launcher)
            if request.launcher in live and (request.launcher, request.is_forced) not in recorded
        ]

    def _list_unexpired_drains(self, record: ControlRecord) -> list[Drain]:
        live = set(map(_get_launcher, _list_processes(self._context)))
        live_machines = {machine for machine, _ in live}
        expected = {_get_launcher(info) for _, info in self._registry.list_expected_nodes()}

        def has_expired(drain: Drain) -> bool:
            if not drain.is_complete and drain.generation < record.launch.first_generation:
                return True
            if drain.launcher in live:
                return False
            if drain.machine in live_machines:
                return True
            if drain.launcher in expected:  # _can_afford would count its nodes as remaining.
                return False
            return drain.is_forced and not self._list_node_ids(record, drain)

        return [drain for drain in record.membership.drains if not has_expired(drain)]

    def _may_proceed(self, record: ControlRecord, drains: Sequence[Drain]) -> bool:
        if self._is_starting and set(drains).issubset(record.membership.drains):
            return True  # An earlier leader has decided.
        return self._can_afford(record, drains)

    def _may_proceed_without_spares(self, record: ControlRecord, drains: Sequence[Drain]) -> bool:
        """The job packs its ranks or waits, as after a loss. SIGTERM to all agents stops it."""
        launchers = {drain.launcher for drain in drains}
        has_agent = any(
            role == "agent" and _get_launcher(info) not in launchers
            for role, info in self._list_remaining_nodes()
        )
        return self._may_proceed(record, drains) or (
            has_agent and self._can_afford(record, drains, needs_agents=False)
        )

    def _can_afford(
        self, record: ControlRecord, drains: Sequence[Drain], needs_agents: bool = True
    ) -> bool:
        """A node that has just exited counts as remaining, because its launcher restarts it."""
        context, registry = self._context, self._registry
        pending = [drain for drain in drains if not drain.is_complete]
        process_ids = _list_process_ids(context, pending)
        if not process_ids:
            return True
        launchers = {drain.launcher for drain in drains}
        nodes: list[tuple[Role, NodeInfo]] = [("coordinator", context.info)]
        unusable = set(list_refusals(context, record))
        nodes += registry.list_expected_nodes()
        nodes += [("coordinator", info) for _, info in nodes if info.coordinator_address]
        remaining = [
            (role, info.failure_domain)
            for role, info in nodes
            if _get_launcher(info) not in launchers and info.process_id not in unusable
        ]
        needs_agents &= not process_ids.isdisjoint(registry.agents)
        workers = record.world_size if needs_agents else 0
        requested = {drain.launcher for drain in pending if not drain.is_forced}
        storage_launchers = (_get_launcher(report.info) for report in registry.storage.values())
        storage_nodes = 0 if requested.isdisjoint(storage_launchers) else MINIMUM_VOTERS
        return not find_shortages(remaining, workers, get_tolerance(record), storage_nodes)

    def _has_vote(self, record: ControlRecord, drain: Drain) -> bool:
        node_ids = self._list_node_ids(record, drain)
        return not node_ids.isdisjoint((*record.voters, *record.membership.next_voters))


def list_needed_nodes(record: ControlRecord, storage: StorageMap) -> set[int]:
    """Return the witnesses, and the nodes that hold a fragment of a recoverable object.

    Also return each listed node without a vote, on which the manifest files may still depend.
    """
    needed = {*record.storage_nodes}.difference(record.voters).union(record.membership.witnesses)
    return needed | storage.list_recoverable_holders(record)


def should_yield_leadership(context: CoordinatorContext, drains: Iterable[Drain]) -> bool:
    """Whether this coordinator is draining, and another one can take over."""
    process_ids = list_draining_coordinators(context, drains)
    has_successor = bool(context.registry.coordinators.keys() - process_ids)
    return context.info.process_id in process_ids and has_successor


def list_draining_coordinators(context: CoordinatorContext, drains: Iterable[Drain]) -> set[int]:
    """Return their process ids, which may include this coordinator's."""
    launchers = {drain.launcher for drain in drains}
    infos = (context.info, *(report.info for report in context.registry.coordinators.values()))
    return {info.process_id for info in infos if _get_launcher(info) in launchers}


def _list_process_ids(context: CoordinatorContext, drains: Iterable[Drain]) -> set[int]:
    launchers = {drain.launcher for drain in drains}
    processes = _list_processes(context) if launchers else ()
    return {info.process_id for info in processes if _get_launcher(info) in launchers}


def _list_processes(context: CoordinatorContext) -> list[NodeInfo]:
    return [context.info, *context.registry.list_processes()]


def _get_launcher(info: NodeInfo) -> tuple[str, int]:
    return info.machine, info.launch_id
