"""Declares which objects of a Trainer a checkpoint holds."""

from typing import Any, NamedTuple

from lightning.pytorch import callbacks
from torch import nn
from torch.utils.data import DataLoader

from stepmark.integrations.lightning.checkpoint_files import CheckpointFiles
from stepmark.integrations.lightning.logged_results import LoggedResults
from stepmark.integrations.lightning.progress import TrainerProgress
from stepmark.state.codec.instances import get_package

_DISPLAY_CALLBACKS = (
    *(callbacks.ProgressBar, callbacks.ModelSummary),
    *(callbacks.DeviceStatsMonitor, callbacks.ThroughputMonitor),
)
_MODULE_CACHES = ("forward", "_metric_attributes")
"""DDPStrategy assigns the first in each step. The second is keyed by addresses."""


class JobState(NamedTuple):
    state: dict[str, Any]
    unverified_keys: list[str]
    process_local: list[str]
    framework_objects: list[object]


def declare_state(trainer: Any) -> JobState:
    """Call it before the first batch, once Lightning has created the optimizers and loaders."""
    displays = [c for c in trainer.callbacks if isinstance(c, _DISPLAY_CALLBACKS)]
    saved_callbacks: dict[str, Any] = {}
    for callback in trainer.callbacks:
        if not isinstance(callback, _DISPLAY_CALLBACKS):
            name = type(callback).__name__
            is_repeated = name in saved_callbacks
            saved_callbacks[f"{name}_{len(saved_callbacks)}" if is_repeated else name] = callback
    state = {
        "model": trainer.lightning_module,
        "optimizers": list(trainer.optimizers),
        "schedulers": [config.scheduler for config in trainer.lr_scheduler_configs],
        "callbacks": saved_callbacks,
        "datamodule": trainer.datamodule,
        "precision": trainer.precision_plugin,
        "validation": _hold_attributes(_read_validation_variables(trainer)),
        "trainer": _hold_attributes(trainer._read_job_attributes()),
        "progress": TrainerProgress(trainer),
        "logged": LoggedResults(trainer),
        "checkpoint_files": CheckpointFiles(trainer),
    }
    # A logged value may be a clock reading, and file names depend on the files of earlier runs.
    unverified_keys = ["logged", "checkpoint_files"] + [
        f"callbacks/{name}"
        for name, callback in saved_callbacks.items()
        if isinstance(callback, callbacks.ModelCheckpoint)
    ]
    return JobState(
        state,
        unverified_keys,
        [f"state/model<attributes>/{name}" for name in _MODULE_CACHES],
        [trainer, trainer.strategy, trainer.profiler, *trainer.loggers, *displays],
    )


def _hold_attributes(values: dict[str, Any]) -> nn.Module:
    """A change inside a module's attribute is saved, or refused at the first snapshot."""
    vars(holder := nn.Module()).update(values)
    return holder


def _read_validation_variables(trainer: Any) -> dict[str, Any]:
    """Possibly only Lightning refers to them, so that no check of the job's variables sees them."""
    values = {}
    val_loop = trainer.fit_loop.epoch_loop.val_loop
    if trainer.enable_validation and val_loop._combined_loader is None:
        trainer.validating = True
        val_loop.setup_data()  # Lightning would do so in the first step that validates.
        trainer.training = True
    loaders = val_loop._combined_loader.flattened if val_loop._combined_loader else ()
    for index, loader in enumerate(loaders):
        variables = {"loader": loader}
        if type(loader) is DataLoader:
            # Only the first pass would draw a seed for persistent processes.
            vars(loader).update(persistent_workers=False, _iterator=None)
            names = ("dataset", "collate_fn", "generator", "sampler", "batch_sampler")
            variables = {name: getattr(loader, name) for name in names}
            for name in ("sampler", "batch_sampler"):
                if get_package(type(variables[name])) == "torch":
                    variables[name] = getattr(variables[name], "generator", None)
        values.update({f"{name}_{index}": value for name, value in variables.items()})
    return values
