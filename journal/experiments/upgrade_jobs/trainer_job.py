"""Hugging Face's Trainer with accumulation, evaluations and load_best_model_at_end."""

import torch
import transformers
from common import delay_step, emit_weights

from stepmark.integrations.torch import init_process_group
from stepmark.integrations.transformers import attach_trainer


def create_records(record_count):
    return [{"input_ids": row, "labels": row} for row in torch.randint(64, (record_count, 8))]


def train(worker):
    class EmitWeights(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, model, **_):
            delay_step()
            emit_weights(worker, state.global_step, model)

    init_process_group(worker)
    transformers.set_seed(0)
    config = transformers.GPT2Config(
        vocab_size=64, n_positions=8, n_embd=96, n_layer=1, n_head=2, bos_token_id=0, eos_token_id=0
    )
    arguments = transformers.TrainingArguments(
        output_dir="trainer-output",
        use_cpu=True,
        max_steps=150,
        per_device_train_batch_size=4,
        gradient_accumulation_steps=2,
        learning_rate=3e-3,
        warmup_steps=5,
        eval_strategy="steps",
        eval_steps=10,
        save_steps=10,
        save_total_limit=1,
        load_best_model_at_end=True,
        ddp_find_unused_parameters=False,
        disable_tqdm=True,
        report_to="none",
    )
    trainer = transformers.Trainer(
        model=transformers.GPT2LMHeadModel(config),
        args=arguments,
        train_dataset=create_records(120),
        eval_dataset=create_records(16),
        callbacks=[EmitWeights()],
    )
    attach_trainer(worker, trainer)
    trainer.train()
