"""A job that writes to a file of a long list. Its arguments are a directory and a step."""

from pathlib import Path

from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader, record_variables

record_variables._SCAN_SECONDS = -1  # Only the last snapshot reads more than one change time.


class FileDataset:
    def __init__(self, directory):
        self.paths = sorted(Path(directory).iterdir())

    def __len__(self):
        return len(self.paths)

    def __getitem__(self, index):
        return int(self.paths[index].name)


def train(worker):
    dataset = FileDataset(worker.args[0])
    for batch in worker.steps({}, TorchLoader(StatefulDataLoader(dataset, batch_size=20))):
        if batch.step == int(worker.args[1]):
            dataset.paths[-2].write_text("visited")  # It is outside the sample of 32 files.
        worker.emit(b"%d " % batch.records[0])
