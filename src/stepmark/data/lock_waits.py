"""Tells a thread that is blocked on a lock from one that waits for another thread's work."""

import os
import sys
import threading
import traceback
from contextlib import suppress
from pathlib import Path
from types import FrameType

from stepmark.state.sources import is_installed_module


def describe_lock_wait(thread: threading.Thread) -> list[str | None] | None:
    """Return a value that changes whenever `thread`, or one that it may wait for, runs.

    Return None if one of them sleeps or does I/O, or if the wait has a timeout. The kernel does not
    name the thread that ends a wait. So a wait on a condition may be for any thread but Stepmark's,
    and any wait may be for a library's native thread.
    """
    frames, threads = sys._current_frames(), threading.enumerate()
    awaited, frame = [thread], frames.get(thread.ident or 0)
    if frame and frame.f_globals is vars(threading):
        if frame.f_locals.get("timeout") not in (None, -1):
            return None
        awaited += [
            other
            for other in threads
            if other is not threading.current_thread()
            if other.ident in frames and not _is_own_thread(frames[other.ident])
        ]
    if not all(_is_in_lock_wait(other.native_id) for other in awaited):
        return None
    native_ids = _list_task_ids() - {other.native_id for other in threads}
    task_ids = [*(other.native_id for other in awaited), *sorted(native_ids)]
    return [_read_task_file(task_id, "schedstat") for task_id in task_ids]


def _is_own_thread(innermost: FrameType) -> bool:
    names = [str(frame.f_globals.get("__name__")) for frame, _ in traceback.walk_stack(innermost)]
    others = [name for name in names if not name.startswith("stepmark.")]
    return len(others) < len(names) and all(map(is_installed_module, others))


def _is_in_lock_wait(task_id: int | None) -> bool:
    function = _read_task_file(task_id, "wchan")  # It is 0 if the kernel has no symbols.
    return function in (None, "0") or "futex" in str(function)


def _list_task_ids() -> set[int]:
    with suppress(OSError):
        return set(map(int, os.listdir("/proc/self/task")))
    return set()


def _read_task_file(task_id: int | None, name: str) -> str | None:
    with suppress(OSError):
        return Path(f"/proc/self/task/{task_id}/{name}").read_text()
    return None
