"""A job whose dataset and faults depend on MACHINE_INDEX, which differs between launchers."""

import errno
import json
import os
import signal
import time
from pathlib import Path

import stepmark
from stepmark import retries
from stepmark.data import layout
from stepmark.worker import store_outages

CONTROL = Path(os.environ["CONTROL_DIRECTORY"])
SETTINGS = json.loads((CONTROL / "settings.json").read_text())
MACHINE_INDEX = os.environ["MACHINE_INDEX"]
# Otherwise the loader would read the whole of a small dataset before the first step.
layout.MAX_WINDOW_BLOCKS = layout.MIN_WINDOW_BLOCKS
stepmark.JsonlDataset.max_read_ahead_records = 0
if "retry_delay" in SETTINGS:
    import s3fs

    s3fs.S3FileSystem.retries = 1
    retries.RETRY_DELAYS_SECONDS = (SETTINGS["retry_delay"],)
    store_outages.PROBE_TIMEOUTS = SETTINGS.get("probe_timeouts", store_outages.PROBE_TIMEOUTS)


def inject_fault(worker, step):
    if (CONTROL / f"bug-{worker.rank}-{step}").exists():
        raise KeyError("a bug")
    if step >= 300 and (CONTROL / f"io-error-{MACHINE_INDEX}").exists():
        raise OSError(errno.EIO, os.strerror(errno.EIO))
    if (flag := CONTROL / f"kill-{MACHINE_INDEX}-{step}").exists():
        flag.unlink()
        os.kill(os.getpid(), signal.SIGKILL)
    pass_gate(f"step-{step}")


def pass_gate(name):
    while (CONTROL / f"gate-{name}").exists():
        time.sleep(0.01)


def train(worker):
    pass_gate("start")
    pattern = SETTINGS["pattern"].format(machine=MACHINE_INDEX)
    dataset = stepmark.JsonlDataset(pattern, storage_options=SETTINGS.get("storage_options"))
    state = {"total": 0}
    for batch in worker.steps(state, stepmark.Loader(dataset, batch_size=1, shuffle=False)):
        inject_fault(worker, batch.step)
        if (CONTROL / f"read-{worker.rank}-{batch.step}").exists():
            dataset.read_records([0])
        state["total"] += worker.all_reduce(sum(record["value"] for record in batch.records))
        worker.emit(b"%d %d\n" % (batch.records[0]["value"], state["total"]))
        if (CONTROL / "slow").exists():
            time.sleep(0.2)
