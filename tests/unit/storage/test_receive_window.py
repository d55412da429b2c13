"""The slots that limit a holder's credits."""

import math
import time

from stepmark.parts.messages import MIN_WINDOW_SIZE
from stepmark.protocol.gate import Gate, create_gate
from stepmark.storage.credits import ReceiveWindow

OWNERS = range(40)


def create_window(guard_time):
    gate = Gate(create_gate(1))
    gate.close_between(guard_time, math.inf)
    return ReceiveWindow(gate)


def test_window_is_small_only_near_the_exchange():
    window = create_window(time.monotonic() + 1e6)
    assert all(window.acquire_slot(owner, 0) for owner in OWNERS)
    assert all(window.renew_slot(owner) for owner in OWNERS)
    window.gate.close_between(time.monotonic(), math.inf)
    assert sum(window.renew_slot(owner) for owner in OWNERS) == MIN_WINDOW_SIZE


def test_released_slot_goes_to_another_stream():
    window = create_window(time.monotonic())
    assert sum(window.acquire_slot(owner, 0) for owner in OWNERS) == MIN_WINDOW_SIZE
    window.release_slot(0)
    assert window.acquire_slot(OWNERS[-1], 0) and not window.acquire_slot(0, 0)


def test_credits_of_busy_senders_do_not_stop_one_that_sends():
    window = create_window(time.monotonic())
    assert all(window.acquire_slot(owner, 0) for owner in range(MIN_WINDOW_SIZE))
    assert window.renew_slot(OWNERS[-1])
