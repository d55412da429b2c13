"""The counters of Lightning's loops, and the settings of the Trainer that a step has changed."""

from typing import Any

from stepmark.errors import UsageError

_SCALAR_TYPES = (type(None), bool, int, float, str)
_MISSING = object()
_LOOP_FIELDS = {
    "fit_loop": ("min_epochs", "max_epochs"),
    "epoch_loop": ("min_steps", "max_steps", "_batches_that_stepped"),
    "val_loop": ("_has_run",),
}
_INPUT_SETTINGS = ("accumulate_grad_batches", "max_epochs", "max_steps")
"""They have fixed the division of the input into steps, and the number of steps."""


class TrainerProgress:
    """The check of the job's variables skips the Trainer, so this saves or refuses each change."""

    def __init__(self, trainer: Any) -> None:
        self._trainer = trainer
        fit_loop = trainer.fit_loop
        self._owners = {
            "trainer": trainer,
            "fit_loop": fit_loop,
            "epoch_loop": fit_loop.epoch_loop,
            "val_loop": fit_loop.epoch_loop.val_loop,
        }
        self._initial_settings = self._read_settings()
        self._initial_objects = self._list_objects()

    def state_dict(self) -> dict[str, Any]:
        for name, objects in self._list_objects().items():
            if list(map(id, objects)) != list(map(id, self._initial_objects[name])):
                raise UsageError(
                    f"a step has changed trainer.{name}, which a resume cannot repeat; create "
                    "them before the first step"
                )
        changed = {
            name: value
            for name, value in self._read_settings().items()
            if (initial := self._initial_settings.get(name, _MISSING)) is not value
            if type(value) not in _SCALAR_TYPES or value != initial
        }
        for name, value in changed.items():
            if type(value) not in _SCALAR_TYPES or name.partition(".")[2] in _INPUT_SETTINGS:
                raise UsageError(
                    f"a step has assigned {name}, which a resume cannot repeat; keep changing "
                    "values in the module or a callback, and end training with trainer.should_stop"
                )
        return {"loops": self._trainer.fit_loop.state_dict(), "settings": changed}

    def load_state_dict(self, saved: dict[str, Any]) -> None:
        """Lightning's own `load_state_dict` would make its loops guess where they had stopped."""
        fit_loop = self._trainer.fit_loop
        _load_loop(fit_loop, saved["loops"], "")
        for name, value in saved["settings"].items():
            owner, _, attribute = name.partition(".")
            setattr(self._owners[owner], attribute, value)

    def _read_settings(self) -> dict[str, Any]:
        names = [name for name in vars(self._trainer) if name[0] != "_"]
        fields = {"trainer": [*names, *self._trainer._read_job_attributes()], **_LOOP_FIELDS}
        return {
            f"{owner}.{name}": getattr(self._owners[owner], name)
            for owner, names in fields.items()
            for name in names
        }

    def _list_objects(self) -> dict[str, list[object]]:
        trainer = self._trainer
        return {
            "optimizers": list(trainer.optimizers),
            "lr_scheduler_configs": [config.scheduler for config in trainer.lr_scheduler_configs],
            "callbacks": list(trainer.callbacks),
        }


def _load_loop(loop: Any, saved: dict[str, Any], prefix: str) -> None:
    loop._load_from_state_dict(saved, prefix)
    for name, value in vars(loop).items():
        if hasattr(value, "_load_from_state_dict"):
            _load_loop(value, saved, f"{prefix}{name}.")
