"""Jobs whose steps do what version 3 of the input rules restricts."""

from pathlib import Path

import stepmark


def read_written_shards(worker):
    directory, is_listed = Path(worker.args[0]), worker.args[1] == "list"
    for step in worker.steps({}, range(3)):
        paths = [directory / f"{index}.jsonl" for index in range(step + 1)]
        paths[-1].write_text(f"{step}\n")
        dataset = stepmark.JsonlDataset(paths if is_listed else directory / "*.jsonl")
        worker.emit(f"{dataset.read_records(range(sum(dataset.get_shard_sizes())))}".encode())


def compile_shapes(worker):
    import torch

    def create_kernel(module, inputs):
        """Like a tuned kernel, it depends on the size for which it was compiled."""
        size = inputs[-1].numel()
        return lambda *_: [torch.tensor(size)]

    function = torch.compile(lambda values: values.sum(), backend=create_kernel)
    for step in worker.steps({}, range(3), process_local=["function"]):
        worker.emit(b"%d" % function(torch.ones(step + 3)))
