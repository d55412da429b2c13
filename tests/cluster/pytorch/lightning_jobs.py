"""One Lightning script, with and without Stepmark. Its only argument is a JSON object of settings.

`kills` lists [step, rank]: that rank kills itself in that step, once, after the preceding
checkpoint has committed.
"""

import functools
import hashlib
import json
import os
import signal
import sys
import time
from pathlib import Path

import lightning
import torch
import torchmetrics
from lightning.pytorch import callbacks
from lightning.pytorch.loggers.logger import DummyLogger
from torch import nn
from torch.utils.data import DataLoader, Dataset, IterableDataset

from stepmark.integrations.lightning import Trainer
from stepmark.worker.machine import WorkerPhase
from stepmark.worker.worker import get_session

CLASS_COUNT = 3


class Points(Dataset):
    def __init__(self, count, seed, noise=0.0):
        self.inputs = torch.randn(count, 6, generator=torch.Generator().manual_seed(seed))
        self.noise = noise

    def __len__(self):
        return len(self.inputs)

    def __getitem__(self, index):
        inputs = self.inputs[index]
        noise = self.noise * torch.randn(6) if self.noise else 0
        return inputs + noise, inputs[:CLASS_COUNT].argmax()


class NoisyPoints(Points):
    def __init__(self, count, generator):
        super().__init__(count, 2)
        self.generator = generator

    def __getitem__(self, index):
        inputs, label = super().__getitem__(index)
        return inputs + 0.1 * torch.randn(6, generator=self.generator), label


class PointStream(IterableDataset):
    def __init__(self, seed):
        self.seed, self.epoch = seed, 0

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __iter__(self):
        generator = torch.Generator().manual_seed(100 * self.seed + self.epoch)
        while True:
            inputs = torch.randn(6, generator=generator)
            yield inputs, inputs[:CLASS_COUNT].argmax()


class PointData(lightning.LightningDataModule):
    def __init__(self, settings):
        super().__init__()
        self.settings = settings
        self.generator = torch.Generator().manual_seed(2)

    def prepare_data(self):
        Path(self.settings["directory"], f"prepared-{self.trainer.global_rank}").touch()

    def setup(self, stage):
        self.points = Points(54, 1, self.settings.get("noise", 0.0))

    def train_dataloader(self):
        process_count = self.settings.get("loader_processes", 0)
        if self.settings.get("stream"):
            return DataLoader(PointStream(self.trainer.global_rank), 4)
        return DataLoader(self.points, 4, shuffle=True, num_workers=process_count)

    def val_dataloader(self):
        process_count = self.settings.get("loader_processes", 0)
        options = {"num_workers": process_count, "persistent_workers": bool(process_count)}
        return DataLoader(NoisyPoints(12, self.generator), 4, **options)


class Classifier(lightning.LightningModule):
    def __init__(self, settings):
        super().__init__()
        self.settings = settings
        self.automatic_optimization = not settings.get("manual")
        dropout = nn.Dropout(settings.get("noise", 0.0))
        self.layers = nn.Sequential(
            nn.Linear(6, 8), nn.BatchNorm1d(8), dropout, nn.Linear(8, CLASS_COUNT)
        )
        self.accuracy = torchmetrics.Accuracy("multiclass", num_classes=CLASS_COUNT)
        self.losses = []

    def training_step(self, batch, batch_index):
        logits = self.layers(batch[0])
        loss = nn.functional.cross_entropy(logits, batch[1])
        self.accuracy(logits, batch[1])
        self.losses.append(loss.item())
        self.trainer.batch_indexes.append(batch_index)
        self.log("loss", loss, on_epoch=True, sync_dist=True)
        self.log("accuracy", self.accuracy, on_step=False, on_epoch=True)
        self.log("clock", time.time() % 1000, sync_dist=True, reduce_fx="max")
        if not self.automatic_optimization:
            self.zero_grad()
            self.manual_backward(loss)
            for optimizer in self.optimizers():
                optimizer.step()
        return loss

    def on_train_epoch_end(self):
        self.log("worst_loss", max(self.losses), sync_dist=True)
        self.losses.clear()
        if not self.settings.get("loader_processes"):
            self.log("first_label", next(iter(self.trainer.train_dataloader))[1][0].float())

    def validation_step(self, batch, batch_index):
        loss = nn.functional.cross_entropy(self.layers(batch[0]), batch[1])
        self.log("validation_loss", loss, sync_dist=True)

    def configure_optimizers(self):
        if not self.automatic_optimization:
            return [
                torch.optim.Adam(layers.parameters())
                for layers in (self.layers[:2], self.layers[2:])
            ]
        optimizer = torch.optim.AdamW(self.parameters(), lr=0.02)
        schedulers = torch.optim.lr_scheduler
        plateau = schedulers.ReduceLROnPlateau(optimizer, patience=0, threshold=0.5)
        return [optimizer], [
            {"scheduler": schedulers.ExponentialLR(optimizer, 0.99), "interval": "step"},
            {"scheduler": plateau, "monitor": "loss_epoch"},
        ]


class KillRank(callbacks.Callback):
    def __init__(self, worker, settings):
        self.worker, self.settings = worker, settings

    def on_train_batch_end(self, *_arguments):
        session = get_session(self.worker)
        machine = session.machine
        for step, rank in self.settings.get("kills", ()):
            marker = Path(self.settings["directory"], f"killed-{step}")
            is_reference = machine.pending and machine.pending.step == session.step
            if session.step == step - 2:
                if not (is_reference or machine.phase is WorkerPhase.VERIFYING):
                    session.wait_until(machine.has_unused_permit)
                self.worker.request_checkpoint()
            if (session.step, self.worker.rank) == (step, rank) and not marker.exists():
                if machine.pending and not is_reference:
                    session.wait_until(machine.is_resolved)
                marker.touch()
                os.kill(os.getpid(), signal.SIGKILL)


class RecordingLogger(DummyLogger):
    def __init__(self):
        super().__init__()
        self.rows = []

    def log_metrics(self, metrics, step=None):
        self.rows.append(metrics)


def fit_model(settings, create_trainer, own_callbacks=(), **arguments):
    """Write a digest of the weights and the callbacks' results to result.json, and return them."""
    torch.set_num_threads(1)
    lightning.seed_everything(0)
    model = Classifier(settings)
    checkpoint = callbacks.ModelCheckpoint(
        filename="best", monitor="validation_loss", save_top_k=2, save_last=True
    )
    # No loss improves by min_delta, so the job stops after `patience` further validations.
    stopping = callbacks.EarlyStopping(
        "validation_loss", min_delta=10, patience=settings.get("stop_after", 100)
    )
    others = [getattr(callbacks, name)() for name in settings.get("callbacks", ())]
    defaults = {"max_epochs": 3, "log_every_n_steps": 1, "enable_progress_bar": False}
    trainer = create_trainer(
        default_root_dir=settings["directory"],
        callbacks=[checkpoint, stopping, *others, *own_callbacks],
        **defaults | arguments | settings.get("trainer", {}),
    )
    trainer.batch_indexes = []
    trainer.fit(model, PointData(settings))
    weights = b"".join(tensor.numpy().tobytes() for tensor in model.state_dict().values())
    result = {
        "weights": hashlib.sha256(weights).hexdigest(),
        "batch_indexes": trainer.batch_indexes,
        "counters": [trainer.global_step, trainer.current_epoch, stopping.stopped_epoch],
        "validation_log_step": trainer.fit_loop.epoch_loop.val_loop._seen_batches_per_dataloader[0],
        "best": {Path(path).name: score.item() for path, score in checkpoint.best_k_models.items()},
        "files": sorted(path.name for path in Path(checkpoint.dirpath).iterdir()),
        "validation_loss": trainer.callback_metrics["validation_loss"].item(),
    }
    if trainer.is_global_zero:
        Path(settings["directory"], "result.json").write_text(json.dumps(result))
    return trainer


def train(worker):
    settings = json.loads(worker.args[0])
    fit_model(settings, functools.partial(Trainer, worker), [KillRank(worker, settings)])


def train_without_stepmark(settings):
    """Lightning starts the other ranks itself, on a free port."""
    logger = RecordingLogger()
    arguments = {"accelerator": "cpu", "devices": settings["workers"], "logger": logger}
    if fit_model(settings, lightning.Trainer, **arguments).is_global_zero:
        Path(settings["directory"], "metrics.json").write_text(json.dumps(logger.rows))


if __name__ == "__main__":
    train_without_stepmark(json.loads(sys.argv[1]))
