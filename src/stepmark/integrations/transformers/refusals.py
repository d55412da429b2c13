"""Refuses the Trainers that the adapter cannot resume, before their first step."""

from typing import Any

from accelerate.data_loader import DataLoaderDispatcher  # type: ignore[import-untyped]
from transformers import Trainer

from stepmark.errors import UsageError
from stepmark.integrations.torch.batch_reader import get_length
from stepmark.integrations.versions import check_version

TRANSFORMERS_VERSIONS = ("5.27",)
ACCELERATE_VERSIONS = ("1.16",)
_UNSUPPORTED_ARGUMENTS = {
    "auto_find_batch_size": "set per_device_train_batch_size",
    "dataloader_persistent_workers": "loader processes restart with each pass",
    "deepspeed": "the adapter supports only DistributedDataParallel",
    "enable_jit_checkpoint": "Stepmark takes a checkpoint at SIGTERM",
    "fsdp": "the adapter supports only DistributedDataParallel",
    "parallelism_config": "the adapter supports only DistributedDataParallel",
    "push_to_hub": "upload the result of `stepmark export --weights`",
}
_LOOP_METHODS = ("_inner_training_loop", "_init_training_state", "_run_epoch")


def check_trainer(trainer: Any, world_size: int) -> None:
    check_version("transformers", TRANSFORMERS_VERSIONS)
    check_version("accelerate", ACCELERATE_VERSIONS)
    if not isinstance(trainer, Trainer):
        raise UsageError(f"trainer must be a transformers.Trainer, got {type(trainer).__name__}")
    for name in _LOOP_METHODS:
        if name in vars(trainer):
            raise UsageError("attach_trainer was called twice for one Trainer")
        if getattr(type(trainer), name) is not getattr(Trainer, name):
            raise UsageError(
                f"{type(trainer).__name__} overrides Trainer.{name}, so its loop may hold progress "
                "that no checkpoint has. Use a callback, or write the loop with worker.steps"
            )
    arguments = trainer.args
    for name, remedy in _UNSUPPORTED_ARGUMENTS.items():
        if getattr(arguments, name):
            raise UsageError(f"TrainingArguments.{name} is not supported; omit it: {remedy}")
    if trainer.is_fsdp_enabled or trainer.is_distributed_loading_by_transformers:
        raise UsageError("a Trainer's sharded model is not supported; use worker.steps for FSDP2")
    if arguments.device.type != "cpu":
        raise UsageError(f"the device {arguments.device} is not supported; pass use_cpu=True")
    if arguments.world_size != world_size:
        raise UsageError(
            f"TrainingArguments.world_size is {arguments.world_size}, but the job has {world_size} "
            "workers; call init_process_group(worker) before TrainingArguments()"
        )


def check_train_call(resume_from_checkpoint: object, trial: object) -> None:
    if resume_from_checkpoint:
        raise UsageError(
            "resume_from_checkpoint is not supported; omit it: `stepmark run` resumes from its own "
            "checkpoints. To begin with saved weights, load them with from_pretrained"
        )
    if trial is not None:
        raise UsageError("hyperparameter_search is not supported; run one job for each trial")


def check_loader(loader: Any) -> None:
    if get_length(loader) is None:
        raise UsageError(
            "a train_dataset without __len__ is not supported; give it one, or write the loop with "
            "worker.steps and TorchLoader"
        )
    if isinstance(loader, DataLoaderDispatcher):
        raise UsageError(
            "dispatch_batches, the default for an IterableDataset, is not supported; pass "
            'TrainingArguments(accelerator_config={"dispatch_batches": False})'
        )
