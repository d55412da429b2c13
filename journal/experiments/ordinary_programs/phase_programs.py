"""Programs with several phases. Each phase has 2 epochs of 8 steps, unless it ends early."""

import copy
import math
import random
import time
from collections import defaultdict, deque
from dataclasses import dataclass, field

import common
import numpy as np
import torch
import torch.distributed as dist
import torch.nn.functional as F
import torchmetrics
from common import create_network, create_points, wait_for_fault, write_result
from torch import nn
from torch.nn.parallel import DistributedDataParallel
from torch.nn.utils import prune
from torch.optim import SGD, AdamW, lr_scheduler, swa_utils
from torch.utils.data import DataLoader, DistributedSampler, Subset
from torchdata.stateful_dataloader import StatefulDataLoader
from tqdm import tqdm

from stepmark.integrations.torch import TorchLoader, init_process_group


def create_loader(worker, seed=1, dataset=None, **options):
    dataset = create_points(32 * worker.world_size, seed) if dataset is None else dataset
    sampler = DistributedSampler(dataset, worker.world_size, worker.rank, seed=seed)
    loader = StatefulDataLoader(dataset, batch_size=4, sampler=sampler, **options)
    return TorchLoader(loader, 2, process_local=common.LOADER_PROCESS_LOCAL)


def get_options(is_last, *names):
    return {"last_phase": is_last, "process_local": [*names, *common.PROCESS_LOCAL]}


def update_model(optimizer, loss):
    optimizer.zero_grad()
    loss.backward()
    optimizer.step()


@torch.no_grad()
def evaluate_model(model, loader):
    model.eval()
    losses = [F.cross_entropy(model(inputs), labels).item() for inputs, labels in loader]
    model.train()
    return sum(losses) / len(losses)


def probe_then_finetune(worker):
    """A frozen backbone, then all layers under a new DDP wrapper. [workers=2 pause]"""
    init_process_group(worker)
    torch.manual_seed(worker.rank)
    network = create_network(normalize=True)
    validation = DataLoader(create_points(16, 9), batch_size=8)
    history = []
    for phase in range(2):
        network[0].requires_grad_(phase == 1)
        model = DistributedDataParallel(network)
        optimizer = AdamW([p for p in model.parameters() if p.requires_grad], lr=0.01)
        scheduler = lr_scheduler.OneCycleLR(optimizer, 0.02, total_steps=16)
        state = {"model": model, "optimizer": optimizer, "scheduler": scheduler, "history": history}
        options = get_options(phase == 1, "validation")
        for batch in worker.steps(state, create_loader(worker, phase), **options):
            wait_for_fault(f"{phase}-{batch.step}")
            inputs, labels = batch.records
            update_model(optimizer, F.cross_entropy(model(inputs), labels))
            scheduler.step()
            if batch.step % 4 == 3:
                history.append(evaluate_model(model, validation))
                worker.log({"validation_loss": history[-1]})
    write_result(model=model, history=history)


def distill_teacher(worker):
    """The first phase's best weights teach a student, with a progress bar. [workers=1]"""
    torch.manual_seed(0)
    teacher = create_network()
    optimizer = AdamW(teacher.parameters(), lr=0.02)
    validation = list(DataLoader(create_points(16, 9), batch_size=8))
    state = {"model": teacher, "optimizer": optimizer, "best": math.inf, "best_weights": None}
    start_time = time.time()
    for batch in tqdm(worker.steps(state, create_loader(worker), **get_options(False))):
        wait_for_fault(f"0-{batch.step}")
        inputs, labels = batch.records
        loss = F.cross_entropy(teacher(inputs), labels)
        update_model(optimizer, loss)
        if batch.step % 4 == 3 and (score := evaluate_model(teacher, validation)) < state["best"]:
            state.update(best=score, best_weights=copy.deepcopy(teacher.state_dict()))
    print(f"the teacher took {time.time() - start_time:.1f} s")
    teacher.load_state_dict(state["best_weights"])
    teacher.eval().requires_grad_(False)
    student = create_network()
    optimizer = SGD(student.parameters(), lr=0.1, momentum=0.9)
    state = {"model": student, "optimizer": optimizer}
    for batch in tqdm(worker.steps(state, create_loader(worker, 2), **get_options(True))):
        wait_for_fault(f"1-{batch.step}")
        inputs, labels = batch.records
        targets = teacher(inputs).div(2).softmax(1)
        loss = F.kl_div(student(inputs).div(2).log_softmax(1), targets, reduction="batchmean")
        update_model(optimizer, loss)
        worker.emit(f"{loss.item()}\n".encode())
    write_result(teacher=teacher, student=student)


def prune_and_rewind(worker):
    """Three rounds of magnitude pruning, each from the initial biases. [workers=1]"""
    torch.manual_seed(0)
    model = create_network()
    initial_bias = model[0].bias.detach().clone()
    for phase in range(3):
        optimizer = AdamW(model.parameters(), lr=0.02)
        state = {"model": model, "optimizer": optimizer}
        for batch in worker.steps(state, create_loader(worker), **get_options(phase == 2)):
            wait_for_fault(f"{phase}-{batch.step}")
            inputs, labels = batch.records
            update_model(optimizer, F.cross_entropy(model(inputs), labels))
        layers = [(model[0], "weight"), (model[4], "weight")]
        prune.global_unstructured(layers, prune.L1Unstructured, amount=0.2)
        model[0].bias.data.copy_(initial_bias)
    write_result(model=model)


def average_weights(worker):
    """An EMA throughout, then SWA with the same optimizer, and update_bn. [workers=2]"""
    init_process_group(worker)
    torch.manual_seed(0)
    model = DistributedDataParallel(create_network(normalize=True), gradient_as_bucket_view=True)
    ema = swa_utils.AveragedModel(model.module, multi_avg_fn=swa_utils.get_ema_multi_avg_fn(0.9))
    optimizer = SGD(model.parameters(), lr=0.1, momentum=0.9)
    warmup = lr_scheduler.LinearLR(optimizer, 0.1, total_iters=4)
    decay = lr_scheduler.CosineAnnealingLR(optimizer, 12, eta_min=0.01)
    scheduler = lr_scheduler.SequentialLR(optimizer, [warmup, decay], [4])
    state = {"model": model, "optimizer": optimizer, "scheduler": scheduler, "ema": ema}
    for batch in worker.steps(state, create_loader(worker), **get_options(False)):
        wait_for_fault(f"0-{batch.step}")
        update_model(optimizer, F.cross_entropy(model(batch.records[0]), batch.records[1]))
        scheduler.step()
        ema.update_parameters(model.module)
    state["swa"] = swa = swa_utils.AveragedModel(model.module)
    state["scheduler"] = scheduler = swa_utils.SWALR(optimizer, swa_lr=0.05, anneal_epochs=3)
    for batch in worker.steps(state, create_loader(worker), **get_options(True)):
        wait_for_fault(f"1-{batch.step}")
        update_model(optimizer, F.cross_entropy(model(batch.records[0]), batch.records[1]))
        ema.update_parameters(model.module)
        if batch.step % 4 == 3:
            swa.update_parameters(model.module)
            scheduler.step()
    swa_utils.update_bn(DataLoader(create_points(32, 1), batch_size=8), swa)
    write_result(model=model, ema=ema, swa=swa)


def train_fold(worker, fold, training, validation):
    model = create_network()
    optimizer = AdamW(model.parameters(), lr=0.02)
    scheduler = lr_scheduler.ReduceLROnPlateau(optimizer, patience=0)
    accuracy = torchmetrics.Accuracy("multiclass", num_classes=3)
    loader = DataLoader(validation, batch_size=8)
    state = {"model": model, "optimizer": optimizer, "scheduler": scheduler, "accuracy": accuracy}
    options = get_options(fold == 2, "loader")
    for batch in worker.steps(state, create_loader(worker, dataset=training), **options):
        wait_for_fault(f"{fold}-{batch.step}")
        inputs, labels = batch.records
        logits = model(inputs)
        accuracy(logits, labels)
        update_model(optimizer, F.cross_entropy(logits, labels))
        if batch.step % 4 == 3:
            scheduler.step(evaluate_model(model, loader))
            worker.log({"accuracy": accuracy.compute()})
            accuracy.reset()
    return model, evaluate_model(model, loader)


def cross_validate(worker):
    """A function for each fold of scikit-learn's KFold, with torchmetrics. [workers=1]"""
    from sklearn.model_selection import KFold

    torch.manual_seed(0)
    dataset, models, scores = create_points(48, 1), [], []
    splits = KFold(3, shuffle=True, random_state=0).split(np.arange(48))
    for fold, (training, validation) in enumerate(splits):
        model, score = train_fold(
            worker, fold, Subset(dataset, training), Subset(dataset, validation)
        )
        models.append(model)
        scores.append(score)
    write_result(models=models, scores=scores)


class AverageMeter:
    def __init__(self):
        self.total, self.count = 0.0, 0

    def update(self, value):
        self.total, self.count = self.total + value, self.count + 1


@dataclass
class Progress:
    step: int = 0
    losses: dict = field(default_factory=lambda: defaultdict(list))


class Experiment:
    def __init__(self, worker):
        from torch.utils.tensorboard import SummaryWriter

        self.worker, self.model, self.progress = worker, create_network(), Progress()
        self.writer = SummaryWriter("events")

    def run_stage(self, stage, noise):
        self.optimizer = AdamW(self.model.parameters(), lr=0.02 / (stage + 1))
        self.scaler, self.meter = torch.amp.GradScaler("cpu", growth_interval=5), AverageMeter()
        names = ("model", "optimizer", "scaler", "meter", "progress")
        state = {name: getattr(self, name) for name in names}
        loader = create_loader(self.worker, stage, num_workers=1)
        for batch in self.worker.steps(state, loader, **get_options(stage == 2)):
            wait_for_fault(f"{stage}-{batch.step}")
            inputs, labels = batch.records
            with torch.autocast("cpu", torch.float16):
                loss = F.cross_entropy(self.model(inputs + noise * np.random.randn()), labels)
            self.scaler.scale(loss).backward()
            self.scaler.unscale_(self.optimizer)
            nn.utils.clip_grad_norm_(self.model.parameters(), 1.0)
            self.scaler.step(self.optimizer)
            self.scaler.update()
            self.optimizer.zero_grad()
            self.meter.update(loss.item())
            self.progress.step += 1
            self.progress.losses[stage].append(loss.item())
            self.writer.add_scalar("loss", loss.item(), self.progress.step)
        torch.save(self.model.state_dict(), f"stage{stage}.pt")
        return self.meter.total / self.meter.count


def run_curriculum(worker):
    """A class with three stages, float16, TensorBoard and a loader process. [workers=1]"""
    torch.manual_seed(0)
    np.random.seed(0)
    experiment = Experiment(worker)
    means = [experiment.run_stage(stage, noise) for stage, noise in enumerate([0.0, 0.1, 0.3])]
    write_result(model=experiment.model, means=means, losses=dict(experiment.progress.losses))


def pretrain_then_lora(worker):
    """GPT-2, then PEFT's LoRA with accumulation and samples from generate. [workers=1]"""
    from peft import LoraConfig, get_peft_model
    from transformers import GPT2Config, GPT2LMHeadModel, get_cosine_schedule_with_warmup

    torch.manual_seed(0)
    model = GPT2LMHeadModel(GPT2Config(vocab_size=32, n_embd=16, n_layer=1, n_head=2))
    rows = torch.randint(32, (32, 8))
    for phase in range(2):
        if phase:
            model = get_peft_model(model, LoraConfig(r=2, lora_dropout=0.1, task_type="CAUSAL_LM"))
        optimizer = AdamW([p for p in model.parameters() if p.requires_grad], lr=0.01)
        scheduler = get_cosine_schedule_with_warmup(optimizer, 2, 8)
        state = {"model": model, "optimizer": optimizer, "scheduler": scheduler}
        loader = create_loader(worker, dataset=rows)
        for batch in worker.steps(state, loader, **get_options(phase == 1)):
            wait_for_fault(f"{phase}-{batch.step}")
            model(batch.records, labels=batch.records).loss.backward()
            if batch.step % 2:
                optimizer.step()
                scheduler.step()
                optimizer.zero_grad()
            if batch.step % 4 == 3:
                model.eval()
                sample = model.generate(rows[:1, :2], max_new_tokens=4, do_sample=True)
                worker.emit(f"{sample.tolist()}\n".encode())
                model.train()
    write_result(model=model.merge_and_unload())


def learn_tasks_in_turn(worker):
    """Elastic weight consolidation and a replay buffer over three tasks. [workers=2]"""
    init_process_group(worker)
    torch.manual_seed(0)
    random.seed(worker.rank)
    model = DistributedDataParallel(create_network())
    optimizer = AdamW(model.parameters(), lr=0.02)
    anchors, buffer = [], deque(maxlen=10)
    for task in range(3):
        state = {"model": model, "optimizer": optimizer, "buffer": buffer}
        for batch in worker.steps(state, create_loader(worker, task), **get_options(task == 2)):
            wait_for_fault(f"{task}-{batch.step}")
            buffer.append(batch.records)
            inputs, labels = map(torch.cat, zip(batch.records, random.choice(buffer), strict=True))
            loss = F.cross_entropy(model(inputs), labels)
            for anchor in anchors:
                for parameter, (mean, fisher) in zip(model.parameters(), anchor, strict=True):
                    loss = loss + (fisher * (parameter - mean) ** 2).sum()
            update_model(optimizer, loss)
        model.zero_grad()
        inputs, labels = create_points(16, task).tensors
        F.cross_entropy(model(inputs), labels).backward()
        anchors.append([(p.detach().clone(), p.grad**2) for p in model.parameters()])
        dist.barrier()
    write_result(model=model, anchors=anchors)


def compile_then_replace_head(worker):
    """torch.compile with Inductor, an early stop, and a new output layer. [workers=1]"""
    torch.manual_seed(0)
    network = create_network()
    model = torch.compile(network)
    validation = [create_points(8, 9).tensors]
    optimizer = AdamW(model.parameters(), lr=0.02)
    state = {"model": model, "optimizer": optimizer}
    for batch in worker.steps(state, create_loader(worker), **get_options(False)):
        wait_for_fault(f"0-{batch.step}")
        update_model(optimizer, F.cross_entropy(model(batch.records[0]), batch.records[1]))
        if batch.step % 4 == 3:
            validation_loss = evaluate_model(model, validation)
            if batch.epoch and validation_loss < 2:
                worker.finish()
    network[4] = nn.Linear(16, 5)
    optimizer.add_param_group({"params": network[4].parameters(), "lr": 0.05})
    for batch in worker.steps(state, create_loader(worker, 2), **get_options(True)):
        wait_for_fault(f"1-{batch.step}")
        update_model(optimizer, F.cross_entropy(model(batch.records[0]), batch.records[1]))
        if batch.step % 4 == 3:
            validation_loss = evaluate_model(model, validation)
    write_result(model=model, validation_loss=validation_loss)


def shard_then_optimize_preferences(worker):
    """FSDP2, then a loss against a frozen copy of the first phase's weights. [workers=2]"""
    from torch.distributed.fsdp import fully_shard

    init_process_group(worker)
    torch.manual_seed(0)
    model, reference = create_network(), create_network().eval()
    for network in (model, reference):
        fully_shard(network[0])
        fully_shard(network)
    for phase in range(2):
        reference.load_state_dict(model.state_dict())
        optimizer = AdamW(model.parameters(), lr=0.02)
        state = {"model": model, "optimizer": optimizer}
        for batch in worker.steps(state, create_loader(worker, phase), **get_options(phase == 1)):
            wait_for_fault(f"{phase}-{batch.step}")
            inputs, labels = batch.records
            loss = F.cross_entropy(model(inputs), labels)
            if phase:
                with torch.no_grad():
                    reference_loss = F.cross_entropy(reference(inputs), labels)
                loss = -F.logsigmoid(reference_loss - loss)
            update_model(optimizer, loss)
            worker.log({"loss": loss.detach()})
    write_result(model=model)


def pretrain_then_fit_adversarially(worker):
    """A generator alone, then against a critic with spectral_norm. [workers=1]"""
    torch.manual_seed(0)
    generator = nn.Sequential(nn.Linear(8, 16), nn.Tanh(), nn.Linear(16, 8))
    critic = nn.Sequential(nn.utils.parametrizations.spectral_norm(nn.Linear(8, 1)))
    optimizers = [AdamW(network.parameters(), lr=0.01) for network in (generator, critic)]
    state = {"generator": generator, "critic": critic, "optimizers": optimizers}
    recent_losses = []
    for batch in worker.steps(state, create_loader(worker), **get_options(False)):
        wait_for_fault(f"0-{batch.step}")
        real = batch.records[0]
        loss = F.mse_loss(generator(real), real)
        update_model(optimizers[0], loss)
        recent_losses.append(loss.item())
        print(f"loss {np.mean(recent_losses[-5:]):.3f}")
    for batch in worker.steps(state, create_loader(worker), **get_options(True)):
        wait_for_fault(f"1-{batch.step}")
        real = batch.records[0]
        fake = generator(torch.randn_like(real))
        critic.requires_grad_(True)
        update_model(optimizers[1], critic(fake.detach()).mean() - critic(real).mean())
        critic.requires_grad_(False)
        update_model(optimizers[0], -critic(fake).mean())
    write_result(generator=generator, critic=critic)


def quantize_after_training(worker):
    """Quantization-aware training, whose observers a step freezes. [workers=1]"""
    from torch.ao import quantization

    torch.manual_seed(0)
    model = quantization.QuantWrapper(create_network())
    for phase in range(2):
        if phase:
            model.qconfig = quantization.get_default_qat_qconfig("x86")
            quantization.prepare_qat(model, inplace=True)
        optimizer = AdamW(model.parameters(), lr=0.02)
        state = {"model": model, "optimizer": optimizer}
        for batch in worker.steps(state, create_loader(worker), **get_options(phase == 1)):
            wait_for_fault(f"{phase}-{batch.step}")
            update_model(optimizer, F.cross_entropy(model(batch.records[0]), batch.records[1]))
            if phase and batch.step == 7:
                model.apply(quantization.disable_observer)
    write_result(model=model)


def label_and_retrain(worker):
    """Each round reloads its best file, and labels the next round's data. [workers=1]"""
    torch.manual_seed(0)
    model, dataset = create_network(), create_points(32, 1)
    validation = [create_points(16, 9).tensors]
    for phase in range(3):
        optimizer = AdamW(model.parameters(), lr=0.05)
        state = {"model": model, "optimizer": optimizer, "best": math.inf}
        loader = create_loader(worker, dataset=dataset)
        for batch in worker.steps(state, loader, **get_options(phase == 2)):
            wait_for_fault(f"{phase}-{batch.step}")
            update_model(optimizer, F.cross_entropy(model(batch.records[0]), batch.records[1]))
            if batch.step % 4 == 3 and (loss := evaluate_model(model, validation)) < state["best"]:
                state["best"] = loss
                torch.save(model.state_dict(), f"best{phase}.pt")
        model.load_state_dict(torch.load(f"best{phase}.pt"))
        unlabeled = torch.randn(32, 8)
        dataset = torch.utils.data.TensorDataset(unlabeled, model(unlabeled).argmax(1))
    write_result(model=model)


def accelerate_stages(worker):
    """One Accelerator prepares a new optimizer and loader for each stage. [workers=2]"""
    from accelerate import Accelerator

    init_process_group(worker)
    torch.manual_seed(0)
    accelerator = Accelerator(cpu=True, gradient_accumulation_steps=2)
    model = accelerator.prepare(create_network())
    for phase in range(2):
        optimizer = AdamW(model.parameters(), lr=0.02)
        scheduler = lr_scheduler.LambdaLR(optimizer, lambda step: 1 / (1 + step))
        validation = DataLoader(create_points(14, phase), batch_size=4)
        optimizer, scheduler, validation = accelerator.prepare(optimizer, scheduler, validation)
        state = {"model": model, "optimizer": optimizer, "scheduler": scheduler}
        options = get_options(phase == 1, "accelerator", "validation")
        for batch in worker.steps(state, create_loader(worker, phase), **options):
            wait_for_fault(f"{phase}-{batch.step}")
            accelerator.step = batch.step
            with accelerator.accumulate(model):
                accelerator.backward(F.cross_entropy(model(batch.records[0]), batch.records[1]))
                optimizer.step()
                scheduler.step()
                optimizer.zero_grad()
            if batch.step % 4 == 3:
                worker.log({"validation_loss": evaluate_model(model, validation)})
    write_result(model=model)


class ResidualBlock(nn.Module):
    def __init__(self, activation):
        super().__init__()
        self.layers = nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(8), nn.Dropout(0.2))
        self.activation, self.weight = activation, 0.0

    def forward(self, inputs):
        self.weight = min(1.0, self.weight + 0.25 * self.training)
        return inputs + self.weight * self.activation(self.layers(inputs))


def grow_network(worker):
    """Steps insert blocks that fade in, and the second phase removes one. [workers=1]"""
    torch.manual_seed(0)
    model = nn.Sequential(ResidualBlock(F.relu), nn.Linear(8, 3))
    optimizer = AdamW(model.parameters(), lr=0.02)
    state = {"model": model, "optimizer": optimizer}
    for phase in range(2):
        for batch in worker.steps(state, create_loader(worker), **get_options(phase == 1)):
            wait_for_fault(f"{phase}-{batch.step}")
            update_model(optimizer, F.cross_entropy(model(batch.records[0]), batch.records[1]))
            if batch.step in (2, 7):
                model.insert(len(model) - 1, ResidualBlock(F.silu))
                optimizer.add_param_group({"params": model[-2].parameters()})
            if phase and batch.step == 3:
                del model[0]
    write_result(model=model)
