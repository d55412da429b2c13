"""The attributes of a framework's object that a checkpoint must hold."""

from collections.abc import Collection, Iterable
from typing import Any

from stepmark.state.variables.exemptions import AttributeHolder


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


class OtherAttributes:
    """The attributes of `owner` that an adapter does not know, such as those of a job's callback.

    They are treated like a module's: saved if a step changes them, or else reported by name.

    Attributes:
        holder: The object to put into the state.
    """

    def __init__(
        self, owner: object, known_names: Collection[str], framework_objects: Iterable[object]
    ) -> None:
        self._owner, self._known_names = owner, frozenset(known_names)
        self._framework_ids = set(map(id, framework_objects))
        self.holder = AttributeHolder()
        self.collect()

    def collect(self) -> None:
        """Call it before StepLoop.end_step."""
        vars(self.holder).clear()
        vars(self.holder).update(self._read_attributes())

    def apply(self) -> None:
        """Call it after open_loop, which has restored `holder`."""
        for name in self._read_attributes().keys() - vars(self.holder).keys():
            del vars(self._owner)[name]
        vars(self._owner).update(vars(self.holder))

    def _read_attributes(self) -> dict[str, Any]:
        return {
            name: value
            for name, value in vars(self._owner).items()
            if name not in self._known_names and id(value) not in self._framework_ids
        }
