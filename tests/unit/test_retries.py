import threading
from unittest.mock import Mock

import pytest

from stepmark import retries
from stepmark.retries import RETRY_DELAYS_SECONDS, call_with_retries


def test_cancelled_call_announces_no_retry(caplog):
    cancelled = threading.Event()

    def fail_after_cancellation():
        cancelled.set()
        raise OSError("connection reset")

    with pytest.raises(ConnectionError, match="cannot read shard-of-this-test"):
        call_with_retries(fail_after_cancellation, "cannot read shard-of-this-test", cancelled)
    assert "shard-of-this-test" not in caplog.text


@pytest.mark.parametrize(
    ("error", "is_cancelled_in_wait", "expected_type", "expected_delays", "expected_call_count"),
    [
        (
            OSError("reset"),
            False,
            ConnectionError,
            RETRY_DELAYS_SECONDS,
            len(RETRY_DELAYS_SECONDS) + 1,
        ),
        (OSError("reset"), True, ConnectionError, RETRY_DELAYS_SECONDS[:1], 1),
        (FileNotFoundError(), False, FileNotFoundError, (), 1),
        (SystemExit(), False, SystemExit, (), 1),
    ],
)
def test_retries_end_with_the_last_delay_a_cancellation_or_a_permanent_error(
    error, is_cancelled_in_wait, expected_type, expected_delays, expected_call_count
):
    function, cancelled = Mock(side_effect=error), threading.Event()
    cancelled.wait = Mock(return_value=is_cancelled_in_wait)
    with pytest.raises(expected_type):
        call_with_retries(function, "cannot read", cancelled)
    assert tuple(call.args[0] for call in cancelled.wait.call_args_list) == expected_delays
    assert function.call_count == expected_call_count


@pytest.fixture
def monitor(monkeypatch):
    monkeypatch.setattr(retries, "store_monitor", retries.StoreMonitor())
    return retries.store_monitor


@pytest.mark.parametrize(
    ("error", "has_reached_store"), [(OSError("503"), False), (RuntimeError("503"), True)]
)
def test_worker_waits_for_an_outage_of_any_length_and_names_it(monitor, error, has_reached_store):
    monitor.enable_waiting(has_reached_store)
    cancelled, waits = threading.Event(), []
    cancelled.wait = lambda seconds: waits.append((seconds, monitor.describe_outage(0)))
    function = Mock(side_effect=[error] * 1000 + [b"data"])
    assert call_with_retries(function, "cannot read 'a'", cancelled) == b"data"
    assert max(waits) == (retries.OUTAGE_DELAY_SECONDS, f"cannot read 'a': {error!r}")
    assert monitor.describe_outage(0) == ""


def test_worker_does_not_wait_for_a_wrong_setting_or_a_missing_file(monitor):
    monitor.enable_waiting(has_reached_store=False)
    cancelled = threading.Event()
    cancelled.wait = Mock(return_value=False)
    with pytest.raises(ConnectionError, match="no credentials"):
        call_with_retries(Mock(side_effect=RuntimeError("no credentials")), "", cancelled)
    call_with_retries(Mock(), "", cancelled)
    with pytest.raises(FileNotFoundError):
        call_with_retries(Mock(side_effect=FileNotFoundError), "", cancelled)
    assert monitor.describe_outage(0) == ""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="silent_store_blocks_commands")
def test_attempt_that_has_taken_many_minutes_is_not_retried(monitor, monkeypatch):
    """Each attempt advances the clock by 900 s, as a request to a silent store does."""
    function, cancelled = Mock(side_effect=TimeoutError), threading.Event()
    cancelled.wait = Mock(return_value=False)
    monkeypatch.setattr(retries, "time", Mock(monotonic=lambda: 900.0 * function.call_count))
    with pytest.raises(ConnectionError):
        call_with_retries(function, "cannot write", cancelled)
    assert function.call_count == 1
