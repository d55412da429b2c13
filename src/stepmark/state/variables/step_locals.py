"""The locals that only the steps have bound, and that a later step may read.

One that each read takes from an earlier step is progress, and is named. For the others, bytecode
cannot tell `if is_due: loss = ...` before `if is_due: print(loss)` from a read in a later step.
So a snapshot keeps them if they are numbers, which are small and immutable.
"""

import itertools
from typing import Any, NamedTuple

import numpy as np

from stepmark.state.codec.scalars import decode_scalar, encode_scalar
from stepmark.state.snapshot.format import Number, Scalar
from stepmark.state.variables.control_flow import find_live_locals, find_loop_number
from stepmark.state.variables.declarations import Declarations
from stepmark.state.variables.scopes import Scopes

_NUMBER_CLASSES = (int, complex, np.number, np.bool_)


class StepLocals(NamedTuple):
    """`numbers` is by the function's and the local's name, as in `train.total`."""

    numbers: dict[str, Number]
    carried_names: list[str]


def read_step_locals(
    scopes: Scopes, new_locals: dict[str, Any], declarations: Declarations
) -> StepLocals:
    frames, result = scopes.name_frames(), StepLocals({}, [])
    for full_name, value in new_locals.items():
        prefix, _, name = full_name.rpartition(".")
        if declarations.covers_name(name) or declarations.covers_name(full_name):
            continue
        live = find_live_locals(frames[prefix].f_code, frames[prefix].f_lasti)
        if name in live.carried_names:
            result.carried_names.append(name)
        if name not in live.possible_names:
            continue
        if value is None or type(value) in (bool, float):
            result.numbers[full_name] = value
        elif issubclass(type(value), _NUMBER_CLASSES) and (scalar := encode_scalar(value, True)):
            result.numbers[full_name] = scalar
    return result


def locate_loop(scopes: Scopes) -> str:
    """Return the function and number of the `for` statement that is asking for a batch, or ""."""
    for name, frame in itertools.islice(scopes.name_frames().items(), 1):
        if number := find_loop_number(frame.f_code, frame.f_lasti):
            return f"{name}:{number}"
    return ""


def decode_numbers(numbers: dict[str, Number]) -> dict[str, object]:
    return {name: decode_scalar(n) if type(n) is Scalar else n for name, n in numbers.items()}
