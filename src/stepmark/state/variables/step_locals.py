"""The locals that only the steps have bound, and that a later step may read.

One that each read takes from an earlier step is progress, and is named. For the others, bytecode
cannot tell `if is_due: loss = ...` before `if is_due: print(loss)` from a read in a later step.
So a snapshot keeps them if they are numbers, or small numeric data without an alias.
"""

import itertools
from typing import Any, NamedTuple

import numpy as np

from stepmark.state.codec.scalars import NAN_NAMES, decode_scalar, encode_scalar
from stepmark.state.snapshot.format import Number, Scalar, Structure
from stepmark.state.variables.control_flow import find_live_locals, find_loop_number
from stepmark.state.variables.declarations import Declarations
from stepmark.state.variables.scopes import Scopes
from stepmark.state.variables.step_values import decode_step_value, encode_unshared_value

_NUMBER_CLASSES = (int, float, complex, np.number, np.bool_)


class StepLocals(NamedTuple):
    """`numbers` and `values` are by the function's and the local's name, as in `train.total`."""

    numbers: dict[str, Number]
    values: dict[str, bytes]
    carried_names: list[str]


def read_step_locals(
    scopes: Scopes, new_locals: dict[str, Any], declarations: Declarations
) -> StepLocals:
    frames, result = scopes.name_frames(), StepLocals({}, {}, [])
    for full_name in new_locals:
        prefix, _, name = full_name.rpartition(".")
        if declarations.covers_name(name) or declarations.covers_name(full_name):
            continue
        live = find_live_locals(frames[prefix].f_code, frames[prefix].f_lasti)
        if name in live.carried_names:
            result.carried_names.append(name)
        if name not in live.possible_names:
            continue
        cls = type(new_locals[full_name])
        if cls in (type(None), bool, float) and id(new_locals[full_name]) not in NAN_NAMES:
            result.numbers[full_name] = new_locals[full_name]
        elif issubclass(cls, _NUMBER_CLASSES):
            if scalar := encode_scalar(new_locals[full_name], True):
                result.numbers[full_name] = scalar
        elif encoded := encode_unshared_value(new_locals, full_name):
            result.values[full_name] = encoded
    return result


def locate_loop(scopes: Scopes) -> str:
    """Return the function and number of the `for` statement that is asking for a batch, or ""."""
    for name, frame in itertools.islice(scopes.name_frames().items(), 1):
        if number := find_loop_number(frame.f_code, frame.f_lasti):
            return f"{name}:{number}"
    return ""


def decode_step_locals(structure: Structure) -> dict[str, object]:
    numbers, values = structure.step_numbers.items(), structure.step_values.items()
    decoded = {name: decode_scalar(n) if type(n) is Scalar else n for name, n in numbers}
    return decoded | {name: decode_step_value(data) for name, data in values}
