"""EarlyStopping ends the job between two microbatches, unless the argument replaces it."""

import sys
from pathlib import Path

import lightning
from lightning.pytorch import callbacks
from lightning_table import Classifier, create_points
from torch.utils.data import DataLoader, default_collate
from trainer_digests import compute_digest

from stepmark.integrations.lightning import Trainer


class CollatingClassifier(Classifier):
    """The loader reaches its attributes through the collator."""

    def __init__(self):
        super().__init__()
        self.samples = []

    def collate_records(self, records):
        return default_collate(records)

    def on_validation_epoch_end(self):
        self.samples.append(self.global_step)


def train(worker):
    lightning.seed_everything(0)
    others = [callbacks.LearningRateMonitor(), callbacks.LambdaCallback()]
    if sys.argv[1] == "stop":
        others = [callbacks.EarlyStopping("validation_loss", min_delta=10, patience=1)]
    checkpoints = [
        callbacks.ModelCheckpoint(filename=name, monitor=name) for name in ("loss", None)
    ]
    options = {"accumulate_grad_batches": 4, "val_check_interval": 5, "enable_progress_bar": False}
    trainer = Trainer(worker, max_epochs=2, callbacks=[*others, *checkpoints], **options)
    model = CollatingClassifier()
    loaders = [
        DataLoader(create_points(48, seed), 4, collate_fn=model.collate_records) for seed in (1, 2)
    ]
    trainer.fit(model, *loaders)
    Path("result").write_text(f"{trainer.global_step} {compute_digest(model)} {model.samples}")
