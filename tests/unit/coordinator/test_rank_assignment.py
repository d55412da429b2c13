import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from stepmark.agent.machine import AgentMachine
from stepmark.coordinator.scheduling.assignment import MachineHealth, assign_ranks
from stepmark.exchange.topology import get_peer_ranks
from stepmark.protocol.agent import AgentReport
from stepmark.protocol.progress import Progress
from stepmark.quorum.messages import NodeInfo
from stepmark.quorum.record import Checkpoint, ObjectKey, Part, StoredObject

seeded = settings(derandomize=True, deadline=None, max_examples=100)


def create_report(process_id: int, **fields: object) -> AgentReport:
    info = NodeInfo(process_id, 1, f"agent-{process_id}", "machine", "domain", ("localhost", 1))
    (publish,) = AgentMachine(info, failure_timeout=5.0).handle_tick(0.0, Progress())
    return replace(publish.message, **{"worker_is_ready": True, **fields})


def create_checkpoint(world_size: int) -> Checkpoint:
    stored = StoredObject(ObjectKey(1, 1, 0, "part"), 1, b"", 1, (1, 2))
    return Checkpoint(1, 1, 1, 0.0, tuple(Part(1, bytes([r]), stored) for r in range(world_size)))


@st.composite
def draw_problem(draw):
    world_size = draw(st.integers(1, 9))
    process_ids = range(world_size + draw(st.integers(0, 3)))
    reports = [
        create_report(
            process_id,
            worker_is_ready=draw(st.booleans()),
            last_rank=draw(st.none() | st.integers(0, world_size + 1)),
            part_digests=(bytes([draw(st.integers(0, world_size))]),),
        )
        for process_id in process_ids
    ]
    any_id = st.sampled_from(process_ids)
    links = draw(st.sets(st.frozensets(any_id, min_size=1, max_size=2), max_size=4))
    return world_size, reports, draw(st.sets(any_id)), links


def count_broken_links(order: list[int], links) -> int:
    return sum(
        frozenset((order[rank], order[peer])) in links
        for rank in range(len(order))
        for peer in get_peer_ranks(rank, len(order))
    )


@seeded
@given(draw_problem(), st.randoms(use_true_random=False))
def test_each_rank_gets_its_own_agent_whatever_the_order_of_reports(problem, rng):
    world_size, reports, evicted, links = problem
    checkpoint = create_checkpoint(world_size)
    order = assign_ranks(world_size, reports, checkpoint, evicted, links)
    assert len(set(order)) == len(order) == world_size
    assert set(order) <= {report.info.process_id for report in reports}
    rng.shuffle(reports)
    assert assign_ranks(world_size, reports, checkpoint, evicted, links) == order


@seeded
@given(draw_problem())
def test_no_ready_agent_is_spare_while_an_unready_or_evicted_one_has_a_rank(problem):
    world_size, reports, evicted, _ = problem
    order = assign_ranks(world_size, reports, create_checkpoint(world_size), evicted, ())
    ready = {r.info.process_id for r in reports if r.worker_is_ready} - evicted
    assert len(ready.intersection(order)) == min(world_size, len(ready))


@seeded
@given(draw_problem())
def test_avoiding_broken_links_never_adds_one(problem):
    world_size, reports, evicted, links = problem
    before, after = (assign_ranks(world_size, reports, None, evicted, x) for x in ((), links))
    assert count_broken_links(after, links) <= count_broken_links(before, links)


@seeded
@given(st.permutations(range(8)), st.integers(0, 7))
def test_one_death_moves_one_rank_to_the_spare_that_preloaded_it(process_ids, lost_rank):
    survivors = [create_report(p, last_rank=r) for r, p in enumerate(process_ids) if r != lost_rank]
    spares = [create_report(8), create_report(9, part_digests=(bytes([lost_rank]),))]
    expected = [9 if rank == lost_rank else p for rank, p in enumerate(process_ids)]
    assert assign_ranks(8, survivors + spares, create_checkpoint(8), (), ()) == expected


def test_ranks_leave_the_leaders_machine_first():
    reports = [create_report(index, last_rank=index if index < 3 else None) for index in range(5)]
    reports = [replace(r, info=replace(r.info, machine=r.info.name)) for r in reports]
    busy = ["agent-1", "agent-0"]
    assert assign_ranks(3, reports, None, (), (), busy) == [3, 4, 2]
    assert 1 not in assign_ranks(3, reports[:4], None, (), (), busy)
    assert assign_ranks(3, reports[:3], None, (), (), busy) == [0, 1, 2]


def test_worker_restarts_in_place_only_if_that_is_faster_than_a_download():
    checkpoint = create_checkpoint(1)
    checkpoint = replace(checkpoint, parts=(replace(checkpoint.parts[0], size=400_000_000),))

    def choose_agent(load_seconds, part_digests=(b"\0",), evicted=()):
        fields = {"load_seconds": load_seconds, "part_digests": part_digests}
        restarting = create_report(0, worker_is_ready=False, last_rank=0, **fields)
        return assign_ranks(1, [restarting, create_report(1)], checkpoint, evicted, ())

    assert choose_agent(0.5) == [0]
    assert choose_agent(5.0) == [1]
    assert choose_agent(0.5, part_digests=()) == [1]
    assert choose_agent(0.5, evicted={0}) == [1]


@pytest.mark.parametrize(
    ("last_ranks", "evicted", "faulty_disks", "expected"),
    [
        ([0, 1, None], (), ("m0",), [2, 1]),
        ([0, None], (), ("m0",), [0, 1]),
        ([0, 1, None], (1,), ("m0",), [0, 2]),
        ([0, 1, None], (), ("m0", "m2"), [0, 1]),
    ],
)
def test_rank_leaves_a_faulty_disk_only_for_an_unneeded_healthy_spare(
    last_ranks, evicted, faulty_disks, expected
):
    reports = [create_report(key, last_rank=rank) for key, rank in enumerate(last_ranks)]
    reports = [replace(r, info=replace(r.info, machine=f"m{r.info.process_id}")) for r in reports]
    health = MachineHealth(faulty_disks=faulty_disks)
    assert assign_ranks(2, reports, None, evicted, (), health=health) == expected


@pytest.mark.parametrize(
    ("displaced_ranks", "broken_links"), [({1: "m1"}, ()), ({}, [frozenset((1, 2))])]
)
def test_vacated_faulty_disk_gets_no_other_rank_while_a_spare_is_left(
    displaced_ranks, broken_links
):
    reports = [create_report(key, last_rank=rank) for key, rank in enumerate([0, 1, None, None])]
    reports = [replace(r, info=replace(r.info, machine=f"m{r.info.process_id}")) for r in reports]
    health = MachineHealth(displaced_ranks=displaced_ranks, faulty_disks=("m0",))
    assert assign_ranks(2, reports, None, (), broken_links, health=health) == [2, 3]
