"""What a checkpoint holds of a Trainer."""

from collections.abc import Mapping
from typing import Any

from transformers import EarlyStoppingCallback

from stepmark.errors import UsageError
from stepmark.integrations.declared_fields import DeclaredFields, OtherAttributes
from stepmark.integrations.evaluation_streams import EvaluationStreams
from stepmark.state.codec.instances import get_package

UNVERIFIED_KEYS = (
    *("trainer_state/log_history", "trainer_state/best_model_checkpoint"),
    "trainer_runtime",
)
"""They depend on the clock and on the files in `output_dir`."""
_PROGRESS_FIELDS = (
    *("epoch", "global_step", "num_input_tokens_seen", "total_flos", "log_history"),
    *("best_metric", "best_global_step", "best_model_checkpoint", "stateful_callbacks"),
)
_TOTAL_FIELDS = ("_tr_loss", "_total_loss_scalar", "_globalstep_last_logged", "current_flos")
_UNSAVED_FIELDS = (
    *("model", "model_wrapped", "optimizer", "lr_scheduler", "control"),  # Entries of the state.
    "train_dataset",  # The loader verifies it.
    *("_memory_tracker", "gather_function", "neftune_hook_handle", "is_in_train"),
)


class SavedTrainer:
    """Created once the Trainer has prepared its model and has called `on_train_begin`.

    Attributes:
        state: The state of the loop. It includes the entries of `job_state`.
        framework_objects: The objects for whose attributes it is responsible.
    """

    def __init__(
        self, trainer: Any, job_state: Mapping[str, Any], overridden_names: tuple[str, ...]
    ) -> None:
        callbacks = trainer.callback_handler.callbacks
        self._trainer, self._callbacks = trainer, list(callbacks)
        self._forget_abandoned_loaders()
        datasets = trainer.eval_dataset
        self._streams = EvaluationStreams(
            datasets.values() if isinstance(datasets, dict) else [datasets]
        )
        self._max_steps = trainer.state.max_steps
        self._accumulation_steps = trainer.args.gradient_accumulation_steps
        self.framework_objects = objects = [
            *(trainer, trainer.state, trainer.accelerator, trainer.callback_handler),
            *(callback for callback in callbacks if not hasattr(callback, "load_state_dict")),
        ]
        trainer_fields = (*_TOTAL_FIELDS, *_UNSAVED_FIELDS, *overridden_names)
        self._progress = DeclaredFields(trainer.state, _PROGRESS_FIELDS)
        self._totals = DeclaredFields(trainer, _TOTAL_FIELDS)
        # The loader restores its collator, which the Trainer wraps to remove unused columns.
        collator = trainer.callback_handler.train_dataloader.collate_fn
        collators = [collator, getattr(collator, "data_collator", collator)]
        self._attributes = {
            "trainer": OtherAttributes(trainer, trainer_fields, [*objects, *collators]),
            "trainer_settings": OtherAttributes(trainer.state, _PROGRESS_FIELDS, objects),
        }
        self.state: dict[str, Any] = {
            "model": trainer.model_wrapped,
            "optimizer": trainer.optimizer,
            "scheduler": trainer.lr_scheduler,
            "trainer_state": self._progress.values,
            "trainer_totals": self._totals.values,
            "trainer_control": dict(vars(trainer.control)),
            "trainer_runtime": 0.0,
            "is_in_epoch": True,
        }
        if trainer.accelerator.scaler is not None:
            self.state["scaler"] = trainer.accelerator.scaler
        for callback in filter(_has_progress, callbacks):
            key = type(callback).__name__
            while key in self.state or key in self._attributes:
                key += "_"
            if hasattr(callback, "load_state_dict"):
                self.state[key] = callback
            else:
                self._attributes[key] = OtherAttributes(callback, (), objects)
        self.state |= {key: attributes.holder for key, attributes in self._attributes.items()}
        if keys := sorted(self.state.keys() & job_state.keys()):
            raise UsageError(f"the adapter uses the state key {keys[0]!r} itself; choose another")
        self.state |= job_state

    def collect(self) -> None:
        """Call it before StepLoop.end_step."""
        trainer = self._trainer
        if list(map(id, trainer.callback_handler.callbacks)) != list(map(id, self._callbacks)):
            raise UsageError("a step has added or removed a callback; do that before train()")
        for name, key in (("optimizer", "optimizer"), ("lr_scheduler", "scheduler")):
            if getattr(trainer, name) is not self.state[key]:
                raise UsageError(f"a step has replaced trainer.{name}; change it in place")
        if trainer.state.max_steps > self._max_steps:
            raise UsageError("a step has raised state.max_steps; pass a larger max_steps instead")
        if trainer.args.gradient_accumulation_steps != self._accumulation_steps:
            raise UsageError("a step has changed gradient_accumulation_steps; keep it constant")
        self._forget_abandoned_loaders()
        self._streams.reset_positions()
        self.state["trainer_control"].update(vars(trainer.control))
        for fields in (self._progress, self._totals, *self._attributes.values()):
            fields.collect()  # type: ignore[attr-defined]

    def apply(self) -> None:
        """Call it after open_loop."""
        vars(self._trainer.control).update(self.state["trainer_control"])
        for fields in (self._progress, self._totals, *self._attributes.values()):
            fields.apply()  # type: ignore[attr-defined]

    def _forget_abandoned_loaders(self) -> None:
        """The optimizer reaches Accelerate's weak references to loaders that were not exhausted."""
        self._trainer.accelerator.gradient_state.dataloader_references = [None]


def _has_progress(callback: object) -> bool:
    """The other callbacks of `transformers` only display or report, or have no attributes."""
    return get_package(type(callback)) != "transformers" or type(callback) is EarlyStoppingCallback
