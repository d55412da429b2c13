import pytest
from msgspec.structs import replace

from stepmark.coordinator.recovery.failures import FailureDetector, FailureHistory
from stepmark.coordinator.scheduling.assignment import assign_ranks
from stepmark.exchange.topology import get_peer_ranks
from stepmark.protocol.agent import AgentReport, Failure
from stepmark.protocol.config import JobConfig
from stepmark.protocol.progress import NOT_WAITING, WAITING_FOR_UNKNOWN_RANK, Progress
from stepmark.quorum.messages import NodeInfo

GENERATION = 3
STEP = 50


def create_report(rank, stalled_seconds=0.0, waiting_for=NOT_WAITING, failure=None, **progress):
    name = f"agent-{rank}"
    return AgentReport(
        info=NodeInfo(100 + rank, 1, name, name, name, (name, 1)),
        counter=1,
        generation=GENERATION,
        directive_sequence=1,
        job_id=1,
        record_sequence=1,
        worker_is_ready=True,
        environment={},
        load_error=None,
        last_rank=rank,
        part_digests=(),
        restoring=False,
        progress=replace(Progress(GENERATION, "stepping", STEP, 99, waiting_for), **progress),
        stalled_seconds=stalled_seconds,
        failure=failure,
    )


def create_detector(history=None, **settings):
    return FailureDetector(JobConfig(**settings), history or FailureHistory(), GENERATION)


def run_stall(
    detector, seconds=10_000, slow=(0,), world_size=4, age=0.0, compute_seconds=0, **progress
):
    """Stall the slow ranks, age seconds after the rollback point. Return when they are evicted."""
    for now in range(seconds):
        reports = [
            create_report(rank, now, **progress) if rank in slow else create_report(rank, now, 0)
            for rank in range(world_size)
        ]
        reports = [replace(r, idle_seconds=max(0, now - compute_seconds)) for r in reports]
        if diagnosis := detector.diagnose_failure(now, reports, age + now):
            assert (diagnosis.cause, diagnosis.ranks, diagnosis.stops_job) == (
                "straggler",
                slow,
                False,
            )
            return now
    assert not detector.diagnose_failure(
        seconds, list(map(create_report, range(world_size))), age + seconds
    )
    return None


@pytest.mark.parametrize("suspended", [False, True])
def test_stall_of_40_seconds_never_costs_more_than_waiting(suspended):
    for age in range(120):
        history = FailureHistory()
        rollback_seconds = age + history.recovery_seconds
        time = run_stall(create_detector(history), 41, age=age, suspended=suspended)
        if time is None:
            assert rollback_seconds >= 30
        else:
            assert time == (5 if suspended else 10)
            assert time + rollback_seconds < 40


@pytest.mark.parametrize(
    ("arguments", "expected_time"),
    [
        ({"age": 30}, 45),
        ({"compute_seconds": 10_000}, 600),
        ({"compute_seconds": 10_000, "slow": (0, 1, 2, 3)}, 1800),
        ({"compute_seconds": 5}, 15),
        ({"compute_seconds": 100}, 202),
        ({"age": 500}, 502),
        ({"slow": (0, 1)}, 10),
        ({"slow": (0, 1, 2)}, 100),
        ({"slow": (0, 1, 2, 3)}, 1800),
        ({"world_size": 1}, 1800),
        ({"world_size": 1, "suspended": True}, 5),
        ({"activity": "starting"}, 300),
        ({"activity": "finishing"}, 1800),
        ({"activity": "holding", "suspended": True}, 5),
    ],
)
def test_worker_that_never_returns_is_always_replaced(arguments, expected_time):
    history = FailureHistory()
    assert run_stall(create_detector(history), **arguments) == expected_time
    assert history.evicted == {100 + rank for rank in arguments.get("slow", (0,))}


@pytest.mark.parametrize(
    ("arguments", "expected_time"),
    [({"age": 500}, 3), ({"world_size": 1}, 3), ({"slow": (0, 1, 2)}, 30)],
)
def test_step_timeout_replaces_the_adaptive_rule(arguments, expected_time):
    assert run_stall(create_detector(step_timeout=3), **arguments) == expected_time


def test_rollback_cost_includes_the_current_step():
    reports = [create_report(0, 135), create_report(1, 15, waiting_for=0)]
    detector = create_detector()
    assert detector.diagnose_failure(0, reports, 135) is None
    assert (detector.lagging_ranks, detector.suspected_ranks) == ((0,), ())


def test_progress_sample_from_before_the_last_snapshot_is_no_stall():
    reports = [create_report(0, 40, suspended=True), create_report(1, 40, waiting_for=0)]
    assert create_detector().diagnose_failure(0, reports, 0.05) is None


def test_rank_is_suspected_at_half_of_its_timeout():
    detector = create_detector()
    detector.diagnose_failure(0, [create_report(0, 5), create_report(1, 5, waiting_for=0)], 5)
    assert detector.suspected_ranks == (0,)


def test_legitimately_slow_rank_is_not_evicted_in_a_loop():
    history = FailureHistory()
    times = [run_stall(create_detector(history), 100) for _ in range(3)]
    assert times == [10, 40, None]
    assert run_stall(create_detector(history), 150, step=STEP + 1) is None
    assert run_stall(create_detector(history), step=STEP + 2) == 198


def test_step_timeout_limits_a_rank_that_computes_only_if_it_is_alone():
    assert run_stall(create_detector(), 45, compute_seconds=45) is None
    assert run_stall(create_detector(step_timeout=3), 45, compute_seconds=45) is None
    assert run_stall(create_detector(step_timeout=3), compute_seconds=10_000) == 600
    assert run_stall(create_detector(step_timeout=3), compute_seconds=1) == 3
    assert run_stall(create_detector(step_timeout=3), 45, world_size=1, compute_seconds=45) == 3


def test_step_timeout_replaces_the_wait_for_a_rank_without_its_store():
    reports = [replace(create_report(0, 3), store_error="503"), create_report(1, 3, waiting_for=0)]
    assert create_detector().diagnose_failure(3, reports, 3) is None
    assert create_detector(step_timeout=3).diagnose_failure(3, reports, 3).ranks == (0,)


@pytest.mark.parametrize("activity", ["holding", "throttled"])
def test_rank_that_blocks_while_the_others_wait_for_a_checkpoint_is_a_straggler(activity):
    def diagnose_failure(seconds):
        reports = [create_report(0, seconds), create_report(1, seconds, activity=activity)]
        return create_detector().diagnose_failure(seconds, reports, seconds)

    assert diagnose_failure(9) is None
    assert (diagnose_failure(10).cause, diagnose_failure(10).ranks) == ("straggler", (0,))


def test_computation_beyond_the_limit_is_evicted_only_once():
    history, steps = FailureHistory(), (STEP, STEP, STEP + 100)
    times = [run_stall(create_detector(history), 900, compute_seconds=900, step=s) for s in steps]
    assert times == [600, None, None]


def test_ranks_that_wait_for_a_commit_are_no_stragglers():
    reports = [
        create_report(0, 9999, activity="holding"),
        create_report(1, 9999, activity="holding"),
    ]
    assert create_detector().diagnose_failure(0, reports, 9999) is None


def test_failed_link_is_identified_and_avoided():
    history = FailureHistory()
    detector, peers = create_detector(history), [1, 3, 3, 1]
    reports = [create_report(rank, 9, peer) for rank, peer in enumerate(peers)]
    assert detector.diagnose_failure(9, reports, 9) is None
    reports = [replace(report, stalled_seconds=10) for report in reports]
    diagnosis = detector.diagnose_failure(10, reports, 10)
    assert (diagnosis.cause, diagnosis.ranks) == ("link", (1, 3))
    order = assign_ranks(4, reports, None, (), history.list_broken_links(10))
    assert order.index(103) not in get_peer_ranks(order.index(101), 4)
    assert not history.list_broken_links(1000)


def test_external_collective_gets_a_longer_timeout_each_time():
    history = FailureHistory()
    for timeout in (40, 160):
        for seconds in (timeout - 1, timeout):
            reports = [create_report(rank, seconds, WAITING_FOR_UNKNOWN_RANK) for rank in (0, 1)]
            diagnosis = create_detector(history).diagnose_failure(0, reports, seconds)
            assert bool(diagnosis) == (seconds == timeout)
    assert not history.broken_links


def test_exchange_error_is_attributed_to_the_link_only_once_the_peer_has_reported_twice():
    history = FailureHistory()
    detector = create_detector(history)
    first = create_report(0, failure=Failure(GENERATION, "exchange", STEP, "reset", 1))
    for now, counter in enumerate((1, 1, 2, 2)):
        assert (
            detector.diagnose_failure(now, [first, replace(create_report(1), counter=counter)], 1)
            is None
        )
    assert not history.broken_links
    diagnosis = detector.diagnose_failure(4, [first, replace(create_report(1), counter=3)], 1)
    assert (diagnosis.cause, diagnosis.ranks) == ("link", (0, 1))


def test_exit_of_a_peer_explains_an_exchange_error():
    history = FailureHistory()
    detector = create_detector(history)
    reports = [create_report(0, failure=Failure(GENERATION, "exchange", STEP, "reset", 1))]
    assert detector.diagnose_failure(0, [*reports, create_report(1)], 1) is None
    reports.append(create_report(1, failure=Failure(GENERATION, "exit", STEP, "killed")))
    diagnosis = detector.diagnose_failure(0.1, reports, 1)
    assert (diagnosis.cause, diagnosis.ranks, history.broken_links) == ("exit", (1,), {})


def test_failure_of_an_older_generation_is_ignored():
    reports = [create_report(0, failure=Failure(GENERATION - 1, "exit", STEP, "killed"))]
    assert create_detector().diagnose_failure(0, reports, 1) is None


def test_agent_that_never_joins_is_evicted():
    reports = [create_report(0), replace(create_report(1), generation=GENERATION - 1)]
    assert create_detector().diagnose_failure(0, reports, 19) is None
    assert create_detector().diagnose_failure(0, reports, 20).ranks == (1,)


def test_tolerated_wait_survives_a_late_report_of_the_slow_rank():
    history = FailureHistory()
    history.counts["straggler", STEP] = 1
    detector = create_detector(history, step_timeout=1)
    for reports in (
        [create_report(0, 1.9), create_report(1, 1.9, 0)],
        [create_report(0, 1.9), create_report(1, 0.01, 0, step=STEP + 1)],
        [create_report(0, step=STEP + 1), create_report(1, step=STEP + 1)],
    ):
        assert not detector.diagnose_failure(2.0, reports, 2.0)
    assert history.longest_tolerated_wait == 1.9
