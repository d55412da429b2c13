"""A job that stops inside its second update. Its arguments are a batch type and an update count."""

import sys
from pathlib import Path

import lightning
import torch
from tokenizers import Encoding
from torch.utils.data import DataLoader
from transformers import BatchEncoding

from stepmark.integrations.lightning import Trainer


class StoppingModule(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(1, 1)

    def training_step(self, batch, batch_index):
        self.trainer.should_stop = batch_index == 2
        return self.layer(batch["input"]).sum()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=0.1)


def collate_records(records):
    batch = {"input": torch.tensor([records]).float()}
    return BatchEncoding(batch, encoding=Encoding()) if sys.argv[1] == "encoding" else batch


def train(worker):
    lightning.seed_everything(0)
    options = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    trainer = Trainer(worker, max_epochs=1, accumulate_grad_batches=2, **options)
    loader = DataLoader(range(2 * int(sys.argv[2])), collate_fn=collate_records)
    trainer.fit(StoppingModule(), loader)
    Path("result").write_text(str(trainer.global_step))
