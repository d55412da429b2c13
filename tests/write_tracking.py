"""Marks the tests that need the kernel's asynchronous write protection, or fanotify."""

import shutil
import tempfile
from pathlib import Path

import pytest

from stepmark.data.index.own_writes import OwnWrites
from stepmark.state.memory.write_tracking import WriteTracker


def is_write_tracking_available():
    try:
        WriteTracker().close()
    except OSError:
        return False
    return True


needs_write_tracking = pytest.mark.skipif(
    not is_write_tracking_available(), reason="needs Linux 6.7 and the userfaultfd system call"
)


def has_fanotify():
    (writes := OwnWrites()).watch_directories([directory := tempfile.mkdtemp()])
    Path(directory, "probe").touch()
    names = writes.read_entries()
    writes.close()
    shutil.rmtree(directory)
    return bool(names)


needs_fanotify = pytest.mark.skipif(not has_fanotify(), reason="needs the fanotify system calls")
