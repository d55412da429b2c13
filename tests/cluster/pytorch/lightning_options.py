"""Fits that combine common options. Each runs under Stepmark and under Lightning alone.

The arguments are the name of a fit, and the steps of the checkpoints after which it is killed.
"""

import csv
import functools
import json
import sys
from pathlib import Path

import lightning
import numpy as np
import torch
from lightning.pytorch import callbacks, loggers
from planned_kills import run_with_kills
from torch.utils import data
from trainer_digests import compute_digest

from stepmark.integrations.lightning import Trainer


def create_points(count, seed):
    inputs = torch.randn(count, 6, generator=torch.Generator().manual_seed(seed))
    return data.TensorDataset(inputs, inputs[:, :3].argmax(1))


class Classifier(lightning.LightningModule):
    def __init__(self, create_schedule):
        super().__init__()
        self.layers = torch.nn.Sequential(torch.nn.Linear(6, 8), torch.nn.Linear(8, 3))
        self.create_schedule = create_schedule

    def compute_loss(self, batch):
        return torch.nn.functional.cross_entropy(self.layers(batch[0]), batch[1])

    def training_step(self, batch, batch_index):
        self.log("loss", loss := self.compute_loss(batch), on_epoch=True)
        self.logger.log_metrics({"direct": batch_index, "note": "text"})
        return loss

    def validation_step(self, batch, batch_index):
        self.log("validation_loss", self.compute_loss(batch))

    def configure_optimizers(self):
        optimizer = torch.optim.AdamW(self.parameters(), 0.05)
        return {"optimizer": optimizer, "lr_scheduler": self.create_schedule(optimizer)}


class HistoryLogger(loggers.Logger):
    name, version = "history", 0

    def __init__(self):
        super().__init__()
        self.rows, self.call_count, self.is_open = [], 0, False

    def log_hyperparams(self, parameters):
        pass

    def log_metrics(self, metrics, step=None):
        if not self.is_open:
            self.writer = csv.writer(Path("history.csv").open("a"))  # noqa: SIM115
            self.is_open = True
        self.writer.writerow(metrics.values())
        self.call_count += 1
        self.rows.append({name: value for name, value in metrics.items() if name != "note"})


class CountingBar(callbacks.TQDMProgressBar):
    epoch_count = 0

    def on_train_epoch_end(self, trainer, module):
        super().on_train_epoch_end(trainer, module)
        self.epoch_count += 1
        for logger in trainer.loggers:
            logger.log_metrics({"epoch_count": self.epoch_count})


def collate_readable(records):
    return None if records[0][1] == 0 else data.default_collate(records)


def fit_with_average(create_trainer):
    """Batches that are None make no update, so the job needs more steps than max_steps."""

    def create_schedule(optimizer):
        scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 20)
        return {"scheduler": scheduler, "interval": "step"}

    history, bar, model = HistoryLogger(), CountingBar(), Classifier(create_schedule)
    checkpoint = callbacks.ModelCheckpoint("files", every_n_train_steps=4, save_last=True)
    trainer = create_trainer(
        max_steps=12,
        accumulate_grad_batches=2,
        gradient_clip_val=0.5,
        precision="bf16-mixed",
        val_check_interval=0.5,
        logger=[history, loggers.CSVLogger("logs")],
        callbacks=[callbacks.WeightAveraging(), callbacks.LearningRateMonitor(), checkpoint, bar],
    )
    loader = data.DataLoader(create_points(48, 1), 4, collate_fn=collate_readable)
    trainer.fit(model, loader, data.DataLoader(create_points(8, 2), 4))
    assert trainer.fit_loop.epoch_loop._batches_that_stepped > trainer.global_step == 12
    files = sorted(path.name for path in Path("files").iterdir())
    return model, history.rows, [history.call_count, bar.epoch_count, files]


class ScaledPoints(data.Dataset):
    def __init__(self):
        self.points, self.scale = create_points(32, 1), 1.0
        self.generator = np.random.default_rng(0)

    def __len__(self):
        return len(self.points)

    def __getitem__(self, index):
        inputs, label = self.points[index]
        return self.scale * inputs + 0.1 * float(self.generator.normal()), label


class GrowingBatches(data.Sampler):
    """Lightning reads as many batches in each epoch as the first has."""

    def __len__(self):
        return 6

    def __iter__(self):
        return iter([list(range(start, start + 3)) for start in range(0, 21, 3)])


class SplitData(lightning.LightningDataModule):
    def setup(self, stage):
        self.points = ScaledPoints()
        self.parts = data.random_split(self.points, [24, 8], torch.Generator().manual_seed(0))

    def train_dataloader(self):
        return data.DataLoader(self.parts[0], batch_sampler=GrowingBatches())

    def val_dataloader(self):
        generator = torch.Generator().manual_seed(3)
        sampler = data.RandomSampler(self.parts[1], num_samples=4, generator=generator)
        return data.DataLoader(self.parts[1], batch_sampler=data.BatchSampler(sampler, 2, False))


class EndHooks(callbacks.Callback):
    """A resume of the finished job must not apply them twice."""

    def __init__(self):
        self.file, self.epoch_count = Path("epochs.log").open("a"), 0  # noqa: SIM115

    def on_train_epoch_start(self, trainer, module):
        self.epoch_count += 1
        trainer.datamodule.points.scale = float(self.epoch_count)

    def on_train_end(self, trainer, module):
        module.layers[0].weight.data *= 0.5
        trainer.logger.log_metrics({"final_norm": module.layers[0].weight.norm().item()})

    def on_fit_end(self, trainer, module):
        module.layers[1].bias.data += 1


def fit_with_end_hooks(create_trainer):
    def create_schedule(optimizer):
        scheduler = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.5, patience=0)
        return {"scheduler": scheduler, "monitor": "validation_loss"}

    history, model = HistoryLogger(), Classifier(create_schedule)
    stopping = callbacks.EarlyStopping("validation_loss", min_delta=10, patience=3)
    trainer = create_trainer(
        max_epochs=6, logger=history, enable_progress_bar=False, callbacks=[EndHooks(), stopping]
    )
    trainer.fit(model, SplitData())
    return (
        model,
        history.rows,
        [trainer.global_step, Path(trainer.checkpoint_callback.best_model_path).name],
    )


def run_fit(create_trainer):
    torch.set_num_threads(1)
    lightning.seed_everything(0)
    defaults = {"accelerator": "cpu", "log_every_n_steps": 1, "enable_model_summary": False}
    model, rows, other = globals()[sys.argv[1]](functools.partial(create_trainer, **defaults))
    result = {"weights": compute_digest(model), "metrics": rows, "other": other}
    Path("result.json").write_text(json.dumps(result))


def train_with_monitor(worker):
    """`epoch_index` improves in each epoch, but stays below every loss."""

    class IndexLogger(Classifier):
        def on_validation_epoch_end(self):
            self.log("epoch_index", -10.0 + self.current_epoch)

    monitor, mode = worker.args
    stopping = callbacks.EarlyStopping(monitor, mode=mode, patience=1)
    trainer = Trainer(
        worker, max_epochs=4, callbacks=[stopping], enable_progress_bar=False, logger=False
    )
    torch.manual_seed(0)
    model = IndexLogger(lambda optimizer: torch.optim.lr_scheduler.StepLR(optimizer, 9))
    trainer.fit(model, *(data.DataLoader(create_points(8, 1), 4) for _ in range(2)))
    Path("result.json").write_text(json.dumps([trainer.global_step, stopping.best_score.item()]))


def train(worker):
    kill_steps = list(map(int, sys.argv[2:]))
    run_with_kills(
        lambda _: run_fit(functools.partial(Trainer, worker)), worker, ".", kill_steps, 1
    )


if __name__ == "__main__":
    run_fit(lightning.Trainer)
