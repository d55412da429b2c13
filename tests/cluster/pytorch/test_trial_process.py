"""The forked process that tries a loader's seek."""

import multiprocessing
import time
from pathlib import Path

import pytest

from tests.cluster.harness import wait_until

trial_process = pytest.importorskip("stepmark.integrations.torch.trial_process")


def has_exited(pid):
    try:
        return "State:\tZ" in Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return True


def test_trial_leaves_no_child_process():
    def start_child(report_progress):
        child = multiprocessing.Process(target=time.sleep, args=(120,))
        child.start()
        return child.pid

    pid = trial_process.run_trial(start_child, lambda done, total: None)
    assert type(pid) is int
    wait_until(lambda: has_exited(pid))
