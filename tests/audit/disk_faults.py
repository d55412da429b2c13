"""Disks that are slow, stall or fail fsync. A probe in each storage node injects the effect."""

import json
import time
from contextlib import ExitStack, contextmanager

from tests.audit.damage import choose_nodes
from tests.audit.faults import FAULT_WEIGHTS, register_fault
from tests.audit.gate_faults import request_checkpoints_until
from tests.audit.startup_faults import kill_entered_worker, list_entries


@contextmanager
def degrade_disks(run, indexes, delay_seconds, has_errors=False):
    names = [f"disk-{run.deployment.get_storage_name(i).partition('/')[0]}" for i in indexes]
    for name in names:
        run.write_control_file(name, json.dumps([delay_seconds, has_errors]))
    yield
    for name in names:
        (run.directory / name).unlink(missing_ok=True)


@register_fault(FAULT_WEIGHTS, 4)
def degrade_fsync(run, rng):
    run.wait_until_restart_is_tolerated()
    indexes, effect = (
        choose_nodes(rng),
        rng.choice([(0.2, False), (0.7, False), (3, False), (0, True)]),
    )
    with degrade_disks(run, indexes, *effect):
        time.sleep(rng.uniform(2, 8))
    return [indexes, *effect]


@register_fault({}, 0)
def kill_worker_during_overlap(run, rng):
    """A slow disk prolongs an upload until newer local snapshots are complete."""
    with ExitStack() as slow_disks:
        slow_disks.enter_context(degrade_disks(run, choose_nodes(rng), 0.15))
        with request_checkpoints_until(run, "local set during an upload") as is_overlapping:
            slow_disks.close()
            if is_overlapping:
                kill_entered_worker(run, rng, list_entries(run))
    return is_overlapping or None
