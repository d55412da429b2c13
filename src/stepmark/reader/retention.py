"""Keeps a running job from retiring a checkpoint, or from exiting, while a command reads it."""

import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager

from stepmark.protocol.control import FINAL_STATES, Command, JobStatus
from stepmark.reader.job import Job

RENEWAL_SECONDS = 1.0


@contextmanager
def keep_readable(job: Job, step: int | None = None) -> Iterator[None]:
    """Also retain the checkpoint of step. Unlike a pin, this expires if the process is killed.

    Enter it without step before the first get_view, which may wait for a failover.
    """
    if job.local_dir and step is None:  # Its files stay readable.
        yield
        return
    commands = [] if step is None else [Command("lease", step)]
    is_done = threading.Event()

    def renew_periodically() -> None:
        while not is_done.wait(RENEWAL_SECONDS):
            job.renew_leases(commands)

    def acquire_leases(send: Callable[[Sequence[Command]], JobStatus | None]) -> None:
        """A read that starts after the end must not delay the exit, or a polling client would."""
        status = send(commands)
        has_ended = status and status.state in FINAL_STATES
        if not (job.local_dir or has_ended or Command("read") in commands):
            commands.append(Command("read"))
            send(commands)

    acquire_leases(job.renew_leases)  # The job may end before a silent leader's reply times out.
    thread = threading.Thread(target=renew_periodically, daemon=True)
    thread.start()
    try:
        acquire_leases(job.send_commands)
        yield
    finally:
        is_done.set()
        thread.join()
        if Command("read") in commands:
            job.renew_leases([Command("read", is_last=True)])
