"""With shuffle=False, one empty document fails a packed job that has more streams than documents."""

from harness import IS_CONTROL, Job, run_test, write_jsonl

SOURCE = """
import stepmark


def train(worker):
    documents = stepmark.JsonlDataset("data.jsonl")
    packed = stepmark.PackedDataset(documents, 16, lambda record: list(record["text"].encode()))
    loader = stepmark.Loader(packed, global_batch_size=64, shuffle=False, epochs=None, max_steps=3)
    for batch in worker.steps({}, loader):
        worker.emit(f"{batch.records.shape}\\n".encode())
"""


def test(directory):
    job = Job(directory, SOURCE)
    texts = ["some text" if IS_CONTROL or index != 5 else "" for index in range(64)]
    write_jsonl(directory / "data.jsonl", [{"text": text} for text in texts])
    code = job.run(1, "--failure-timeout", 5)
    return code != 0, f"exit {code}: {job.get_error() if code else job.read_output()}"


run_test(test)
