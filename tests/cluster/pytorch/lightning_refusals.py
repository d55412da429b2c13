"""The arguments and hooks that the adapter refuses, each with a pattern of its message."""

import lightning
import torch
from lightning.pytorch import callbacks
from lightning.pytorch.plugins.environments import LightningEnvironment
from torch.utils.data import DataLoader

RECORDS = torch.ones(4, 1)


class Model(lightning.LightningModule):
    def __init__(self, run_hook=lambda trainer: None):
        super().__init__()
        self.layer, self.run_hook = torch.nn.Linear(1, 1), run_hook

    def on_train_batch_start(self, batch, batch_index):
        return self.run_hook(self.trainer)

    def training_step(self, batch, batch_index):
        return self.layer(batch).sum()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters())


class IteratorModel(Model):
    def training_step(self, dataloader_iter):
        return super().training_step(*next(dataloader_iter)[:2])


class Stream(torch.utils.data.IterableDataset):
    def __iter__(self):
        return iter(RECORDS)


class OwnLoader(DataLoader):
    pass


REFUSED_ARGUMENTS = [
    ({"strategy": "ddp_spawn"}, "strategy='ddp_spawn'"),
    ({"accelerator": "gpu"}, "accelerator='gpu'"),
    ({"devices": 3}, "devices=3"),
    ({"max_time": "00:01:00:00"}, "max_time"),
    ({"reload_dataloaders_every_n_epochs": 1}, "reload_dataloaders_every_n_epochs"),
    ({"val_check_interval": "00:00:10:00"}, "val_check_interval"),
    ({"overfit_batches": 1}, "overfit_batches"),
    ({"ckpt_path": "last.ckpt"}, "ckpt_path='last.ckpt'"),
    ({"max_epochs": 0}, "no step to run"),
    ({"state": {"model": None}}, r"own keys \['model'\]"),
    ({"callbacks": callbacks.GradientAccumulationScheduler({1: 2})}, "GradientAccumulation"),
    ({"callbacks": callbacks.StochasticWeightAveraging(0.1)}, "StochasticWeightAveraging"),
    ({"plugins": LightningEnvironment()}, "Cluster"),
    ({"model": IteratorModel()}, "dataloader_iter"),
    ({"loader": DataLoader(Stream())}, "pass limit_train_batches"),
    ({"loader": OwnLoader(RECORDS)}, "OwnLoader"),
    ({"loader": [DataLoader(RECORDS), DataLoader(RECORDS)]}, "is a list"),
]
REFUSED_HOOKS = [
    (lambda trainer: -1, "returning -1 from on_train_batch_start"),
    (lambda trainer: trainer.callbacks.append(callbacks.Callback()), "trainer.callbacks"),
    (lambda trainer: setattr(trainer.fit_loop, "max_epochs", 3), "fit_loop.max_epochs"),
    (lambda trainer: setattr(trainer, "losses", []), "trainer.losses"),
    (
        lambda trainer: setattr(trainer, "optimizers", [trainer.model.configure_optimizers()]),
        "trainer.optimizers",
    ),
]
