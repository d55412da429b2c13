"""Starts a callback afresh if a changed program gives it another `monitor` or `mode`."""

import copy
from typing import Any

from lightning.pytorch.callbacks import EarlyStopping, ModelCheckpoint


class MonitorSettings:
    """Lightning keys a callback's state by them, because a best score belongs to one metric.

    Attributes:
        saved: By callback, the settings with which the last step ran. Empty before the first.
    """

    def __init__(self, callbacks: dict[str, Any]) -> None:
        self.saved: dict[str, str] = {}
        self._initial = {
            name: (
                callback,
                f"{callback.mode} {callback.monitor}",
                copy.deepcopy(callback.state_dict()),
            )
            for name, callback in callbacks.items()
            if isinstance(callback, EarlyStopping | ModelCheckpoint)
        }

    def reset_changed_callbacks(self) -> None:
        """Call it inside the first step of a process."""
        for name, (callback, settings, state) in self._initial.items():
            if self.saved.get(name, settings) != settings:
                callback.load_state_dict(state)
            self.saved[name] = settings
        self._initial = {}
