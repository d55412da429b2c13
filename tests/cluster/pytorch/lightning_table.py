"""One fit for each row of the table of options. Each runs under Stepmark and under Lightning alone.

The arguments are the name of a row, and the steps of the checkpoints after which a rank is killed.
An epoch has 6 batches on each rank, of which the last is partial.
"""

import functools
import json
import os
import sys
from pathlib import Path

import lightning
import torch
import torchmetrics
from lightning.pytorch import callbacks, loggers
from lightning.pytorch.strategies import DDPStrategy
from lightning_options import create_points
from planned_kills import run_with_kills
from torch.optim import lr_scheduler
from torch.utils.data import DataLoader
from trainer_digests import compute_digest

from stepmark.integrations.lightning import Trainer


class RowLogger(loggers.Logger):
    name, version = "rows", 0

    def __init__(self):
        super().__init__()
        self.rows = []

    def log_hyperparams(self, parameters):
        pass

    def log_metrics(self, metrics, step=None):
        self.rows.append(dict(metrics))


class Classifier(lightning.LightningModule):
    def __init__(self, rate=0.05):
        super().__init__()
        self.save_hyperparameters()
        self.body = torch.nn.Sequential(torch.nn.Linear(6, 8), torch.nn.ReLU())
        self.head = torch.nn.Linear(8, 3)

    def forward(self, inputs):
        return self.head(self.body(inputs))

    def compute_loss(self, batch):
        return torch.nn.functional.cross_entropy(self(batch[0]), batch[1])

    def training_step(self, batch, batch_index):
        self.log("loss", loss := self.compute_loss(batch), on_epoch=True, sync_dist=True)
        return loss

    def validation_step(self, batch, batch_index, dataloader_idx=0):
        self.log("validation_loss", self.compute_loss(batch), sync_dist=True)

    def configure_optimizers(self):
        return torch.optim.AdamW(self.parameters(), self.hparams.rate)


def create_loaders(trainer, **options):
    points = create_points(24 * trainer.world_size - 3, 1)
    return DataLoader(points, 4, **options), DataLoader(create_points(7, 2), 2)


def fit_default(create_trainer):
    """On several ranks, Lightning adds a DistributedSampler that shuffles each epoch."""
    trainer = create_trainer(max_epochs=2, enable_progress_bar=True, enable_model_summary=True)
    trainer.fit(Classifier(), *create_loaders(trainer))
    return trainer


def fit_accumulation(create_trainer):
    """The last update of an epoch has 2 of 4 batches."""

    class ScheduledClassifier(Classifier):
        def configure_optimizers(self):
            optimizer, count = (
                super().configure_optimizers(),
                self.trainer.estimated_stepping_batches,
            )
            scheduler = lr_scheduler.OneCycleLR(optimizer, 0.1, total_steps=count)
            return [optimizer], [{"scheduler": scheduler, "interval": "step"}]

    trainer = create_trainer(
        max_epochs=5,
        accumulate_grad_batches=4,
        gradient_clip_val=0.05,
        gradient_clip_algorithm="value",
        check_val_every_n_epoch=2,
        callbacks=[callbacks.LearningRateMonitor("step", log_momentum=True)],
    )
    trainer.fit(ScheduledClassifier(), *create_loaders(trainer))
    return trainer


def fit_limits(create_trainer):
    trainer = create_trainer(
        max_steps=13,
        limit_train_batches=0.75,
        limit_val_batches=1,
        val_check_interval=3,
        check_val_every_n_epoch=None,
        num_sanity_val_steps=0,
        log_every_n_steps=2,
        precision="bf16-mixed",
    )
    loader, validation_loader = create_loaders(trainer, num_workers=1, drop_last=True)
    trainer.fit(Classifier(), loader, [validation_loader, DataLoader(create_points(4, 3), 2)])
    return trainer


def fit_early_stopping(create_trainer):
    class PlateauClassifier(Classifier):
        def configure_optimizers(self):
            optimizer = super().configure_optimizers()
            scheduler = lr_scheduler.ReduceLROnPlateau(optimizer, "max", factor=0.5, patience=0)
            return {"optimizer": optimizer, "lr_scheduler": scheduler, "monitor": "validation_loss"}

    stopping = callbacks.EarlyStopping("validation_loss", min_delta=10, patience=1)
    checkpoint = callbacks.ModelCheckpoint("files", monitor="validation_loss", save_top_k=2)
    trainer = create_trainer(
        min_epochs=3, max_epochs=9, val_check_interval=0.5, callbacks=[stopping, checkpoint]
    )
    trainer.fit(PlateauClassifier(), *create_loaders(trainer))
    return trainer


def fit_torchmetrics(create_trainer):
    class MeasuredClassifier(Classifier):
        def __init__(self):
            super().__init__()
            self.body.append(torch.nn.BatchNorm1d(8))
            self.accuracy = torchmetrics.Accuracy("multiclass", num_classes=3)
            metrics = [torchmetrics.AUROC("multiclass", num_classes=3), self.accuracy.clone()]
            self.metrics, self.losses = torchmetrics.MetricCollection(metrics), []

        def training_step(self, batch, batch_index):
            self.accuracy(outputs := self(batch[0]), batch[1])
            self.log("accuracy", self.accuracy, on_epoch=True)
            self.losses.append((loss := torch.nn.functional.cross_entropy(outputs, batch[1])).data)
            return loss

        def on_train_epoch_end(self):
            self.log("largest_loss", self.all_gather(torch.stack(self.losses)).max())
            self.losses.clear()

        def validation_step(self, batch, batch_index):
            self.metrics.update(self(batch[0]), batch[1])
            self.log_dict(self.metrics)

    trainer = create_trainer(max_epochs=3)
    trainer.fit(MeasuredClassifier(), *create_loaders(trainer, drop_last=True))
    return trainer


def fit_metric_tracker(create_trainer):
    """Each validation adds a submodule, and reads a Hugging Face stream."""
    import datasets

    class TrackedClassifier(Classifier):
        def __init__(self):
            super().__init__()
            accuracy = torchmetrics.Accuracy("multiclass", num_classes=3)
            metrics = [accuracy, torchmetrics.F1Score("multiclass", num_classes=3)]
            self.tracker = torchmetrics.MetricTracker(torchmetrics.MetricCollection(metrics))

        def on_validation_epoch_start(self):
            self.tracker.increment()

        def validation_step(self, batch, batch_index):
            self.tracker.update(self(batch["inputs"]), batch["labels"])

        def on_validation_epoch_end(self):
            self.log_dict({name: v.sum() for name, v in self.tracker.compute_all().items()})

    trainer = create_trainer(max_epochs=3)
    inputs, labels = create_points(7, 2).tensors
    records = datasets.Dataset.from_dict({"inputs": inputs, "labels": labels})
    loader = DataLoader(records.to_iterable_dataset().with_format("torch"), 2)
    trainer.fit(TrackedClassifier(), create_loaders(trainer)[0], loader)
    return trainer


def fit_manual_optimization(create_trainer):
    class ManualClassifier(Classifier):
        def __init__(self):
            super().__init__()
            self.automatic_optimization = False

        def training_step(self, batch, batch_index):
            for optimizer in self.optimizers():
                with optimizer.toggle_model():
                    optimizer.zero_grad()
                    self.manual_backward(loss := self.compute_loss(batch))
                    optimizer.step()
            self.log("loss", loss)

        def on_train_epoch_end(self):
            self.lr_schedulers().step()

        def configure_optimizers(self):
            first = torch.optim.SGD(self.body.parameters(), 0.1, momentum=0.9)
            second = torch.optim.Adam(self.head.parameters(), 0.05)
            return [first, second], [lr_scheduler.ExponentialLR(first, 0.5)]

    trainer = create_trainer(max_epochs=2, strategy="ddp_find_unused_parameters_true")
    trainer.fit(ManualClassifier(), *create_loaders(trainer))
    return trainer


def fit_finetuning(create_trainer):
    """The callback adds a parameter group in the second epoch."""

    class BackboneClassifier(Classifier):
        @property
        def backbone(self):
            return self.body

        def configure_optimizers(self):
            return torch.optim.Adam(self.head.parameters(), 0.05)

    trainer = create_trainer(max_epochs=3, callbacks=[callbacks.BackboneFinetuning(1)])
    trainer.fit(BackboneClassifier(), *create_loaders(trainer))
    return trainer


def fit_average(create_trainer):
    averaging = callbacks.EMAWeightAveraging(decay=0.8, update_starting_at_step=2)
    checkpoint = callbacks.ModelCheckpoint("files", every_n_train_steps=4, save_last=True)
    trainer = create_trainer(max_epochs=2, precision="64-true", callbacks=[averaging, checkpoint])
    trainer.fit(Classifier(), *create_loaders(trainer))
    return trainer


def fit_datamodule(create_trainer):
    """The job passes its own sampler, and validates the best file after the fit."""

    class Points(lightning.LightningDataModule):
        def setup(self, stage):
            self.points = create_points(22, self.trainer.global_rank)

        def train_dataloader(self):
            sampler = torch.utils.data.DistributedSampler(self.points, 1, 0, seed=5)
            return DataLoader(self.points, 4, sampler=sampler)

        def val_dataloader(self):
            return DataLoader(create_points(7, 2), 2)

    class LambdaClassifier(Classifier):
        def configure_optimizers(self):
            optimizer = super().configure_optimizers()
            return [optimizer], [lr_scheduler.LambdaLR(optimizer, lambda epoch: 0.5**epoch)]

    trainer = create_trainer(max_epochs=3, use_distributed_sampler=False, profiler="simple")
    trainer.fit(model := LambdaClassifier(), data := Points())
    trainer.validation_results = trainer.validate(model, data, ckpt_path="best", verbose=False)
    trainer.logger.rows.pop()
    return trainer


def fit_without_validation(create_trainer):
    """A callback ends a job without a bound, inside an epoch."""

    def request_stop(trainer, *_):
        trainer.should_stop = trainer.global_step == 14

    stop = callbacks.LambdaCallback(on_train_batch_end=request_stop)
    trainer = create_trainer(
        max_epochs=-1,
        limit_val_batches=0,
        detect_anomaly=True,
        callbacks=[stop, callbacks.ModelCheckpoint("files", save_weights_only=True)],
        strategy=DDPStrategy(gradient_as_bucket_view=True, static_graph=True),
    )
    trainer.fit(Classifier(), *create_loaders(trainer))
    return trainer


def fit_stream(create_trainer):
    class PointStream(torch.utils.data.IterableDataset):
        def __iter__(self):
            return iter(create_points(32, trainer.global_rank))

    trainer = create_trainer(max_epochs=2, limit_train_batches=6, val_check_interval=3)
    trainer.fit(Classifier(), DataLoader(PointStream(), 4), DataLoader(PointStream(), 4))
    return trainer


def fit_module_loaders(create_trainer):
    """The module has the loaders, adds a callback, and warms up in `optimizer_step`."""

    class CompleteClassifier(Classifier):
        def train_dataloader(self):
            return create_loaders(self.trainer)[0]

        def val_dataloader(self):
            return {name: DataLoader(create_points(5, len(name)), 2) for name in ("a", "bc")}

        def configure_callbacks(self):
            return callbacks.ModelCheckpoint("files", monitor="loss_epoch", save_last="link")

        def optimizer_step(self, epoch, batch_index, optimizer, closure):
            optimizer.step(closure)
            optimizer.param_groups[0]["lr"] = 0.01 * min(10, self.global_step + 1)

        def on_before_optimizer_step(self, optimizer):
            self.log("norm", self.head.weight.grad.norm(), on_epoch=True, reduce_fx="max")

    trainer = create_trainer(
        max_epochs=2,
        num_sanity_val_steps=-1,
        inference_mode=False,
        gradient_clip_val=0.1,
        logger=[
            RowLogger(),
            loggers.TensorBoardLogger("logs", default_hp_metric=False),
            loggers.CSVLogger("logs"),
        ],
    )
    trainer.fit(CompleteClassifier())
    return trainer


def run_fit(create_trainer):
    torch.set_num_threads(1)
    lightning.seed_everything(0)
    defaults = {"accelerator": "cpu", "log_every_n_steps": 1, "logger": RowLogger()}
    defaults |= {"enable_model_summary": False, "enable_progress_bar": False}
    trainer = globals()[f"fit_{sys.argv[1]}"](functools.partial(create_trainer, **defaults))
    result = {"weights": compute_digest(trainer.lightning_module), "metrics": trainer.logger.rows}
    best_name = Path(trainer.checkpoint_callback.best_model_path).name
    results = getattr(trainer, "validation_results", None)
    result["other"] = [trainer.global_step, trainer.current_epoch, best_name, results]
    Path(f"result-{trainer.global_rank}.json").write_text(json.dumps(result))
    if trainer.is_global_zero:
        torch.save(trainer.lightning_module.state_dict(), "weights.pt")


def train(worker):
    kill_steps = list(map(int, sys.argv[2:]))
    run_with_kills(
        lambda _: run_fit(functools.partial(Trainer, worker)), worker, ".", kill_steps, 1
    )


if __name__ == "__main__":
    run_fit(functools.partial(lightning.Trainer, devices=int(os.environ.get("WORLD_SIZE", 1))))
