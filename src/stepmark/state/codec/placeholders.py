"""What a restore puts in place of a value that the checkpoint lacks."""

import weakref
from concurrent.futures import Future
from typing import Any, NoReturn

from stepmark.errors import UsageError
from stepmark.state.codec.containers import find_class

_OPERATORS = (
    "call bool iter next len contains getitem setitem delitem enter hash eq ne lt le gt ge neg abs "
    "int float index add radd sub rsub mul rmul matmul rmatmul truediv rtruediv pow rpow mod rmod "
    "floordiv rfloordiv divmod rdivmod and rand or ror xor rxor lshift rshift invert pos round "
    "repr str format bytes fspath reversed dir sizeof delattr reduce reduce_ex getstate exit"
)
_placeholders: "weakref.WeakValueDictionary[int, UnsavedValue]" = weakref.WeakValueDictionary()


class UnsavedValue:
    """Replaces an attribute value that a checkpoint lacks. Overwriting it is harmless."""

    _path: str
    _type_name: str

    def __init__(self, path: str, type_name: str) -> None:
        vars(self).update(_path=path, _type_name=type_name)
        _placeholders[id(self)] = self

    def _refuse_use(self, *_arguments: Any, **_options: Any) -> NoReturn:
        raise UsageError(self._describe_use())

    def _describe_use(self) -> str:
        type_name = self._type_name.removeprefix("builtins:").replace(":", ".")
        return (
            f"{self._path} held a {type_name}, which a checkpoint cannot save, and the "
            "resumed job uses it; create it before the first step and keep it unchanged, or keep "
            "its data in the state, for example in an object with state_dict and load_state_dict"
        )

    def __deepcopy__(self, _memo: object) -> "UnsavedValue":
        return self

    __getattr__ = __setattr__ = _refuse_use
    # isinstance reads __class__.
    __class__ = property(_refuse_use)


for _operator in _OPERATORS.split():
    setattr(UnsavedValue, f"__{_operator}__", UnsavedValue._refuse_use)


class EndedLocal(UnsavedValue):
    """Replaces a local that only the steps of a finished phase have bound."""

    def _describe_use(self) -> str:
        return (
            f"the local {self._path} was bound by a step of a finished phase. A resume runs none "
            "of those steps, so it would lack the value; keep it in that phase's `state`"
        )


def check_placeholder_error(error: Exception) -> None:
    """C code checks an argument's type without calling a method, and names it in `error`."""
    placeholders = list(_placeholders.values())
    names = [value._path for value in placeholders if type(value) is EndedLocal]
    if names and EndedLocal.__name__ in str(error):
        raise UsageError(EndedLocal(" or ".join(names), "")._describe_use()) from error
    paths = dict.fromkeys(value._path for value in placeholders if type(value) is UnsavedValue)
    if paths and UnsavedValue.__name__ in str(error):
        raise UsageError(
            f"the resumed job uses a value of {' or '.join(paths)} that a checkpoint cannot save "
            f"({error}); keep its data in the state, for example in arrays or lists"
        ) from error


def create_placeholder(path: str, type_name: str) -> Any:
    """The task of a future has ended with its process, so waiting for it is harmless."""
    placeholder: Any = UnsavedValue(path, type_name)
    if find_class(type_name) is Future:
        result, placeholder = placeholder, Future()
        placeholder.set_result(result)
    return placeholder
