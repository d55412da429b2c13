"""A Trainer that stops inside the update whose global_step is the job's first argument."""

import sys
from pathlib import Path

import torch
from trainer_digests import compute_digest
from transformers import BatchEncoding, Trainer, TrainerCallback, TrainingArguments, set_seed

from stepmark.integrations.transformers import attach_trainer, init_process_group


class Model(torch.nn.Linear):
    def forward(self, input):
        return {"loss": super().forward(input).square().mean()}


class SubstepStop(TrainerCallback):
    def on_substep_end(self, args, state, control, **kwargs):
        control.should_training_stop = state.global_step == int(sys.argv[1])


class ScalingTrainer(Trainer):
    def training_step(self, model, inputs, item_count):
        """It changes the batch and one of its tensors, which a second key shares."""
        assert type(inputs) is BatchEncoding
        inputs.pop("alias").mul_(0.5)
        return super().training_step(model, inputs, item_count)


def collate_records(records):
    rows = torch.stack([record["input"] for record in records])
    return BatchEncoding({"input": rows, "alias": rows})


def train(worker):
    """An epoch has 3 updates. An optional second argument is the number of epochs."""
    init_process_group(worker)
    set_seed(0)
    arguments = TrainingArguments(
        "output",
        use_cpu=True,
        num_train_epochs=int(sys.argv[2]) if sys.argv[2:] else 3,
        per_device_train_batch_size=1,
        gradient_accumulation_steps=2,
        learning_rate=0.02,
        save_strategy="no",
        disable_tqdm=True,
    )
    dataset = [{"input": row} for row in torch.randn(6 * worker.world_size, 4)]
    trainer = ScalingTrainer(Model(4, 2), arguments, collate_records, dataset)
    trainer.add_callback(SubstepStop())
    attach_trainer(worker, trainer)
    trainer.train()
    if worker.rank == 0:
        Path("result").write_text(f"{trainer.state.global_step} {compute_digest(trainer.model)}")
