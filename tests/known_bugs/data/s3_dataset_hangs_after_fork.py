"""An S3 dataset that is read in a forked loader process makes the job wait without end.

A map-style dataset of a StatefulDataLoader with one loader process calls read_records.
--control reads the same shard from a local file.
"""

import functools
import operator
import time

from harness import IS_CONTROL, Job, SetupError, run_test, write_jsonl
from s3_store import BUCKET, get_storage_options, start_server

SOURCE = """
    import json
    import stepmark
    from stepmark.integrations.torch import TorchLoader
    from torchdata.stateful_dataloader import StatefulDataLoader

    class Records:
        def __init__(self):
            self.inner = stepmark.JsonlDataset({path!r}, storage_options={options!r})
            self.length = sum(self.inner.get_shard_sizes())

        def __len__(self):
            return self.length

        def __getitem__(self, index):
            return self.inner.read_records([index])[0]

    def train(worker):
        loader = StatefulDataLoader(Records(), batch_size=10, num_workers=1)
        for batch in worker.steps(dict(), TorchLoader(loader)):
            worker.emit(json.dumps(batch.records.tolist()).encode() + b"\\n")
"""
TIMEOUT_SECONDS = 120


def check_progress(directory):
    write_jsonl(directory / "0.jsonl", range(100))
    path, options = "0.jsonl", None
    if not IS_CONTROL:
        port, filesystem = start_server(directory / "s3")
        filesystem.pipe(f"{BUCKET}/0.jsonl", (directory / "0.jsonl").read_bytes())
        path, options = f"s3://{BUCKET}/0.jsonl", get_storage_options(port)
    job = Job(directory, SOURCE.format(path=path, options=options), workers=1)
    job.start()
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while job.process.poll() is None and time.monotonic() < deadline:
        time.sleep(0.5)
    if job.process.poll() is None:
        retry_count = job.read_log().count("not fork-safe")
        if not retry_count:
            raise SetupError(job.read_log())
        status = job.run_command("status").stdout.partition("\n")[0]
        return True, f"no step in {TIMEOUT_SECONDS} s, {retry_count} retries; status: {status}"
    if job.process.returncode:
        if "UsageError" not in job.read_log():
            raise SetupError(job.read_log())
        return False, "the job was refused"
    values = functools.reduce(operator.iadd, job.read_output()[0], [])
    return values != list(range(100)), f"the job finished with {len(values)} of 100 records"


run_test(check_progress)
