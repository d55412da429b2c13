"""Each step sets an attribute of the dataset, which is in the state, for the next batch."""

from project.regression import emit_values
from torch.utils.data import Dataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class ScaledNumbers(Dataset):
    scale = 1

    def __len__(self):
        return 64

    def __getitem__(self, index):
        return index * self.scale

    def state_dict(self):
        return {"scale": self.scale}

    def load_state_dict(self, saved):
        self.scale = saved["scale"]


def train(worker):
    dataset = ScaledNumbers()
    loader = StatefulDataLoader(dataset, batch_size=4)
    for batch in worker.steps({"dataset": dataset}, TorchLoader(loader, epochs=2)):
        emit_values(worker, batch.step, batch.records)
        dataset.scale += batch.step % 3 == 0
