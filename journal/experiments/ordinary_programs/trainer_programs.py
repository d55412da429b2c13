"""Programs for Hugging Face's Trainer. With `worker=None`, each runs without Stepmark."""

import copy
import json
import time
from collections import defaultdict

import common
import datasets
import numpy as np
import torch
import torch.nn.functional as F
import transformers as hf
from common import create_sentences, create_tokenizer, wait_for_fault, write_result
from sklearn.metrics import accuracy_score, f1_score

from stepmark.integrations.transformers import attach_trainer, init_process_group

SIZES = {"vocab_size": 32, "hidden_size": 16, "intermediate_size": 32, "pad_token_id": 0}
SIZES |= {"num_hidden_layers": 2, "num_attention_heads": 2, "max_position_embeddings": 32}


class FaultPoint(hf.TrainerCallback):
    def on_step_end(self, args, state, control, **keywords):
        wait_for_fault(state.global_step - 1)


def create_arguments(worker, arguments_class=hf.TrainingArguments, **options):
    if worker and worker.world_size > 1:
        init_process_group(worker)
    hf.set_seed(0)
    defaults = {"num_train_epochs": 3, "per_device_train_batch_size": 4, "learning_rate": 0.01}
    defaults |= {"eval_strategy": "steps", "eval_steps": 4, "logging_steps": 3, "save_steps": 4}
    return arguments_class("output", use_cpu=True, **defaults | options)


def create_dataset(tokenizer, count, seed, has_labels=False):
    dataset = datasets.Dataset.from_dict(create_sentences(count, seed))
    removed_columns = ["text"] if has_labels else ["text", "label"]
    return dataset.map(lambda r: tokenizer(r["text"]), batched=True, remove_columns=removed_columns)


def create_trainer(model, arguments, has_labels=False, trainer_class=hf.Trainer, **options):
    """Each epoch has 8 updates."""
    tokenizer = options.setdefault("processing_class", create_tokenizer())
    count = 32 * arguments.world_size * arguments.gradient_accumulation_steps
    options.setdefault("train_dataset", create_dataset(tokenizer, count, 1, has_labels))
    options.setdefault("eval_dataset", create_dataset(tokenizer, 14, 2, has_labels))
    if not has_labels:
        collator = hf.DataCollatorForLanguageModeling(tokenizer, mlm=False)
        options.setdefault("data_collator", collator)
    return trainer_class(model=model, args=arguments, **options)


def run_trainer(worker, trainer, state=None):
    """Return the values to compare."""
    trainer.add_callback(FaultPoint)
    if worker:
        attach_trainer(
            worker,
            trainer,
            state,
            process_local=common.PROCESS_LOCAL,
            loader_process_local=common.LOADER_PROCESS_LOCAL,
        )
    trainer.train()
    history = [
        {key: value for key, value in entry.items() if "runtime" not in key and "second" not in key}
        for entry in trainer.state.log_history
    ]
    return {"model": trainer.model, "history": history, "best": trainer.state.best_metric}


def compute_scores(prediction):
    labels, predicted = prediction.label_ids, prediction.predictions.argmax(-1)
    return {"accuracy": accuracy_score(labels, predicted), "f1": f1_score(labels, predicted)}


def create_llama():
    return hf.LlamaForCausalLM(hf.LlamaConfig(**SIZES, attention_dropout=0.1, eos_token_id=1))


def classify_text(worker):
    """BERT with scikit-learn's scores, the best model and TensorBoard. [workers=2 plain pause]"""
    options = {"load_best_model_at_end": True, "metric_for_best_model": "f1", "save_total_limit": 1}
    arguments = create_arguments(worker, report_to="tensorboard", warmup_steps=3, **options)
    model = hf.BertForSequenceClassification(hf.BertConfig(**SIZES))
    callbacks = [hf.EarlyStoppingCallback(5)]
    trainer = create_trainer(
        model, arguments, True, compute_metrics=compute_scores, callbacks=callbacks
    )
    values = run_trainer(worker, trainer)
    trainer.save_model("final")
    write_result(**values, predictions=trainer.predict(trainer.eval_dataset).predictions.tolist())


def finetune_lora(worker):
    """LoRA with activation checkpoints, NEFTune, bfloat16 and accumulation. [workers=1 plain]"""
    from peft import LoraConfig, get_peft_model

    options = {"gradient_checkpointing": True, "neftune_noise_alpha": 5, "bf16": True}
    options |= {"lr_scheduler_type": "cosine", "include_num_input_tokens_seen": "all"}
    arguments = create_arguments(
        worker, gradient_accumulation_steps=2, load_best_model_at_end=True, **options
    )
    config = LoraConfig(r=2, lora_dropout=0.1, task_type="CAUSAL_LM", modules_to_save=["lm_head"])
    trainer = create_trainer(get_peft_model(create_llama(), config), arguments)
    write_result(**run_trainer(worker, trainer))


def summarize_text(worker):
    """T5 under Seq2SeqTrainer, with beam search, Adafactor and smoothing. [workers=1 plain]"""
    options = {"predict_with_generate": True, "generation_max_length": 6, "optim": "adafactor"}
    options |= {"generation_num_beams": 2, "label_smoothing_factor": 0.1}
    arguments = create_arguments(worker, hf.Seq2SeqTrainingArguments, **options)
    sizes = {"vocab_size": 32, "d_model": 16, "d_kv": 8, "d_ff": 16, "num_layers": 1}
    model = hf.T5ForConditionalGeneration(hf.T5Config(**sizes, decoder_start_token_id=0))
    tokenizer = create_tokenizer()
    training, validation = (
        create_dataset(tokenizer, count, count).map(lambda row: {"labels": row["input_ids"][:3]})
        for count in (32, 6)
    )

    def compute_length(prediction):
        tokens = np.where(prediction.predictions < 0, 0, prediction.predictions)
        texts = tokenizer.batch_decode(tokens, skip_special_tokens=True)
        return {"length": np.mean([len(text) for text in texts])}

    trainer = hf.Seq2SeqTrainer(
        model,
        arguments,
        hf.DataCollatorForSeq2Seq(tokenizer, model),
        training,
        validation,
        processing_class=tokenizer,
        compute_metrics=compute_length,
    )
    write_result(**run_trainer(worker, trainer))


def mask_tokens(worker):
    """Masked BERT with loader processes, two evaluation sets and plateaus. [workers=1]"""
    options = {"lr_scheduler_type": "reduce_lr_on_plateau", "lr_scheduler_kwargs": {"patience": 0}}
    options |= {
        "metric_for_best_model": "eval_news_loss",
        "train_sampling_strategy": "group_by_length",
    }
    arguments = create_arguments(worker, dataloader_num_workers=1, eval_on_start=True, **options)
    tokenizer = create_tokenizer()
    trainer = create_trainer(
        hf.BertForMaskedLM(hf.BertConfig(**SIZES)),
        arguments,
        processing_class=tokenizer,
        data_collator=hf.DataCollatorForLanguageModeling(tokenizer, mlm_probability=0.5),
        eval_dataset={n: create_dataset(tokenizer, 8, len(n)) for n in ("news", "books")},
    )
    write_result(**run_trainer(worker, trainer))


class AverageCallback(hf.TrainerCallback):
    def on_train_begin(self, args, state, control, model, **keywords):
        self.average = copy.deepcopy(model).requires_grad_(False)

    @torch.no_grad()
    def on_step_end(self, args, state, control, model, **keywords):
        for average, parameter in zip(self.average.parameters(), model.parameters(), strict=True):
            average.lerp_(parameter, 0.1)


class TrainingScoreCallback(hf.TrainerCallback):
    def __init__(self, trainer):
        self.trainer = trainer

    def on_epoch_end(self, args, state, control, **keywords):
        control_copy = copy.deepcopy(control)
        self.trainer.evaluate(self.trainer.train_dataset, metric_key_prefix="train")
        return control_copy


def average_and_score(worker):
    """An EMA callback, and one that evaluates the training set. [workers=2 plain]"""
    arguments = create_arguments(worker, save_strategy="no")
    model = hf.BertForSequenceClassification(hf.BertConfig(**SIZES))
    callback = AverageCallback()
    trainer = create_trainer(
        model, arguments, True, compute_metrics=compute_scores, callbacks=[callback]
    )
    trainer.add_callback(TrainingScoreCallback(trainer))
    write_result(**run_trainer(worker, trainer), average=callback.average)


class DistillationTrainer(hf.Trainer):
    def __init__(self, teacher, **options):
        super().__init__(**options)
        self.teacher, self.parts = teacher.eval(), defaultdict(lambda: defaultdict(list))

    def compute_loss(self, model, inputs, return_outputs=False, num_items_in_batch=None):
        outputs = model(**inputs)
        with torch.no_grad():
            targets = self.teacher(**inputs).logits.softmax(-1)
        divergence = F.kl_div(outputs.logits.log_softmax(-1), targets, reduction="batchmean")
        self.parts["train" if model.training else "eval"]["divergence"].append(divergence.item())
        loss = outputs.loss + divergence * self.state.global_step / self.state.max_steps
        return (loss, outputs) if return_outputs else loss

    def log(self, logs, start_time=None):
        parts = self.parts["train" if "loss" in logs else "eval"]
        logs |= {name: float(np.mean(values)) for name, values in parts.items()}
        parts.clear()
        super().log(logs, start_time)


def distill_model(worker):
    """A subclass with a teacher, and with buffered metrics as in TRL. [workers=1 plain]"""
    arguments = create_arguments(worker, eval_strategy="epoch", save_strategy="epoch")
    trainer = create_trainer(
        create_llama(), arguments, trainer_class=DistillationTrainer, teacher=create_llama()
    )
    write_result(**run_trainer(worker, trainer))


class SampleCallback(hf.TrainerCallback):
    def __init__(self, tokenizer):
        self.tokenizer, self.samples, self.durations = tokenizer, [], []

    def on_evaluate(self, args, state, control, model, **keywords):
        inputs = self.tokenizer(["w1 w2", "w3"], padding=True, return_tensors="pt")
        tokens = model.generate(**inputs, max_new_tokens=4, do_sample=True, top_k=5)
        self.samples.append(self.tokenizer.batch_decode(tokens))

    def on_step_begin(self, args, state, control, **keywords):
        self.start_time = time.time()

    def on_log(self, args, state, control, logs, **keywords):
        with open("log.jsonl", "a") as file:
            file.write(json.dumps(logs) + "\n")


def sample_during_training(worker):
    """A callback that generates text, reads the clock and writes a log. [workers=1 plain]"""
    arguments = create_arguments(worker, max_steps=23)
    tokenizer = create_tokenizer()
    callback = SampleCallback(tokenizer)
    trainer = create_trainer(
        create_llama(), arguments, processing_class=tokenizer, callbacks=[callback]
    )
    write_result(**run_trainer(worker, trainer), samples=callback.samples)


class UnfreezeCallback(hf.TrainerCallback):
    def on_epoch_begin(self, args, state, control, model, **keywords):
        model.bert.requires_grad_(state.epoch >= 1)


def unfreeze_backbone(worker):
    """A backbone that thaws after an epoch, class weights and two rates. [workers=1 plain]"""
    arguments = create_arguments(worker)
    model = hf.BertForSequenceClassification(hf.BertConfig(**SIZES))
    groups = [{"params": model.bert.parameters(), "lr": 1e-3}]
    optimizer = torch.optim.AdamW([*groups, {"params": model.classifier.parameters()}], lr=0.01)
    scheduler = hf.get_polynomial_decay_schedule_with_warmup(optimizer, 2, 24)
    criterion = torch.nn.CrossEntropyLoss(torch.tensor([1.0, 2.0]))
    trainer = create_trainer(
        model,
        arguments,
        True,
        optimizers=(optimizer, scheduler),
        callbacks=[UnfreezeCallback],
        compute_loss_func=lambda outputs, labels, **keywords: criterion(outputs.logits, labels),
    )
    write_result(**run_trainer(worker, trainer))


class BatchAccuracy:
    def __init__(self):
        self.scores = []

    def __call__(self, prediction, compute_result):
        self.scores.append((prediction.predictions == prediction.label_ids).float().mean().item())
        if compute_result:
            mean, self.scores = np.mean(self.scores), []
            return {"accuracy": mean}


def classify_images(worker):
    """ViT from model_init, with random flips and batched metrics. [workers=1]"""
    from PIL import Image

    def transform_images(rows):
        images = [torch.tensor(np.array(image)).permute(2, 0, 1) / 255 for image in rows["image"]]
        images = [image.flip(2) if torch.rand(()) < 0.5 else image for image in images]
        return {"pixel_values": images, "labels": rows["label"]}

    arguments = create_arguments(worker, remove_unused_columns=False, batch_eval_metrics=True)
    pixels = np.random.randint(0, 255, (40, 8, 8, 3), np.uint8)
    columns = {"image": list(map(Image.fromarray, pixels)), "label": [0, 1] * 20}
    splits = datasets.Dataset.from_dict(columns).train_test_split(8, seed=0)
    splits = splits.with_transform(transform_images)
    config = hf.ViTConfig(**SIZES, image_size=8, patch_size=4)
    trainer = hf.Trainer(
        model_init=lambda: hf.ViTForImageClassification(config),
        args=arguments,
        train_dataset=splits["train"],
        eval_dataset=splits["test"],
        compute_metrics=BatchAccuracy(),
        preprocess_logits_for_metrics=lambda logits, labels: logits.argmax(-1),
    )
    write_result(**run_trainer(worker, trainer))


def compile_language_model(worker):
    """torch_compile with rows that are padded to one length. [workers=1]"""
    arguments = create_arguments(worker, torch_compile=True, torch_compile_backend="aot_eager")
    model = hf.GPT2LMHeadModel(hf.GPT2Config(vocab_size=32, n_embd=16, n_layer=1, n_head=2))
    tokenizer = create_tokenizer()
    collator = hf.DataCollatorForLanguageModeling(tokenizer, mlm=False, pad_to_multiple_of=16)
    write_result(**run_trainer(worker, create_trainer(model, arguments, data_collator=collator)))


class RankAllocation(hf.TrainerCallback):
    def on_optimizer_step(self, args, state, control, model, **keywords):
        model.base_model.update_and_allocate(state.global_step)


def allocate_ranks(worker):
    """AdaLoRA on a model with dynamic rotary embeddings. [workers=1 plain]"""
    from peft import AdaLoraConfig, get_peft_model

    arguments = create_arguments(worker, save_strategy="no")
    rope = {"rope_type": "dynamic", "factor": 2.0, "rope_theta": 100.0}
    sizes = SIZES | {"max_position_embeddings": 8}
    model = hf.LlamaForCausalLM(hf.LlamaConfig(**sizes, rope_parameters=rope))
    schedule = {"init_r": 4, "target_r": 2, "tinit": 2, "tfinal": 4, "deltaT": 2, "total_step": 24}
    model = get_peft_model(model, AdaLoraConfig(task_type="CAUSAL_LM", **schedule))
    write_result(
        **run_trainer(worker, create_trainer(model, arguments, callbacks=[RankAllocation]))
    )


class PolicyTrainer(hf.Trainer):
    def compute_loss(self, model, inputs, return_outputs=False, num_items_in_batch=None):
        with torch.no_grad(), self.model.disable_adapter():
            reference_loss = self.model(**inputs).loss
        prompts = self.processing_class(["w1 w2", "w3"], padding=True, return_tensors="pt")
        tokens = self.model.generate(**prompts, max_new_tokens=2, do_sample=True)
        outputs = model(**inputs)
        loss = -F.logsigmoid(reference_loss - outputs.loss) * tokens.float().mean()
        self.log({"reference_loss": reference_loss.item()})
        return (loss, outputs) if return_outputs else loss

    def _get_train_sampler(self, train_dataset=None):
        return torch.utils.data.SequentialSampler(self.train_dataset)


def optimize_policy(worker):
    """A subclass that disables its adapter, tokenizes and samples. [workers=1 plain]"""
    from peft import LoraConfig, get_peft_model

    arguments = create_arguments(worker, save_strategy="no")
    model = get_peft_model(create_llama(), LoraConfig(r=2, task_type="CAUSAL_LM"))
    write_result(**run_trainer(worker, create_trainer(model, arguments, False, PolicyTrainer)))


class MergeAdapter(hf.TrainerCallback):
    def on_step_end(self, args, state, control, model, optimizer, **keywords):
        if state.global_step % 5 == 0:
            model.merge_adapter()
            for layer in model.modules():
                if hasattr(layer, "lora_A"):
                    layer.merged_adapters.clear()
                    layer.reset_lora_parameters("default", True)
            optimizer.state.clear()

    def on_evaluate(self, args, state, control, model, **keywords):
        model.gradient_checkpointing_disable()
        model.generate(input_ids=torch.tensor([[5, 6]]), max_new_tokens=2)
        model.gradient_checkpointing_enable(args.gradient_checkpointing_kwargs)


def merge_adapters(worker):
    """ReLoRA, a streamed evaluation, and activation checkpoints that pause. [workers=1 plain]"""
    from peft import LoraConfig, get_peft_model

    arguments = create_arguments(worker, save_strategy="no", gradient_checkpointing=True)
    model = get_peft_model(create_llama(), LoraConfig(r=2, task_type="CAUSAL_LM"))
    stream = create_dataset(create_tokenizer(), 20, 2).to_iterable_dataset(2).shuffle(0).take(12)
    trainer = create_trainer(model, arguments, eval_dataset=stream, callbacks=[MergeAdapter])
    write_result(**run_trainer(worker, trainer))
