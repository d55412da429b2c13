"""What a process without a generation reports about its exception."""

from types import SimpleNamespace

import pytest

from stepmark.protocol.prestart import Forecast
from stepmark.protocol.worker import WorkerDirective
from stepmark.worker.startup import Startup


def test_exception_of_an_early_process_is_redacted(monkeypatch, capsys):
    def end_process(_condition):
        raise InterruptedError

    monkeypatch.setenv("HF_TOKEN", token := "hf_" + "a1" * 300)  # Longer than the reason's limit.
    messages, config = [], SimpleNamespace(job=SimpleNamespace(args=()))
    link = SimpleNamespace(send=messages.append, wait_until=end_process)
    startup = Startup(config, link, WorkerDirective(forecast=Forecast(0, 1, None)), None)
    with pytest.raises(InterruptedError):
        startup.report_error(ValueError(f"{token} for https://user:hunter22@host/path"))
    for text in (messages[0].reason, capsys.readouterr().err):
        assert "ValueError: *** for https://" in text
        assert "a1a1" not in text and "hunter22" not in text
