"""Reads and writes the attributes of an object with `state_dict`."""

from collections.abc import Iterable
from typing import Any

from stepmark.state.codec import instances
from stepmark.state.sources import is_installed_module
from stepmark.state.variables.exemptions import AttributeHolder


def is_library_loader(value: object) -> bool:
    """It applies its state_dict at its next iteration, so its attributes cannot be restored."""
    return instances.is_input_source(type(value)) and is_installed_module(type(value).__module__)


class Owner:
    """Modules and optimizers use a subclass.

    Attributes:
        members: The objects that hold the attributes, by the prefix of the attributes' names.
    """

    is_object = True

    def __init__(self, root: Any) -> None:
        self.root = root
        self.members: dict[str, Any] = {"": root}

    def read_attributes(self) -> dict[str, Any]:
        return instances.get_fields(self.root)

    def write_attributes(self, values: dict[str, Any], deleted_names: Iterable[str]) -> None:
        instances.set_fields(self.root, values | {instances.DELETED_FIELD: deleted_names})

    def loads_attribute(self, _name: str) -> bool:
        """Whether the object's own code may restore that attribute from the `state_dict`."""
        return type(self.root) is not AttributeHolder


class ValueOwner(Owner):
    """A tensor or a `random.Random`, whose own node has its data and `gauss_next`."""

    is_object = False

    def read_attributes(self) -> dict[str, Any]:
        fields = vars(self.root).items()
        return {n: v for n, v in fields if n != "gauss_next" and not n.startswith("_torchdynamo")}

    def loads_attribute(self, _name: str) -> bool:
        return False
