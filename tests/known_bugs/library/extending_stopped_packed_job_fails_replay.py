"""Raising `epochs` of a packed job that stopped near its end fails the replay check."""

from harness import IS_CONTROL, Job, run_test, write_jsonl

SOURCE = """
import stepmark


def train(worker):
    packed = stepmark.PackedDataset(stepmark.JsonlDataset("data.jsonl"), 8, pad_token=0)
    loader = stepmark.Loader(packed, global_batch_size=8, epochs=int(worker.args[0]))
    for batch in worker.steps({}, loader):
        worker.emit(f"{len(batch.ids)}\\n".encode())
"""


def test(directory):
    job = Job(directory, SOURCE)
    documents = [[index + 1] * (200 if index == 0 else 16) for index in range(40)]
    write_jsonl(directory / "data.jsonl", documents)
    job.run_expecting(75, 1, "--stop-at-step", 2 if IS_CONTROL else 15, "--", 1)
    code = job.run(1, "--allow-change", "args", "--", 2)
    return code != 0, f"exit {code}: {job.log.splitlines()[-1][:300]}"


run_test(test)
