"""Declares which objects of a Trainer a checkpoint holds."""

from collections import Counter
from typing import Any, NamedTuple

from lightning.pytorch import callbacks
from torch import nn
from torch.utils.data import DataLoader, Sampler

from stepmark.data.rules import get_rules_version
from stepmark.integrations.declared_fields import OtherAttributes
from stepmark.integrations.evaluation_streams import EvaluationStreams
from stepmark.integrations.lightning.checkpoint_files import CheckpointFiles
from stepmark.integrations.lightning.logged_results import LoggedResults
from stepmark.integrations.lightning.monitors import MonitorSettings
from stepmark.integrations.lightning.progress import TrainerProgress
from stepmark.integrations.lightning.reporters import ReporterAttributes, has_job_class
from stepmark.state.codec.instances import get_package
from stepmark.worker.worker import Worker

_DISPLAY_CALLBACKS = (
    *(callbacks.ProgressBar, callbacks.ModelSummary),
    *(callbacks.DeviceStatsMonitor, callbacks.ThroughputMonitor),
)
_MODULE_CACHES = ("forward", "_metric_attributes")
"""DDPStrategy assigns the first in each step. The second is keyed by addresses."""
_Samplers = dict[str, tuple[object, list[str]]]
"""By name, each of PyTorch's samplers, and its attributes that hold further samplers."""


class JobState(NamedTuple):
    state: dict[str, Any]
    unverified_keys: list[str]
    process_local: list[str]
    framework_objects: list[object]
    attributes: list[OtherAttributes | ReporterAttributes]
    """They copy the attributes of objects outside the state to a holder in it, and back."""
    streams: EvaluationStreams


def declare_state(worker: Worker, trainer: Any) -> JobState:
    """Call it before the first batch, once Lightning has created the optimizers and loaders."""
    displays = [c for c in trainer.callbacks if isinstance(c, _DISPLAY_CALLBACKS)]
    saved_callbacks = _name_callbacks(trainer.callbacks)
    reporters = [trainer.profiler, *trainer.loggers, *displays]
    framework_objects = [trainer, trainer.strategy, *reporters]
    values, samplers = _read_validation_variables(trainer)
    validation = _hold_attributes(values)
    attributes: list[OtherAttributes | ReporterAttributes] = [
        OtherAttributes(sampler, known_names, (), validation, f"{name}.")
        for name, (sampler, known_names) in samplers.items()
    ]
    trainer_holder, class_counts = _hold_attributes(trainer._read_job_attributes()), Counter[str]()
    for reporter in filter(has_job_class, reporters):
        name = type(reporter).__name__
        prefix = f"{name}{'_' * class_counts[name]}."
        class_counts[name] += 1
        attributes.append(ReporterAttributes(reporter, trainer_holder, prefix))
    state = {
        "model": trainer.lightning_module,
        "optimizers": list(trainer.optimizers),
        "schedulers": [config.scheduler for config in trainer.lr_scheduler_configs],
        "callbacks": saved_callbacks,
        "datamodule": trainer.datamodule,
        "precision": trainer.precision_plugin,
        "validation": validation,
        "trainer": trainer_holder,
        "progress": TrainerProgress(trainer),
        "logged": LoggedResults(trainer, MonitorSettings(saved_callbacks)),
        "checkpoint_files": CheckpointFiles(worker, trainer),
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
        framework_objects,
        attributes,
        EvaluationStreams(values.values()),
    )


def _name_callbacks(all_callbacks: list[Any]) -> dict[str, Any]:
    """A key counts only the callbacks of its class, so that a changed program may add others."""
    named: dict[str, Any] = {}
    class_counts = Counter[str]()
    for callback in all_callbacks:
        if not isinstance(callback, _DISPLAY_CALLBACKS):
            name = type(callback).__name__
            number = class_counts[name] if get_rules_version() >= 6 else len(named)
            named[f"{name}_{number}" if name in named else name] = callback
            class_counts[name] += 1
    return named


def _hold_attributes(values: dict[str, Any]) -> nn.Module:
    """A change inside a module's attribute is saved, or refused at the first snapshot."""
    vars(holder := nn.Module()).update(values)
    return holder


def _read_validation_variables(trainer: Any) -> tuple[dict[str, Any], _Samplers]:
    """Possibly only Lightning refers to them, so that no check of the job's variables sees them."""
    values: dict[str, Any] = {}
    samplers: _Samplers = {}

    def add_variable(name: str, value: Any) -> None:
        if not (isinstance(value, Sampler) and get_package(type(value)) == "torch"):
            values[name] = value
        elif all(value is not sampler for sampler, _ in samplers.values()):
            values[name] = getattr(value, "generator", None)
            inner = {key: v for key, v in vars(value).items() if isinstance(v, Sampler)}
            samplers[name] = value, list(inner)
            for key, sampler in inner.items():
                add_variable(f"{name}_{key}", sampler)

    val_loop = trainer.fit_loop.epoch_loop.val_loop
    if trainer.enable_validation and val_loop._combined_loader is None:
        trainer.validating = True
        val_loop.setup_data()  # Lightning would do so in the first step that validates.
        trainer.training = True
    loaders = () if val_loop._combined_loader is None else val_loop._combined_loader.flattened
    for index, loader in enumerate(loaders):
        variables = {"loader": loader}
        if type(loader) is DataLoader:
            # Only the first pass would draw a seed for persistent processes.
            vars(loader).update(persistent_workers=False, _iterator=None)
            names = ("dataset", "collate_fn", "generator", "sampler", "batch_sampler")
            variables = {name: getattr(loader, name) for name in names}
        for name, value in variables.items():
            add_variable(f"{name}_{index}", value)
    return values, samplers
