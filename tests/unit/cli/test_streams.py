import os
import pty
import threading

from stepmark.cli import streams


def test_write_to_an_unread_terminal_ends_after_sigterm(monkeypatch):
    """A terminal reports POLLOUT with any room, so a write that follows it may block."""
    monkeypatch.setattr(streams, "READER_TIMEOUT_SECONDS", 0.1)
    monkeypatch.setattr(streams, "is_terminating", threading.Event())
    streams.is_terminating.set()
    master, terminal = pty.openpty()
    with open(terminal, "w") as stream:
        arguments = (stream, "line\n" * 100_000)
        writer = threading.Thread(target=streams.write_line, args=arguments, daemon=True)
        writer.start()
        writer.join(20)
        is_blocked = writer.is_alive()
        os.close(master)
    assert not is_blocked
