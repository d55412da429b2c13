"""Programs for Lightning. With `worker=None`, each runs without Stepmark."""

import copy
import os
import time

import common
import lightning
import torch
import torch.nn.functional as F
import torchmetrics
from common import create_network, create_points, wait_for_fault, write_result
from lightning.pytorch import callbacks, loggers
from torch import nn
from torch.nn.utils import prune
from torch.optim import SGD, AdamW, lr_scheduler
from torch.utils.data import DataLoader, WeightedRandomSampler, random_split

from stepmark.integrations.lightning import Trainer


class FaultPoint(lightning.Callback):
    def on_train_batch_end(self, trainer, module, outputs, batch, batch_index):
        wait_for_fault(trainer.current_epoch * 8 + batch_index // trainer.accumulate_grad_batches)


def get_world_size():
    return int(os.environ.get("WORLD_SIZE", 1))


def create_trainer(worker, *callback_list, **options):
    options = {"max_epochs": 3, "log_every_n_steps": 3, "accelerator": "cpu"} | options
    options |= {"devices": get_world_size(), "callbacks": [*callback_list, FaultPoint()]}
    if worker is None:
        return lightning.Trainer(**options)
    process_local = common.PROCESS_LOCAL + common.LOADER_PROCESS_LOCAL
    return Trainer(worker, process_local=process_local, **options)


def create_loaders(batch_count=8, **options):
    training = DataLoader(create_points(4 * batch_count * get_world_size(), 1), 4, **options)
    return training, DataLoader(create_points(16, 2), 4)


class Classifier(lightning.LightningModule):
    def __init__(self, learning_rate=0.02, dropout=0.0):
        super().__init__()
        self.save_hyperparameters()
        self.network = create_network(dropout, normalize=True)

    def forward(self, inputs):
        return self.network(inputs)

    def training_step(self, batch, batch_index):
        loss = F.cross_entropy(self(batch[0]), batch[1])
        self.log("train_loss", loss, prog_bar=True, on_step=True, on_epoch=True)
        return loss

    def validation_step(self, batch, batch_index):
        self.log("val_loss", F.cross_entropy(self(batch[0]), batch[1]), sync_dist=True)

    def test_step(self, batch, batch_index):
        self.log("test_loss", F.cross_entropy(self(batch[0]), batch[1]), sync_dist=True)

    def configure_optimizers(self):
        return AdamW(self.parameters(), self.hparams.learning_rate)


class MetricClassifier(Classifier):
    def __init__(self):
        super().__init__()
        options = {"task": "multiclass", "num_classes": 3}
        classes = (torchmetrics.Accuracy, torchmetrics.F1Score, torchmetrics.AUROC)
        self.train_metrics = torchmetrics.MetricCollection([c(**options) for c in classes])
        self.val_metrics = self.train_metrics.clone(prefix="val_")
        self.best_accuracy, self.mean_loss = torchmetrics.MaxMetric(), torchmetrics.MeanMetric()

    def on_train_start(self):
        self.best_accuracy.reset()

    def training_step(self, batch, batch_index):
        logits = self(batch[0])
        loss = F.cross_entropy(logits, batch[1])
        self.train_metrics.update(logits.detach(), batch[1])
        self.mean_loss(loss)
        self.log("mean_loss", self.mean_loss, on_step=True, on_epoch=True)
        self.log_dict(self.train_metrics, on_step=False, on_epoch=True)
        return loss

    def validation_step(self, batch, batch_index):
        super().validation_step(batch, batch_index)
        self.val_metrics.update(self(batch[0]), batch[1])

    def on_validation_epoch_end(self):
        scores = self.val_metrics.compute()
        self.best_accuracy(scores["val_MulticlassAccuracy"])
        self.log_dict(scores | {"best_accuracy": self.best_accuracy.compute()})
        self.val_metrics.reset()

    def configure_optimizers(self):
        optimizer = super().configure_optimizers()
        scheduler = lr_scheduler.ReduceLROnPlateau(optimizer, patience=0, threshold=0.3)
        return [optimizer], [{"scheduler": scheduler, "monitor": "val_loss"}]


def collect_metrics(worker):
    """MetricCollection, plateaus, and a test of the best file. [workers=2 plain pause]"""
    lightning.seed_everything(0)
    model, loaders = MetricClassifier(), create_loaders(shuffle=True)
    checkpoint = callbacks.ModelCheckpoint(monitor="val_loss", save_top_k=2, save_last=True)
    stopping = callbacks.EarlyStopping("val_loss")
    trainer = create_trainer(worker, checkpoint, stopping, callbacks.LearningRateMonitor())
    trainer.fit(model, *loaders)
    best = model.best_accuracy.compute()
    scores = trainer.test(model, loaders[1], ckpt_path="best")
    write_result(model=model, scores=scores, best=best)


class PointData(lightning.LightningDataModule):
    def __init__(self, batch_size=4):
        super().__init__()
        self.save_hyperparameters()

    def prepare_data(self):
        if not os.path.exists("points.pt"):
            torch.save(create_points(48, 1).tensors, "points.pt")

    def setup(self, stage):
        dataset = torch.utils.data.TensorDataset(*torch.load("points.pt"))
        self.training, self.validation = random_split(dataset, [32, 16])

    def train_dataloader(self):
        weights = [1.0 + label.item() for _, label in self.training]
        sampler = WeightedRandomSampler(weights, 32)
        options = {"num_workers": 1, "persistent_workers": True}
        return DataLoader(self.training, self.hparams.batch_size, sampler=sampler, **options)

    def val_dataloader(self):
        return DataLoader(self.validation, 8, num_workers=1, persistent_workers=True)

    def on_after_batch_transfer(self, batch, dataloader_idx):
        return batch[0] + 0.1 * self.trainer.training * torch.randn_like(batch[0]), batch[1]


def average_with_datamodule(worker):
    """A data module, a weighted sampler, EMAWeightAveraging and Rich. [workers=1]"""
    lightning.seed_everything(0, workers=True)
    model, average = Classifier(dropout=0.1), callbacks.EMAWeightAveraging(decay=0.8)
    displays = callbacks.RichProgressBar(), callbacks.RichModelSummary()
    options = {"val_check_interval": 0.5, "logger": loggers.CSVLogger("logs"), "profiler": "simple"}
    create_trainer(worker, average, *displays, **options).fit(model, datamodule=PointData())
    write_result(model=model)


class AdversarialModel(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.automatic_optimization = False
        self.generator = nn.Sequential(nn.Linear(8, 16), nn.BatchNorm1d(16), nn.Linear(16, 8))
        self.critic = nn.Sequential(nn.utils.spectral_norm(nn.Linear(8, 8)), nn.Linear(8, 1))
        self.validation_noise = torch.randn(4, 8)

    def training_step(self, batch, batch_index):
        generator_optimizer, critic_optimizer = self.optimizers()
        self.toggle_optimizer(generator_optimizer)
        self.generated = self.generator(torch.randn_like(batch[0]))
        self.update_network(generator_optimizer, F.softplus(-self.critic(self.generated)).mean())
        self.toggle_optimizer(critic_optimizer)
        scores = self.critic(torch.cat([self.generated.detach(), batch[0]])).chunk(2)
        loss = F.softplus(scores[0] - scores[1]).mean()
        self.update_network(critic_optimizer, loss)
        self.log("critic_loss", loss, prog_bar=True)

    def update_network(self, optimizer, loss):
        self.manual_backward(loss)
        optimizer.step()
        optimizer.zero_grad()
        self.untoggle_optimizer(optimizer)

    def on_train_epoch_end(self):
        for scheduler in self.lr_schedulers():
            scheduler.step()
        samples = self.generator(self.validation_noise)
        self.logger.experiment.add_histogram("samples", samples, self.current_epoch)

    def configure_optimizers(self):
        optimizers = [AdamW(n.parameters(), 0.01) for n in (self.generator, self.critic)]
        return optimizers, [lr_scheduler.ExponentialLR(o, 0.8) for o in optimizers]


def train_adversarially(worker):
    """A GAN with manual optimization and TensorBoard's histograms. [workers=2]"""
    lightning.seed_everything(0)
    model = AdversarialModel()
    trainer = create_trainer(worker, strategy="ddp_find_unused_parameters_true")
    trainer.fit(model, create_loaders(shuffle=True)[0])
    write_result(model=model)


class TransferModel(Classifier):
    def __init__(self):
        super().__init__()
        self.backbone = nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(8), nn.ReLU())

    def forward(self, inputs):
        return self.network(self.backbone(inputs))

    def configure_optimizers(self):
        return SGD([p for p in self.parameters() if p.requires_grad], 0.05, momentum=0.9)


def finetune_backbone(worker):
    """BackboneFinetuning, with a monitor of the learning rates. [workers=1 plain]"""
    lightning.seed_everything(0)
    model, monitor = TransferModel(), callbacks.LearningRateMonitor("step", log_momentum=True)
    trainer = create_trainer(worker, callbacks.BackboneFinetuning(1), monitor)
    trainer.fit(model, *create_loaders())
    write_result(model=model, rates=monitor.lrs)


class LanguageModel(lightning.LightningModule):
    def __init__(self):
        import transformers

        super().__init__()
        config = transformers.GPT2Config(vocab_size=32, n_embd=16, n_layer=1, n_head=2)
        self.model, self.tokenizer = transformers.GPT2LMHeadModel(config), common.create_tokenizer()
        self.perplexity, self.samples = torchmetrics.text.Perplexity(), []

    def collate_texts(self, texts):
        return self.tokenizer(
            texts, padding=True, truncation=True, max_length=8, return_tensors="pt"
        )

    def training_step(self, batch, batch_index):
        loss = self.model(**batch, labels=batch["input_ids"]).loss
        self.log("loss", loss, on_epoch=True, batch_size=4)
        return loss

    def on_before_optimizer_step(self, optimizer):
        self.log_dict(lightning.pytorch.utilities.grad_norm(self.model.lm_head, 2))

    def validation_step(self, batch, batch_index):
        self.perplexity(self.model(**batch).logits[:, :-1].float(), batch["input_ids"][:, 1:])
        self.log("perplexity", self.perplexity, batch_size=4)

    def on_validation_epoch_end(self):
        tokens = self.model.generate(**self.tokenizer("w1", return_tensors="pt"), max_new_tokens=3)
        self.samples.append(self.tokenizer.decode(tokens[0]))

    def configure_optimizers(self):
        optimizer = AdamW(self.parameters(), 0.01)
        scheduler = lr_scheduler.OneCycleLR(
            optimizer, 0.02, self.trainer.estimated_stepping_batches
        )
        return [optimizer], [{"scheduler": scheduler, "interval": "step"}]


def train_language_model(worker):
    """GPT-2 whose own method collates, with bfloat16, accumulation and clipping. [workers=1]"""
    lightning.seed_everything(0)
    model = LanguageModel()
    texts = common.create_sentences(70, 1)["text"]
    training = DataLoader(texts[:62], 4, shuffle=True, collate_fn=model.collate_texts)
    validation = DataLoader(texts[62:], 4, collate_fn=model.collate_texts)
    options = {"precision": "bf16-mixed", "accumulate_grad_batches": 2, "gradient_clip_val": 1.0}
    create_trainer(worker, val_check_interval=8, **options).fit(model, training, validation)
    write_result(model=model, samples=model.samples)


class ContrastiveModel(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.encoder = create_network(0.0)
        self.key_encoder = copy.deepcopy(self.encoder).requires_grad_(False)
        self.register_buffer("queue", torch.randn(16, 3))

    def training_step(self, batch, batch_index):
        queries, keys = self.encoder(batch[0]), self.key_encoder(batch[0] * 0.9)
        logits = torch.cat([(queries * keys).sum(1, True), queries @ self.queue.T], 1)
        self.queue = torch.cat([self.all_gather(keys).reshape(-1, 3), self.queue])[:16]
        return F.cross_entropy(logits, torch.zeros_like(batch[1]))

    def on_before_zero_grad(self, optimizer):
        for key, query in zip(
            self.key_encoder.parameters(), self.encoder.parameters(), strict=True
        ):
            key.data = key.data * 0.9 + query.data * 0.1

    def configure_optimizers(self):
        return SGD(self.encoder.parameters(), 0.05, momentum=0.9)


class OnlineProbe(lightning.Callback):
    def on_fit_start(self, trainer, module):
        self.probe = nn.Linear(3, 3)
        self.optimizer = AdamW(self.probe.parameters(), 0.05)

    def on_train_batch_end(self, trainer, module, outputs, batch, batch_index):
        loss = F.cross_entropy(self.probe(module.encoder(batch[0]).detach()), batch[1])
        loss.backward()
        self.optimizer.step()
        self.optimizer.zero_grad()
        module.log("probe_loss", loss, on_epoch=True, sync_dist=True)


def contrast_with_probe(worker):
    """MoCo with all_gather, and a callback that trains a linear probe. [workers=2 plain]"""
    lightning.seed_everything(0)
    model, probe = ContrastiveModel(), OnlineProbe()
    create_trainer(worker, probe).fit(model, create_loaders(shuffle=True)[0])
    write_result(model=model, probe=probe.probe)


class OutputClassifier(Classifier):
    def __init__(self):
        super().__init__()
        self.training_losses, self.validation_outputs, self.history = [], [[], []], []

    def training_step(self, batch, batch_index):
        loss = super().training_step(batch, batch_index)
        self.training_losses.append(loss)
        return loss

    def on_train_epoch_end(self):
        self.history.append(torch.stack(self.training_losses).mean().item())
        self.training_losses.clear()

    def validation_step(self, batch, batch_index, dataloader_idx=0):
        logits = self(batch[0])
        self.validation_outputs[dataloader_idx].append({"logits": logits, "labels": batch[1]})
        self.log("val_loss", F.cross_entropy(logits, batch[1]))

    def on_validation_epoch_end(self):
        from sklearn.metrics import confusion_matrix

        outputs = self.validation_outputs[0]
        logits, labels = (torch.cat([o[key] for o in outputs]) for key in ("logits", "labels"))
        self.confusion = confusion_matrix(labels, logits.argmax(1))
        self.last_logits, self.validation_outputs = logits, [[], []]


def collect_outputs(worker):
    """Lists of step outputs as in Lightning's guide, and two validation sets. [workers=1 plain]"""
    lightning.seed_everything(0)
    model, (training, validation) = OutputClassifier(), create_loaders()
    trainer = create_trainer(worker, val_check_interval=5, check_val_every_n_epoch=None)
    trainer.fit(model, training, [validation, DataLoader(create_points(8, 3), 4)])
    write_result(model=model, history=model.history, confusion=model.confusion.tolist())


class SwapAverage(lightning.Callback):
    def on_fit_start(self, trainer, module):
        self.average, self.backup = copy.deepcopy(module.state_dict()), None

    def on_train_batch_end(self, trainer, module, outputs, batch, batch_index):
        for name, parameter in module.named_parameters():
            self.average[name].lerp_(parameter.detach(), 0.2)

    def on_validation_start(self, trainer, module):
        self.backup = copy.deepcopy(module.state_dict())
        module.load_state_dict(self.average)

    def on_validation_end(self, trainer, module):
        module.load_state_dict(self.backup)

    def state_dict(self):
        return {"average": self.average}

    def load_state_dict(self, state_dict):
        self.average = state_dict["average"]


class EpochTimer(lightning.Callback):
    def on_train_epoch_start(self, trainer, module):
        self.start_time = time.time()

    def on_train_epoch_end(self, trainer, module):
        module.log("epoch_seconds", time.time() - self.start_time)


def swap_average(worker):
    """A handwritten EMA that validation swaps in, and an epoch timer. [workers=1 plain]"""
    lightning.seed_everything(0)
    model, average = Classifier(), SwapAverage()
    trainer = create_trainer(worker, average, EpochTimer(), callbacks.DeviceStatsMonitor(False))
    trainer.fit(model, *create_loaders())
    write_result(model=model, average=average.average)


class RecurrentModel(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.cell, self.head, self.hidden = nn.LSTM(8, 8), nn.Linear(8, 3), None
        self.example_input_array = torch.zeros(4, 8)

    def forward(self, inputs, hidden=None):
        outputs, hidden = self.cell(inputs, hidden)
        return self.head(outputs), hidden

    def on_train_epoch_start(self):
        self.hidden = None

    def training_step(self, batch, batch_index):
        logits, hidden = self(batch[0], self.hidden)
        self.hidden = tuple(part.detach() for part in hidden)
        return F.cross_entropy(logits, batch[1])

    def validation_step(self, batch, batch_index):
        self.log("val_loss", F.cross_entropy(self(batch[0])[0], batch[1]))

    def optimizer_step(self, epoch, batch_index, optimizer, optimizer_closure):
        optimizer.step(closure=optimizer_closure)
        for group in optimizer.param_groups:
            group["lr"] = 0.02 * min(1, (self.global_step + 1) / 10)

    def configure_optimizers(self):
        return torch.optim.RAdam(self.parameters(), 0.002)


def carry_hidden_state(worker):
    """An LSTM with truncated backpropagation, validated before the fit. [workers=1 plain]"""
    lightning.seed_everything(0)
    model, loaders = RecurrentModel(), create_loaders(10)
    trainer = create_trainer(worker, limit_train_batches=8, max_epochs=-1, max_steps=23)
    initial_scores = trainer.validate(model, loaders[1])
    trainer.fit(model, *loaders)
    write_result(model=model, scores=[initial_scores, trainer.validate(model, loaders[1])])


def compile_module(worker):
    """torch.compile with Inductor around the module's network. [workers=1]"""
    lightning.seed_everything(0)
    model = Classifier(dropout=0.1)
    model.network = torch.compile(model.network)
    create_trainer(worker).fit(model, *create_loaders(shuffle=True))
    write_result(model=model)


class TextClassifier(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.tokenizer, self.embedding = common.create_tokenizer(), nn.EmbeddingBag(32, 2)
        accuracy = torchmetrics.Accuracy("multiclass", num_classes=2, average=None)
        self.accuracy = torchmetrics.ClasswiseWrapper(accuracy)
        self.running_loss = torchmetrics.aggregation.RunningMean(3)

    def forward(self, texts):
        return self.embedding(self.tokenizer(texts, padding=True, return_tensors="pt").input_ids)

    def training_step(self, batch, batch_index):
        loss = F.cross_entropy(self(batch["text"]), batch["label"])
        self.running_loss.update(loss.detach())
        self.log("running_loss", self.running_loss.compute())
        return loss

    def validation_step(self, batch, batch_index):
        self.accuracy.update(self(batch["text"]), batch["label"])

    def on_validation_epoch_end(self):
        self.log_dict(self.accuracy.compute())
        self.accuracy.reset()

    def configure_optimizers(self):
        return torch.optim.LBFGS(self.parameters(), lr=0.1, max_iter=2)


def tokenize_in_forward(worker):
    """A module with a tokenizer, metric wrappers and L-BFGS. [workers=1 plain]"""
    import datasets

    lightning.seed_everything(0)
    model = TextClassifier()
    tables = [datasets.Dataset.from_dict(common.create_sentences(n, n)) for n in (32, 8)]
    trainer = create_trainer(worker, num_sanity_val_steps=0)
    trainer.fit(model, *(DataLoader(table, 4) for table in tables))
    write_result(model=model)


class NoisyPoints(torch.utils.data.Dataset):
    def __init__(self, count):
        self.points, self.noise = create_points(count, 1), 0.0

    def __len__(self):
        return len(self.points)

    def __getitem__(self, index):
        inputs, label = self.points[index]
        return inputs + self.noise * inputs.flip(0), label


class Curriculum(lightning.Callback):
    def on_train_epoch_start(self, trainer, module):
        trainer.train_dataloader.dataset.noise = 0.3 * trainer.current_epoch


def raise_noise_each_epoch(worker):
    """A callback changes the dataset, which a loader process reads. [workers=1 plain]"""
    lightning.seed_everything(0)
    model = Classifier()
    trainer = create_trainer(worker, Curriculum(), profiler="pytorch")
    trainer.fit(model, DataLoader(NoisyPoints(32), 4, num_workers=1), create_loaders()[1])
    write_result(model=model)


class TrackedClassifier(Classifier):
    def __init__(self):
        super().__init__()
        options = {"task": "multiclass", "num_classes": 3}
        metrics = [torchmetrics.Accuracy(**options), torchmetrics.F1Score(**options)]
        self.tracker = torchmetrics.MetricTracker(torchmetrics.MetricCollection(metrics), True)

    def on_train_epoch_start(self):
        self.tracker.increment()

    def training_step(self, batch, batch_index):
        logits = self(batch[0])
        self.tracker.update(logits.detach(), batch[1])
        return F.cross_entropy(logits, batch[1])

    def on_train_epoch_end(self):
        self.log_dict(self.tracker.compute())
        prune.l1_unstructured(self.network[0], "weight", 0.2)
        prune.remove(self.network[0], "weight")


def track_metrics(worker):
    """A MetricTracker of a collection, and pruning at each epoch's end. [workers=2 plain]"""
    lightning.seed_everything(0)
    model = TrackedClassifier()
    create_trainer(worker).fit(model, *create_loaders())
    write_result(model=model, scores=model.tracker.compute_all())
