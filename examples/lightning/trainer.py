"""A script for PyTorch Lightning. With 2 ranks it runs 3 epochs of 16 updates.

trainer_plain.py runs under torchrun. trainer.py is its port to Stepmark:

stepmark run examples/lightning/trainer.py:train --workers 2 --dir runs/lightning
"""

import argparse
import os

import lightning
import torch
from common import VOCABULARY_SIZE, TokenDataset, compute_digest
from lightning.pytorch.callbacks import ModelCheckpoint
from torch import nn
from torch.utils.data import DataLoader
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.lightning import Trainer


class LanguageModel(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layers = nn.Sequential(
            nn.Embedding(VOCABULARY_SIZE, 32),
            nn.Linear(32, 64),
            nn.GELU(),
            nn.Dropout(0.1),
            nn.Linear(64, VOCABULARY_SIZE),
        )

    def compute_loss(self, batch):
        logits = self.layers(batch["input_ids"][:, :-1])
        return nn.functional.cross_entropy(logits.flatten(0, 1), batch["labels"][:, 1:].flatten())

    def training_step(self, batch, batch_index):
        loss = self.compute_loss(batch)
        self.log("train_loss", loss, on_epoch=True, sync_dist=True)
        return loss

    def validation_step(self, batch, batch_index):
        self.log("validation_loss", self.compute_loss(batch), sync_dist=True)

    def configure_optimizers(self):
        optimizer = torch.optim.AdamW(self.parameters(), lr=3e-3)
        scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 60)
        return [optimizer], [{"scheduler": scheduler, "interval": "step"}]


def train(worker):
    parser = argparse.ArgumentParser()
    parser.add_argument("--output-directory", default="lightning-output")
    parser.add_argument("--resume")
    parser.add_argument("--augment", action="store_true")
    parser.add_argument("--stateful-loader", action="store_true")
    args = parser.parse_args()
    lightning.seed_everything(0)
    model = LanguageModel()
    loader_class = StatefulDataLoader if args.stateful_loader else DataLoader
    loader = loader_class(TokenDataset(256, 1, args.augment), batch_size=4, shuffle=True)
    validation_loader = DataLoader(TokenDataset(32, seed=2), batch_size=4)
    checkpoint = ModelCheckpoint(
        args.output_directory, "{step}", every_n_train_steps=10, save_top_k=-1
    )
    trainer = Trainer(
        worker,
        accelerator="cpu",
        devices=int(os.environ.get("WORLD_SIZE", 1)),
        strategy="ddp",
        max_epochs=3,
        accumulate_grad_batches=2,
        callbacks=[checkpoint],
        logger=False,
        enable_progress_bar=False,
        enable_model_summary=False,
    )
    trainer.fit(model, loader, validation_loader, ckpt_path=args.resume)
    if trainer.is_global_zero:
        print(f"FINAL step {trainer.global_step} {compute_digest(model.state_dict())}")
