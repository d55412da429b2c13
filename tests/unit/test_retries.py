import threading
from unittest.mock import Mock

import pytest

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
