import functools
import itertools
import operator

import pytest
from stepmark.worker.boundary import CheckpointSchedule, OutputBuffer

from stepmark.protocol.agent import Permit
from stepmark.protocol.config import OUTPUT_SEGMENT_BYTES

PERMITS = (None, Permit(1), Permit(1, due=True), Permit(1, due=True, hold=True))


def exchange_control(schedules, permits):
    control = functools.reduce(
        operator.or_, map(CheckpointSchedule.create_control, schedules, permits)
    )
    for schedule in schedules:
        schedule.observe_control(control)


@pytest.mark.parametrize(("step", "requested"), [(9, False), (9, True), (10, False)])
def test_ranks_agree_whatever_permits_they_have_seen(step, requested):
    for permits in itertools.product(PERMITS, repeat=3):
        schedules = [CheckpointSchedule(5) for _ in permits]
        schedules[1].requested = requested
        exchange_control(schedules, permits)
        is_requested = requested or step == 10
        assert {s.is_blocked(step) for s in schedules} == {is_requested and None in permits}
        expected = None
        if None not in permits and (is_requested or any(permit.due for permit in permits)):
            expected = (1, any(permit.hold for permit in permits))
        assert {schedule.decide(step) for schedule in schedules} == {expected}


def test_request_stays_pending_until_a_new_permit_arrives():
    schedule = CheckpointSchedule(None)
    schedule.record_snapshot(1)
    schedule.requested = True
    decisions = []
    for attempt in (1, 2):
        exchange_control([schedule], [Permit(attempt)])
        decisions.append(schedule.decide(attempt))
    assert decisions == [None, (2, False)]


def test_output_buffer_drops_only_committed_full_segments():
    output = OutputBuffer(b"ab", committed_size=12)
    output.data += b"cd"
    output.commit(14)
    assert (output.offset, output.data) == (10, b"abcd")
    output.data += bytes(OUTPUT_SEGMENT_BYTES) + b"later"
    output.commit(14 + OUTPUT_SEGMENT_BYTES)
    assert (output.offset, output.data) == (14 + OUTPUT_SEGMENT_BYTES, b"later")
