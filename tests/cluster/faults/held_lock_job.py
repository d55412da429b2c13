"""A job whose first generation leaves a module-level lock held on rank 0."""

import threading
import time
from pathlib import Path

import stepmark
from tests.cluster.permits import wait_for_permit

LOCK = threading.Lock()
STEP_COUNT = 6


def train(worker):
    with LOCK:
        dataset = stepmark.GeneratedDataset(lambda ids: ids, record_count=2 * STEP_COUNT)
    fault_path = Path(worker.args[0])
    for batch in worker.steps({}, stepmark.Loader(dataset, batch_size=1)):
        wait_for_permit(worker)
        if batch.step == 3 and not fault_path.exists():
            while not fault_path.with_suffix(".gate").exists():
                time.sleep(0.01)
            if worker.rank == 0:
                LOCK.acquire()
            with worker.unverified():
                worker.all_reduce(0)
            if worker.rank == 1:
                fault_path.touch()
                raise RuntimeError("injected error")
        worker.emit(b"%d\n" % batch.step)
