"""CPU priority of background threads."""

import os
import threading

BACKGROUND_NICENESS = 10


def lower_thread_priority() -> None:
    """Linux applies a nice value to one thread. Threads that it starts later inherit the value."""
    thread_id = threading.get_native_id()
    if os.getpriority(os.PRIO_PROCESS, thread_id) < BACKGROUND_NICENESS:
        os.setpriority(os.PRIO_PROCESS, thread_id, BACKGROUND_NICENESS)
