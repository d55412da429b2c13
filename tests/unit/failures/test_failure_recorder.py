"""The limits on one host, and the log's bounds. The simulator covers several machines."""

from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.recovery.failure_recorder import FailureRecorder
from stepmark.coordinator.recovery.failures import FailureDiagnosis
from stepmark.coordinator.registry import Registry
from stepmark.coordinator.scheduling.assignment import MachineHealth, assign_ranks
from stepmark.protocol.agent import Failure
from stepmark.protocol.config import JobConfig
from stepmark.quorum.record import Checkpoint, Version
from tests.records import build_record
from tests.unit.failures.test_failure_detector import (
    GENERATION,
    STEP,
    create_detector,
    create_report,
)

RECORD = build_record(1, Version(1, 1), 1, (1, 2, 3))


def create_recorder(reports):
    registry = Registry(5.0)
    for report in reports:
        registry.add_report(0, report)
    return FailureRecorder(CoordinatorContext(reports[0].info, JobConfig(), registry))


def fail_first_rank(recorder, cause, step=STEP):
    reports = [create_report(0, failure=Failure(GENERATION, cause, step, "text"))]
    detector = create_detector()
    diagnosis = detector.diagnose_failure(0, reports, 1) or detector.diagnose_failure(1, reports, 2)
    return recorder.add_failure(RECORD, diagnosis, [reports[0].info], step, 0.0)


@pytest.mark.parametrize(
    ("cause", "limit"), [("exception", 3), ("exit", 12), ("fatal", 1), ("replay", 1), ("input", 1)]
)
def test_repeated_failure_at_one_step_stops_the_job(cause, limit):
    recorder = create_recorder(list(map(create_report, range(3))))
    for count in range(1, limit + 1):
        diagnosis = fail_first_rank(recorder, cause)
        assert diagnosis.stops_job == (count == limit)
    assert f"rank 0 at step {STEP}: text" in diagnosis.message


def test_crashes_at_different_steps_without_a_checkpoint_stop_the_job():
    recorder = create_recorder(list(map(create_report, range(3))))
    decisions = [fail_first_rank(recorder, "exit", step).stops_job for step in range(24)]
    assert decisions == [False] * 23 + [True]


def test_second_exit_at_one_step_moves_the_rank():
    reports = [create_report(0), replace(create_report(1), last_rank=None)]
    recorder = create_recorder(reports)
    for expected in reports:
        assert fail_first_rank(recorder, "exit").cause == "exit"
        health = recorder.create_attribution(RECORD).assess_machines()
        assert assign_ranks(1, reports, None, (), (), health=health) == [expected.info.process_id]


def test_spare_that_has_failed_replaces_a_straggler_but_no_worker_that_is_loading():
    reports = [replace(create_report(0), last_rank=None), replace(create_report(1), last_rank=0)]
    health = MachineHealth(failure_counts=Counter(["agent-0", "agent-1"]))
    assert assign_ranks(1, reports, None, {101}, (), health=health) == [100]
    reports[1] = replace(reports[1], worker_is_ready=False)
    assert assign_ranks(1, reports, None, (), (), health=health) == [101]


def test_input_error_that_every_rank_raises_is_attributed_only_to_its_origin():
    failure = Failure(GENERATION, "input", 0, "text")
    reports, detector = [create_report(r, failure=failure) for r in range(4)], create_detector()
    reports[2] = create_report(2, failure=replace(failure, peer_rank=2))
    assert (
        detector.diagnose_failure(0, reports, 1) or detector.diagnose_failure(1, reports, 2)
    ).ranks == (2,)


def test_log_stays_small_and_its_entries_expire():
    reports = list(map(create_report, range(512)))
    recorder, nodes = create_recorder(reports), [report.info for report in reports]
    for now in range(100):
        recorder.advance_clock(now, RECORD, is_running=True)
        recorder.add_failure(RECORD, FailureDiagnosis("lost", tuple(range(512)), ""), nodes, 5, 0.0)
    assert len(msgspec.msgpack.encode(recorder.log)) < 50_000
    recorder.advance_clock(4000, RECORD, is_running=True)
    assert len(recorder.log.entries) == 48
    record = RECORD.replace_index(checkpoints=(Checkpoint(6, 1, 1, 0.0, ()),))
    recorder.advance_clock(4000, record, is_running=True)
    failure_count = recorder._context.events.live_timeline.timeline.count_events("failure")
    assert (recorder.log.entries, failure_count) == ((), 100)
