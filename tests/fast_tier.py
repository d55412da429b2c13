"""Selects the tests of `scripts/test --fast`: the first case of each of some files.

A file begins with the basic case of its subject, and a new file joins the tier by itself.
"""

import os
from fnmatch import fnmatch
from pathlib import Path

TEST_DIRECTORY = Path(__file__).parent
FILE_PATTERNS = (
    "unit/*",
    "simulation/*_scenarios.py",
    # These kill real processes: the leader, a rank's machine and the whole job.
    "cluster/faults/*_failover.py",
    "cluster/faults/*_adoption.py",
    "cluster/faults/*_restart.py",
)


def includes_file(path):
    return any(fnmatch(os.path.relpath(path, TEST_DIRECTORY), name) for name in FILE_PATTERNS)


def select_items(items):
    """Return the first item of each file that needs no S3 server."""
    items_by_path = {}
    for item in items:
        if "s3_server" not in item.fixturenames:
            items_by_path.setdefault(item.path, item)
    return list(items_by_path.values())
