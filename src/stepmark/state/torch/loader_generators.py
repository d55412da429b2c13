"""The generators of listed loaders that `data_loaders` cannot name before the first step.

They are nested, as in a `ConcatDataset` or a transform, or belong to a loader that a step creates.
"""

import random
import sys
from collections.abc import Iterable, Iterator
from types import ModuleType
from typing import Any

from stepmark.state.codec.generators import GENERATORS, list_global_generators
from stepmark.state.snapshot.graph import Graph
from stepmark.state.torch.data_loaders import find_loaders, list_children
from stepmark.state.variables.declarations import ORDER_SUFFIX
from stepmark.state.variables.digest import SCALAR_TYPES, Digester

MAX_OBJECT_COUNT = 5000
"""Bounds each snapshot's search in one variable or loader, which is breadth first."""


class LoaderGenerators:
    """Create it before the first step, with the listed loaders by path.

    `excluded` has the state and the verified objects, which are not searched.
    """

    def __init__(self, loaders: dict[str, Any], excluded: list[object]) -> None:
        self._loaders = loaders
        self._initial = {
            id(generator): (generator, _compute_digest(generator))
            for loader in loaders.values()
            for generator in _list_generators(loader, excluded)
        }

    def list_names(
        self, variables: Iterable[tuple[str, object]], excluded: list[object], graph: Graph
    ) -> Iterator[str]:
        """Name each loader with an unsaved generator that is new, or has drawn since the start."""
        loaders, known = dict(self._loaders), [*excluded, *self._loaders.values()]
        for variable in variables:
            loaders |= find_loaders([variable], known, MAX_OBJECT_COUNT)
        for path, loader in loaders.items():
            for generator in _list_generators(loader, excluded):
                if (identity := id(generator)) in graph.references:
                    continue
                if self._initial.get(identity, (None, None))[1] != _compute_digest(generator):
                    yield path.removesuffix(".base_dataloader") + ORDER_SUFFIX


def _compute_digest(generator: object) -> int:
    return Digester(lambda _: False).compute_digest(generator)


def _list_generators(loader: Any, excluded: list[object]) -> Iterator[Any]:
    torch = sys.modules["torch"]
    classes = (torch.Generator, *GENERATORS.values())
    visited_ids = set(map(id, [*excluded, *list_global_generators(), loader._iterator]))
    pending = [loader]
    for value in pending:  # It grows.
        cls = type(value)
        if issubclass(cls, classes):
            yield from () if issubclass(cls, random.SystemRandom) else [value]
        elif len(pending) < MAX_OBJECT_COUNT and not issubclass(cls, type | ModuleType):
            for _, child in list_children(value, type(loader)):
                if type(child) not in SCALAR_TYPES and id(child) not in visited_ids:
                    visited_ids.add(id(child))
                    pending.append(child)
