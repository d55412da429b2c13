"""The time of an optimizer update under Lightning alone and under Stepmark.

python lightning_step_time.py RANKS WIDTH
stepmark run lightning_step_time.py:train --workers RANKS --dir run -- RANKS WIDTH
"""

import functools
import os
import statistics
import sys
import time

import lightning
import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

from stepmark.integrations.lightning import Trainer


class Model(lightning.LightningModule):
    def __init__(self, width):
        super().__init__()
        self.layers = nn.Sequential(*(nn.Linear(width, width) for _ in range(4)))
        self.times = []

    def on_train_batch_start(self, batch, batch_index):
        """Give all threads of a rank one core, and wait until the standbys have imported."""
        if (self.current_epoch, batch_index) == (0, 6):
            core = sorted(os.sched_getaffinity(0))[self.global_rank]
            for thread_id in os.listdir("/proc/self/task"):
                os.sched_setaffinity(int(thread_id), [core])
            time.sleep(12 if isinstance(self.trainer, Trainer) else 0)

    def training_step(self, batch, batch_index):
        if batch_index % 2 == 0:
            self.times.append(time.perf_counter())
        loss = self.layers(batch[0]).square().mean()
        self.log("loss", loss, on_epoch=True, sync_dist=True)
        return loss

    def configure_optimizers(self):
        return torch.optim.AdamW(self.parameters())


def fit_model(create_trainer):
    rank_count, width = map(int, sys.argv[1:])
    lightning.seed_everything(0)
    torch.set_num_threads(1)
    dataset = TensorDataset(torch.randn(rank_count * 128 * 2 * 12, width))
    options = {"logger": False, "enable_progress_bar": False, "enable_checkpointing": False}
    trainer = create_trainer(
        accelerator="cpu", devices=rank_count, max_epochs=2, accumulate_grad_batches=2, **options
    )
    trainer.fit(model := Model(width), DataLoader(dataset, 128, shuffle=True))
    seconds = [end - start for start, end in zip(model.times[5:], model.times[6:], strict=False)]
    if trainer.is_global_zero:
        print(f"median update: {1000 * statistics.median(seconds):.2f} ms")


def train(worker):
    fit_model(functools.partial(Trainer, worker))


if __name__ == "__main__":
    fit_model(lightning.Trainer)
