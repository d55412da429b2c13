"""Lightning with accumulation, validation, a CSV logger and ModelCheckpoint."""

import lightning
import torch
from common import delay_step, emit_weights
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.loggers import CSVLogger
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

from stepmark.integrations.lightning import Trainer


class Classifier(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        layers = [nn.Linear(32, 384), nn.GELU(), nn.Dropout(0.1), nn.Linear(384, 384)]
        self.layers = nn.Sequential(*layers, nn.GELU(), nn.Linear(384, 4))

    def compute_loss(self, batch):
        return nn.functional.cross_entropy(self.layers(batch[0]), batch[1])

    def training_step(self, batch, batch_index):
        loss = self.compute_loss(batch)
        self.log("train_loss", loss, on_epoch=True, sync_dist=True)
        return loss

    def validation_step(self, batch, batch_index):
        self.log("validation_loss", self.compute_loss(batch), sync_dist=True)

    def configure_optimizers(self):
        optimizer = torch.optim.AdamW(self.parameters(), lr=3e-3)
        scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 100)
        return [optimizer], [{"scheduler": scheduler, "interval": "step"}]


def create_loader(record_count, shuffle):
    features = torch.randn(record_count, 32)
    return DataLoader(TensorDataset(features, features[:, :4].argmax(1)), 4, shuffle)


def train(worker):
    class EmitWeights(lightning.Callback):
        def on_train_batch_end(self, trainer, module, *_):
            delay_step()
            emit_weights(worker, trainer.global_step, module)

    lightning.seed_everything(0)
    trainer = Trainer(
        worker,
        accelerator="cpu",
        devices=worker.world_size,
        strategy="ddp",
        max_epochs=16,
        accumulate_grad_batches=2,
        callbacks=[EmitWeights(), ModelCheckpoint("lightning-output", monitor="validation_loss")],
        logger=CSVLogger("lightning-logs", version=0),
        enable_progress_bar=False,
        enable_model_summary=False,
    )
    trainer.fit(Classifier(), create_loader(96, True), create_loader(16, False))
