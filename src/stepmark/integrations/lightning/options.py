"""Refuses the options of a Trainer with which a step could not run again."""

from typing import Any

from lightning.pytorch import callbacks
from lightning.pytorch.utilities.signature_utils import is_param_in_hook_signature

from stepmark.errors import UsageError

_REFUSED_CALLBACKS = {
    callbacks.Timer: "it and max_time depend on the clock. Pass max_steps or max_epochs",
    callbacks.GradientAccumulationScheduler: "pass a constant accumulate_grad_batches",
    callbacks.StochasticWeightAveraging: "it replaces the scheduler. Use WeightAveraging",
    callbacks.BatchSizeFinder: "run it without Stepmark, and pass the result as batch_size",
    callbacks.LearningRateFinder: "run it without Stepmark, and pass the result to the optimizer",
}


def check_options(trainer: Any) -> None:
    """Call it once the module and its callbacks are attached."""
    if refusal := next(iter(_list_refusals(trainer)), None):
        raise UsageError("{} is not supported: {}".format(*refusal))


def _list_refusals(trainer: Any) -> list[tuple[str, str]]:
    refusals = [
        (type(callback).__name__, advice)
        for callback in trainer.callbacks
        for cls, advice in _REFUSED_CALLBACKS.items()
        if isinstance(callback, cls)
    ]
    training_step = trainer.lightning_module.training_step
    conditions = {
        ("reload_dataloaders_every_n_epochs", "give the dataset a set_epoch method"): (
            trainer.reload_dataloaders_every_n_epochs
        ),
        ("overfit_batches", "pass a Subset of the dataset"): trainer.overfit_batches,
        ("a duration as val_check_interval", "pass a number of batches"): (
            trainer._val_check_time_interval is not None
        ),
        ("train_time_interval of ModelCheckpoint", "pass every_n_train_steps"): any(
            getattr(callback, "_train_time_interval", None) for callback in trainer.callbacks
        ),
        ("dataloader_iter of training_step", "take a batch"): (
            is_param_in_hook_signature(training_step, "dataloader_iter", explicit=True)
        ),
    }
    return refusals + [refusal for refusal, applies in conditions.items() if applies]
