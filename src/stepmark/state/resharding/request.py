"""What the worker and the job supply to a restore at another worker count."""

from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass
from typing import Any

from stepmark.errors import UsageError
from stepmark.state.snapshot.format import Structure
from stepmark.state.snapshot.paths import is_subpath

ReshardFunctions = Mapping[str, Callable[[Any], Any]]
"""By key path, a function that returns this rank's value from the `OldValues` of the old ranks.

The function of a global generator gets and returns a seed instead.
"""


@dataclass(frozen=True)
class ResizeContext:
    """`rank` and `world_size` are the new ones.

    Attributes:
        check_structure: Gets each old structure before any object is built from it.
    """

    rank: int
    world_size: int
    step: int
    all_gather: Callable[[Any], list[Any]]
    replicated_keys: Collection[str] = ()
    reshard: ReshardFunctions | None = None
    check_structure: Callable[[Structure], None] = lambda _: None


def check_reshard_functions(reshard: object) -> None:
    """Refuse an invalid argument `reshard` of Worker.steps. None is valid."""
    if reshard is None:
        return
    if not isinstance(reshard, Mapping):
        raise UsageError(
            'reshard must map key paths to functions, as in reshard={"table": function}, '
            f"got {type(reshard).__name__}"
        )
    for key, function in reshard.items():
        if not (isinstance(key, str) and key and callable(function)):
            raise UsageError(
                f"reshard must map key paths to functions, got {key!r}: {function!r:.80}"
            )
    for key in reshard:
        if outer_keys := [other for other in reshard if other != key and is_subpath(key, other)]:
            raise UsageError(f"reshard has both {outer_keys[0]!r} and {key!r}, which is inside it")
