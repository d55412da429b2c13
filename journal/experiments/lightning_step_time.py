"""The time of an optimizer update under Lightning alone and under Stepmark.

python journal/experiments/lightning_step_time.py WORKERS WIDTH UPDATES
"""

import functools
import os
import sys

import lightning
import torch
from launcher_comparison import TurnTimer, compare_launchers
from torch import nn
from torch.utils.data import DataLoader, Subset, TensorDataset


class Model(lightning.LightningModule):
    def __init__(self, width):
        super().__init__()
        self.layers = nn.Sequential(*(nn.Linear(width, width) for _ in range(4)))
        self.turns = TurnTimer()

    def training_step(self, batch, batch_index):
        if batch_index % 2 == 0:
            self.turns.begin_update()
        loss = self.layers(batch[0]).square().mean()
        self.log("loss", loss, on_epoch=True, sync_dist=True)
        return loss

    def configure_optimizers(self):
        return torch.optim.AdamW(self.parameters())


def fit_model(create_trainer, rank_count):
    width, updates = map(int, sys.argv[-2:])
    lightning.seed_everything(0)
    dataset = TensorDataset(torch.randn(1024, width))
    dataset = Subset(dataset, [index % 1024 for index in range(rank_count * 256 * updates)])
    options = {"logger": False, "enable_progress_bar": False, "enable_checkpointing": False}
    trainer = create_trainer(
        accelerator="cpu", devices=rank_count, max_epochs=1, accumulate_grad_batches=2, **options
    )
    trainer.fit(Model(width), DataLoader(dataset, 128, shuffle=True))


def train(worker):
    from stepmark.integrations.lightning import Trainer

    fit_model(functools.partial(Trainer, worker, save_variables=False), worker.world_size)


if __name__ == "__main__":
    if "RANK" in os.environ:
        fit_model(lightning.Trainer, int(os.environ["WORLD_SIZE"]))
    else:
        compare_launchers(__file__, *sys.argv[1:])
