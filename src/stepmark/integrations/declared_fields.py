"""The attributes of a framework's object that a checkpoint must hold."""

from collections.abc import Iterable
from typing import Any


class DeclaredFields:
    """Attributes of `owner`, which itself stays out of the state.

    Attributes:
        values: The dict to put into the state. It holds the attributes' own objects, so that a
            restore refills them in place.
    """

    def __init__(self, owner: object, names: Iterable[str]) -> None:
        self._owner, self._names = owner, tuple(names)
        self.values: dict[str, Any] = {}
        self.collect()

    def collect(self) -> None:
        """Call it before StepLoop.end_step."""
        self.values.update({name: getattr(self._owner, name) for name in self._names})

    def apply(self) -> None:
        """Call it after open_loop, which has restored `values`."""
        for name, value in self.values.items():
            setattr(self._owner, name, value)
