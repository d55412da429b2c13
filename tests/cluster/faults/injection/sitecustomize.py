"""Disk faults for storage nodes whose PYTHONPATH has this directory.

The file $DISK_FAULT_DIRECTORY/NODE_NAME names the node's current fault. Each call that a fault
affects appends one byte to NODE_NAME.fired.
"""

import errno
import os
import sys
import time
from pathlib import Path

FAULTS = {
    "failing_fsync": ("fsync", "", errno.EIO),
    "failing_fragment_fsync": ("fsync", "/incoming/", errno.EIO),
    "full": ("pwrite", "/incoming/", errno.ENOSPC),
    "entirely_full": ("fsync", "", errno.ENOSPC),
    "stalled": ("pwrite", "/incoming/", None),
    "hung_reads": ("pread", "/control", None),
    "logged_reads": ("preadv", "/fragments/", 0),
}
"""The function, a substring of the affected paths, and the error: 0 for none, None to block."""


def read_fault(fault_path):
    try:
        return fault_path.read_text()
    except FileNotFoundError:
        return ""


def inject_faults(function_name, fault_path):
    original = getattr(os, function_name)

    def call_with_faults(descriptor, *arguments):
        fault = read_fault(fault_path)
        affected_name, substring, error_number = FAULTS.get(fault, (None, "", None))
        if affected_name == function_name and substring in os.readlink(
            f"/proc/self/fd/{descriptor}"
        ):
            with fault_path.with_suffix(".fired").open("ab") as log:
                log.write(b".")
            if error_number:
                raise OSError(error_number, os.strerror(error_number))
            while error_number is None and read_fault(fault_path) == fault:
                time.sleep(0.02)
        return original(descriptor, *arguments)

    setattr(os, function_name, call_with_faults)


if sys.orig_argv[-1].startswith("storage-"):
    for name in ("fsync", "pwrite", "pread", "preadv"):
        inject_faults(name, Path(os.environ["DISK_FAULT_DIRECTORY"]) / sys.orig_argv[-1])
