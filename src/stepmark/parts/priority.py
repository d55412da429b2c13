"""CPU priority of background threads."""

import os
import threading


def lower_thread_priority(niceness: int) -> None:
    """Linux applies a nice value to one thread. Threads that it starts later inherit the value."""
    thread_id = threading.get_native_id()
    if os.getpriority(os.PRIO_PROCESS, thread_id) < niceness:
        os.setpriority(os.PRIO_PROCESS, thread_id, niceness)
