"""The attributes of a framework's object that a checkpoint must hold."""

from collections.abc import Collection, Iterable
from typing import Any

from stepmark.state.variables.exemptions import AttributeHolder, is_exempt_class, is_output_file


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

    They are treated like a module's: saved if a step changes them, or else reported by name. One
    that belongs to the process, such as an output file, keeps the new process's value.

    Args:
        prefix: Precedes their names in a `holder` that several owners share.

    Attributes:
        holder: The object to put into the state.
    """

    def __init__(
        self,
        owner: object,
        known_names: Collection[str],
        framework_objects: Iterable[object],
        holder: object = None,
        prefix: str = "",
    ) -> None:
        self._owner, self._known_names, self._prefix = owner, frozenset(known_names), prefix
        self._framework_ids = set(map(id, framework_objects))
        self.holder = AttributeHolder() if holder is None else holder
        self.collect()

    def collect(self) -> None:
        """Call it before StepLoop.end_step."""
        values = vars(self.holder)
        for name in self._read_holder().keys() - vars(self._owner).keys():
            del values[self._prefix + name]
        values.update({self._prefix + name: v for name, v in self._read_attributes().items()})

    def apply(self) -> None:
        """Call it after open_loop, which has restored `holder`."""
        values = self._read_holder()
        for name in self._read_attributes().keys() - values.keys():
            del vars(self._owner)[name]
        vars(self._owner).update(values)

    def _read_holder(self) -> dict[str, Any]:
        items, length = vars(self.holder).items(), len(self._prefix)
        return {name[length:]: value for name, value in items if name.startswith(self._prefix)}

    def _read_attributes(self) -> dict[str, Any]:
        return {
            name: value
            for name, value in vars(self._owner).items()
            if name not in self._known_names and id(value) not in self._framework_ids
            if not (is_exempt_class(type(value)) or is_output_file(value))  # type: ignore[arg-type]
        }
