"""Keeps a running job from retiring a checkpoint, or from exiting, while a command reads it."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager

from stepmark.protocol.control import FINAL_STATES, Command
from stepmark.reader.job import Job

RENEWAL_SECONDS = 1.0


@contextmanager
def keep_readable(job: Job, step: int | None = None) -> Iterator[None]:
    """Also retain the checkpoint of step. Unlike a pin, this expires if the process is killed."""
    if job.local_dir and step is None:  # Its files stay readable.
        yield
        return
    commands = [] if step is None else [Command("lease", step)]
    is_done = threading.Event()

    def renew_periodically() -> None:
        while not is_done.wait(RENEWAL_SECONDS):
            job.renew_leases(commands)

    # A read that starts after the end does not delay the exit, or a polling client would forever.
    status = job.send_commands(commands)
    if job.local_dir is None and not (status and status.state in FINAL_STATES):
        commands.append(Command("read"))
        job.send_commands(commands)
    thread = threading.Thread(target=renew_periodically, daemon=True)
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()
