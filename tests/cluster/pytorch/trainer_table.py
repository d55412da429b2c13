"""One Trainer for each row of the table of options. Each runs under Stepmark and by itself.

The arguments are the name of a row, and the steps of the checkpoints after which a rank is killed.
An epoch has 6 microbatches on each rank, of which the last is partial.
"""

import json
import os
import sys
from pathlib import Path

import torch
import transformers
from planned_kills import run_with_kills
from trainer_digests import compute_digest
from trainer_options import TIME_SUFFIXES, create_model

from stepmark.integrations.transformers import attach_trainer, init_process_group

DEFAULT_OPTIONS = {"per_device_train_batch_size": 4, "learning_rate": 0.05, "logging_steps": 2}
DEFAULT_OPTIONS |= {"use_cpu": True, "disable_tqdm": True, "report_to": "none"}


def create_records(count, seed):
    rows = torch.randint(3, 32, (count, 8), generator=torch.Generator().manual_seed(seed))
    return [{"input_ids": row, "labels": row} for row in rows]


def create_trainer(trainer_class=transformers.Trainer, objects=None, **options):
    arguments = transformers.TrainingArguments("output", **DEFAULT_OPTIONS | options)
    default_objects = {
        "model": create_model(),
        "train_dataset": create_records(24 * arguments.world_size - 3, 1),
        "eval_dataset": create_records(7, 2),
    }
    return trainer_class(args=arguments, **default_objects | (objects or {}))


def compute_accuracy(prediction):
    return {"accuracy": float((prediction.predictions.argmax(-1) == prediction.label_ids).mean())}


def create_default():
    return create_trainer(num_train_epochs=2, disable_tqdm=False, logging_first_step=True)


def create_accumulation():
    """The last update of an epoch has 2 of 4 microbatches."""
    return create_trainer(
        num_train_epochs=5,
        gradient_accumulation_steps=4,
        lr_scheduler_type="polynomial",
        warmup_steps=0.2,
        max_grad_norm=0.1,
        include_num_input_tokens_seen="non_padding",
        logging_strategy="epoch",
        average_tokens_across_devices=False,
    )


def create_best_model():
    callback = transformers.EarlyStoppingCallback(3, early_stopping_threshold=10)
    return create_trainer(
        objects={"compute_metrics": compute_accuracy, "callbacks": [callback]},
        max_steps=30,
        eval_strategy="steps",
        eval_steps=3,
        eval_accumulation_steps=1,
        per_device_eval_batch_size=2,
        save_strategy="best",
        load_best_model_at_end=True,
        metric_for_best_model="accuracy",
        save_total_limit=1,
    )


def create_plateau():
    datasets = {"first": create_records(5, 2), "second": create_records(4, 3)}
    return create_trainer(
        objects={"eval_dataset": datasets},
        num_train_epochs=2.5,
        lr_scheduler_type="reduce_lr_on_plateau",
        lr_scheduler_kwargs={"patience": 0, "factor": 0.5, "mode": "max"},
        metric_for_best_model="eval_first_loss",
        eval_strategy="steps",
        eval_steps=2,
        eval_delay=3,
        optim="sgd",
        save_strategy="no",
    )


def create_loader_options():
    return create_trainer(
        max_steps=13,
        dataloader_num_workers=1,
        dataloader_drop_last=True,
        data_seed=7,
        seed=3,
        lr_scheduler_type="cosine_with_restarts",
        lr_scheduler_kwargs={"num_cycles": 2},
        optim="adagrad",
    )


def create_sequential():
    return create_trainer(
        max_steps=14,
        train_sampling_strategy="sequential",
        per_device_train_batch_size=8,
        accelerator_config={"split_batches": True},
        lr_scheduler_type="warmup_stable_decay",
        lr_scheduler_kwargs={"num_decay_steps": 6},
        warmup_steps=2,
        optim="rmsprop",
        full_determinism=True,
    )


def create_mixed_precision():
    return create_trainer(
        max_steps=12,
        bf16=True,
        activation_checkpointing=True,
        neftune_noise_alpha=5.0,
        label_smoothing_factor=0.1,
        lr_scheduler_type="inverse_sqrt",
        warmup_steps=3,
        eval_strategy="epoch",
        eval_on_start=True,
        save_strategy="epoch",
        save_only_model=True,
        ddp_find_unused_parameters=False,
    )


def create_hugging_face_dataset():
    import datasets

    world_size = int(os.environ.get("WORLD_SIZE", 1))
    rows = [record["labels"].tolist() for record in create_records(24 * world_size - 3, 1)]
    columns = {"input_ids": rows, "labels": rows, "text": list(map(str, rows))}
    dataset = datasets.Dataset.from_dict(columns).shuffle(seed=1)
    objects = {"train_dataset": dataset, "model": None, "model_init": create_model}
    return create_trainer(objects=objects, num_train_epochs=2, save_steps=4, weight_decay=0.1)


def create_lora():
    import peft

    config = peft.LoraConfig(r=2, target_modules=["c_attn"], lora_dropout=0.1, fan_in_fan_out=True)
    base_model, directory = create_model(), Path(f"base-{os.environ.get('RANK', 0)}")
    directory.mkdir(exist_ok=True)
    base_model.config.to_json_file(directory / "config.json")
    base_model.name_or_path = str(directory)  # As after from_pretrained.
    return create_trainer(
        objects={"model": peft.get_peft_model(base_model, config)},
        num_train_epochs=4,
        gradient_accumulation_steps=2,
        eval_strategy="epoch",
        save_strategy="epoch",
        load_best_model_at_end=True,
    )


class PenalizingTrainer(transformers.Trainer):
    """As TRL's trainers do, it collects metrics in an attribute until the next entry."""

    def __init__(self, **arguments):
        super().__init__(**arguments)
        self.penalties = []

    def compute_loss(self, model, inputs, return_outputs=False, num_items_in_batch=None):
        outputs = model(**inputs)
        penalty = outputs.logits.square().mean()
        self.penalties.append(self.accelerator.gather(penalty.detach()).mean().item())
        return (outputs.loss + penalty, outputs) if return_outputs else outputs.loss + penalty

    def log(self, logs, start_time=None):
        super().log(logs | {"penalty": sum(self.penalties)}, start_time)
        self.penalties.clear()


def create_subclass():
    model = create_model()
    model.transformer.wpe.requires_grad_(False)
    optimizer = torch.optim.SGD(model.parameters(), 0.05, momentum=0.9)
    scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.1, total_steps=13)
    objects = {"model": model, "optimizers": (optimizer, scheduler)}
    return create_trainer(PenalizingTrainer, objects, max_steps=12, logging_steps=3)


class RecordStream(torch.utils.data.IterableDataset):
    def __init__(self):
        self.records = create_records(24 * int(os.environ.get("WORLD_SIZE", 1)), 1)

    def __len__(self):
        return len(self.records)

    def __iter__(self):
        return iter(self.records)


def create_stream():
    return create_trainer(
        objects={"train_dataset": RecordStream()},
        num_train_epochs=2,
        accelerator_config={"dispatch_batches": False},
        lr_scheduler_type="constant",
        ddp_static_graph=True,
        ddp_find_unused_parameters=False,
    )


def create_generation():
    sizes = {"vocab_size": 32, "d_model": 8, "d_kv": 4, "d_ff": 8, "num_layers": 1, "num_heads": 2}
    config = transformers.T5Config(**sizes, decoder_start_token_id=0)
    arguments = transformers.Seq2SeqTrainingArguments(
        "output",
        **DEFAULT_OPTIONS,
        max_steps=12,
        eval_strategy="steps",
        eval_steps=4,
        predict_with_generate=True,
        generation_max_length=4,
        optim="adafactor",
    )
    return transformers.Seq2SeqTrainer(
        transformers.T5ForConditionalGeneration(config),
        arguments,
        train_dataset=create_records(24 * arguments.world_size - 3, 1),
        eval_dataset=create_records(7, 2),
        compute_metrics=lambda prediction: {"sum": int(prediction.predictions.sum())},
    )


def create_classification():
    sizes = {"hidden_size": 8, "num_hidden_layers": 1, "num_attention_heads": 2}
    config = transformers.BertConfig(vocab_size=32, intermediate_size=8, **sizes)
    records = [
        {"input_ids": record["input_ids"], "label": index % 2}
        for index, record in enumerate(create_records(24 * int(os.environ.get("WORLD_SIZE", 1)), 1))
    ]
    objects = {
        "model": transformers.BertForSequenceClassification(config),
        "train_dataset": records[3:],
        "eval_dataset": records[:7],
        "compute_metrics": lambda prediction: {"sum": float(prediction.predictions.sum())},
        "preprocess_logits_for_metrics": lambda logits, labels: logits.softmax(-1),
        "compute_loss_func": lambda outputs, labels, num_items_in_batch: (
            torch.nn.functional.cross_entropy(outputs.logits, labels, torch.tensor([1.0, 2.0]))
        ),
    }
    return create_trainer(
        objects=objects,
        num_train_epochs=2,
        eval_strategy="steps",
        eval_steps=0.25,
        save_steps=0.25,
        save_on_each_node=True,
        load_best_model_at_end=True,
        report_to="tensorboard",
    )


class CheckpointingToggle(transformers.TrainerCallback):
    """As TRL's DPOTrainer does for its reference model."""

    def on_step_end(self, args, state, control, model, **_options):
        model.activation_checkpointing_disable()
        model.activation_checkpointing_enable()


def create_streamed_evaluation():
    import datasets

    rows = [record["labels"].tolist() for record in create_records(7, 2)]
    path = Path(f"rows-{os.environ.get('RANK', 0)}.jsonl")
    path.write_text("".join(json.dumps({"input_ids": row}) + "\n" for row in rows))
    stream = datasets.load_dataset("json", data_files=str(path), streaming=True, cache_dir="cache")
    streams = {"first": stream["train"].map(lambda record: {"labels": record["input_ids"]})}
    return create_trainer(
        objects={"eval_dataset": streams, "callbacks": [CheckpointingToggle()]},
        num_train_epochs=2,
        eval_strategy="epoch",
        activation_checkpointing=True,
        accelerator_config={"dispatch_batches": False},
    )


def run_trainer(worker):
    torch.set_num_threads(1)
    if worker and worker.world_size > 1:
        init_process_group(worker)
    transformers.set_seed(0)
    trainer = globals()[f"create_{sys.argv[1]}"]()
    if worker:
        attach_trainer(worker, trainer)
    trainer.train()
    rows = [
        {n: v for n, v in entry.items() if n != "step" and not n.endswith(TIME_SUFFIXES)}
        for entry in trainer.state.log_history
    ]
    weights, state = trainer.model.state_dict(), trainer.state
    if sys.argv[1] == "lora":
        weights = sys.modules["peft"].get_peft_model_state_dict(trainer.model)
    result = {"weights": compute_digest(trainer.model), "metrics": rows}
    result["other"] = [state.global_step, state.best_global_step, state.best_metric]
    Path(f"result-{trainer.args.process_index}.json").write_text(json.dumps(result))
    if trainer.is_world_process_zero():
        torch.save(weights, "weights.pt")


def train(worker):
    run_with_kills(run_trainer, worker, ".", list(map(int, sys.argv[2:])), 1)


if __name__ == "__main__":
    run_trainer(None)
