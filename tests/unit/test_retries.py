import threading

import pytest

from stepmark.retries import call_with_retries


def test_cancelled_call_announces_no_retry(caplog):
    cancelled = threading.Event()

    def fail_after_cancellation():
        cancelled.set()
        raise OSError("connection reset")

    with pytest.raises(ConnectionError, match="cannot read shard-of-this-test"):
        call_with_retries(fail_after_cancellation, "cannot read shard-of-this-test", cancelled)
    assert "shard-of-this-test" not in caplog.text
