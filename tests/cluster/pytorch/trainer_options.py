"""Trainers that combine common options. Each runs under Stepmark and by itself.

The arguments are the name of a Trainer, and the steps of the checkpoints after which it is killed.
"""

import json
import shutil
import sys
from pathlib import Path

import torch
import transformers
from planned_kills import run_with_kills
from trainer_digests import compute_digest

from stepmark.integrations.transformers import attach_trainer

TIME_SUFFIXES = ("runtime", "per_second")


def create_trainer(model=None, callbacks=(), compute_metrics=None, collator=None, **options):
    """An epoch has 6 microbatches."""
    rows = torch.randint(3, 32, (32, 8), generator=torch.Generator().manual_seed(1))
    records = [{"input_ids": row, "labels": row} for row in rows]
    defaults = {"per_device_train_batch_size": 4, "learning_rate": 0.05, "logging_steps": 2}
    arguments = transformers.TrainingArguments(
        "output", use_cpu=True, disable_tqdm=True, report_to="none", **defaults | options
    )
    return transformers.Trainer(
        model or create_model(),
        arguments,
        train_dataset=records[:24],
        eval_dataset=records[24:],
        callbacks=list(callbacks),
        compute_metrics=compute_metrics,
        data_collator=collator,
    )


def create_model():
    sizes = {"vocab_size": 32, "n_positions": 8, "n_embd": 16, "n_layer": 1, "n_head": 2}
    return transformers.GPT2LMHeadModel(transformers.GPT2Config(**sizes))


class EpochCounter(transformers.TrainerCallback):
    def __init__(self, worker):
        self.worker, self.epoch_count = worker, 0
        self.file = Path("epochs.log").open("a")  # noqa: SIM115

    def on_train_begin(self, args, state, control, model, **options):
        model.resize_token_embeddings(34, mean_resizing=False)

    def on_epoch_end(self, args, state, control, **options):
        self.epoch_count += 1
        print(self.epoch_count, file=self.file)
        control.should_training_stop = self.epoch_count == 4


def create_with_best_model(worker):
    """copy.deepcopy fails for this model. The best evaluation is not the last."""
    torch.nn.utils.weight_norm((model := create_model()).transformer.h[0].mlp.c_fc)
    return create_trainer(
        model,
        [EpochCounter(worker)],
        num_train_epochs=5,
        gradient_accumulation_steps=2,
        lr_scheduler_type="cosine",
        warmup_steps=2,
        weight_decay=0.1,
        label_smoothing_factor=0.1,
        eval_strategy="epoch",
        eval_on_start=True,
        save_strategy="epoch",
        save_total_limit=2,
        load_best_model_at_end=True,
        ignore_data_skip=True,
    )


class WeightScaler(transformers.TrainerCallback):
    """A resume of the finished job must not apply it twice."""

    def on_train_end(self, args, state, control, model, **options):
        model.transformer.wpe.weight.data *= 0.5


class MaskingCollator:
    """Evaluations draw from it too. Inside an epoch, Accelerate alone would be one batch ahead."""

    def __init__(self):
        self.generator = torch.Generator().manual_seed(5)

    def __call__(self, records):
        labels = torch.stack([record["labels"] for record in records])
        mask = torch.rand(labels.shape, generator=self.generator) < 0.2
        return {"input_ids": labels.masked_fill(mask, 1), "labels": labels}


def create_with_end_hook(worker):
    """Each process starts without `output_dir`, as on another machine."""
    shutil.rmtree("output", ignore_errors=True)
    return create_trainer(
        callbacks=[WeightScaler()],
        collator=MaskingCollator(),
        compute_metrics=lambda predictions: {"score": 1.0},
        max_steps=18,
        bf16=True,
        neftune_noise_alpha=5.0,
        activation_checkpointing=True,
        optim="adafactor",
        include_num_input_tokens_seen="all",
        eval_strategy="steps",
        eval_steps=6,
        save_steps=6,
        save_total_limit=1,
        metric_for_best_model="score",
    )


def run_trainer(worker):
    torch.set_num_threads(1)
    transformers.set_seed(0)
    trainer = globals()[sys.argv[1]](worker)
    if worker:
        attach_trainer(worker, trainer)
    trainer.train()
    rows = [
        {n: v for n, v in entry.items() if n != "step" and not n.endswith(TIME_SUFFIXES)}
        for entry in trainer.state.log_history
    ]
    other = [trainer.state.global_step, trainer.state.best_global_step]
    result = {"weights": compute_digest(trainer.model), "metrics": rows, "other": other}
    Path("result.json").write_text(json.dumps(result))


def train(worker):
    run_with_kills(run_trainer, worker, ".", list(map(int, sys.argv[2:])), 1)


if __name__ == "__main__":
    run_trainer(None)
