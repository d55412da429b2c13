"""A TorchLoader resumes after its memory-mapped file was rewritten with two ranges exchanged.

--in-memory loads the file without a mapping. --control rewrites the file with the same records.
"""

import sys

import numpy as np
from harness import IS_CONTROL, Job, SetupError, run_test

SOURCE = """
    import json
    import os
    import time
    import numpy as np
    from stepmark.integrations.torch import TorchLoader
    from torchdata.stateful_dataloader import StatefulDataLoader

    class Records:
        def __init__(self):
            self.values = np.load("records.npy", mmap_mode={mmap_mode!r})

        def __len__(self):
            return len(self.values)

        def __getitem__(self, index):
            return int(self.values[index])

    def train(worker):
        loader = TorchLoader(StatefulDataLoader(Records(), batch_size=10), 1)
        for batch in worker.steps(dict(), loader):
            if os.path.exists("slow"):
                time.sleep(0.05)
            worker.emit(json.dumps(batch.records.tolist()).encode() + b"\\n")
"""
RECORD_COUNT = 10_000


def check_resume(directory):
    values = np.arange(RECORD_COUNT)
    np.save(directory / "records.npy", values)
    (directory / "slow").touch()
    job = Job(directory, SOURCE.format(mmap_mode=None if "--in-memory" in sys.argv else "r"), 1)
    job.start("--checkpoint-steps", "10")
    job.wait_for_commit(30)
    job.stop()
    (directory / "slow").unlink()
    if not IS_CONTROL:
        values = np.r_[values[-100:], values[100:-100], values[:100]]
    np.save(directory / "records.npy", values)
    if job.run():
        if "--allow-change dataset" not in job.read_log():
            raise SetupError(job.read_log())
        return False, "the resume was refused"
    applied = [value for line in job.read_output()[0] for value in line]
    missing_count = RECORD_COUNT - len(set(applied))
    return missing_count > 0, (
        f"exit code 0, {missing_count} records were skipped and {len(applied) - len(set(applied))} repeated"
    )


run_test(check_resume)
