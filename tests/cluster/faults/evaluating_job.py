"""Rank 0 computes alone in steps 1 and 2: first itself, then in a thread's child process."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import stepmark

COMPUTE = "import time\nend = time.monotonic() + {}\nwhile time.monotonic() < end: pass"


def train(worker):
    code = COMPUTE.format(float(worker.args[0]))
    dataset = stepmark.GeneratedDataset(np.copy, record_count=4 * worker.world_size)
    for batch in worker.steps({}, stepmark.Loader(dataset, batch_size=1, seed=1)):
        if (worker.rank, batch.step) == (0, 1):
            exec(code, {})
        if (worker.rank, batch.step) == (0, 2):
            ThreadPoolExecutor().submit(subprocess.run, [sys.executable, "-c", code]).result()
