"""Reads a state whose optimizers are keyed by parameter name, as `get_state_dict` keys them."""

from collections.abc import Iterator
from typing import Any

from torch import Tensor

from stepmark.errors import UsageError
from stepmark.reader.modules import ModuleWeights, UnwrappingBuilder
from stepmark.state import read_state
from stepmark.state.snapshot.format import Composite
from stepmark.state.torch.dtensors import TensorShard


class _OptimizerState(dict[str, Any]):
    parameters: list[list[Any]]
    """The objects in each of its groups."""

    def __reduce__(self) -> Any:
        """The export must load without this package."""
        return dict, (dict(self),)


class _OptimizerBuilder(UnwrappingBuilder):
    def _build_composite(self, index: int, node: Composite, target: Any) -> Any:
        value = super()._build_composite(index, node, target)
        if node.kind != "optimizer" or not isinstance(value, dict):
            return value
        optimizer = _OptimizerState(value)
        optimizer.parameters = self.get_object(node.items[1])
        return optimizer


def read_named_state(snapshot: memoryview) -> Any:
    """Raises UsageError for an optimizer whose parameters have no name."""
    state = read_state(snapshot, _OptimizerBuilder)
    values = dict(_list_values((), state, set()))
    modules = [value for value in values.values() if isinstance(value, ModuleWeights)]
    candidates = [{id(p): name for name, p in reversed(m.parameters.items())} for m in modules]
    # Parameters of several modules have the names that a ModuleDict of those would give them.
    qualified_names: dict[int, str] = {}
    for path, value in reversed(values.items()):
        parameters = value.parameters if isinstance(value, ModuleWeights) else {}
        qualified_names[id(value)] = path
        qualified_names |= {id(p): f"{path}.{name}" for name, p in reversed(parameters.items())}
    for path, value in values.items():
        if isinstance(value, _OptimizerState):
            value.update(_name_optimizer_state(path, value, [*candidates, qualified_names]))
    return state


def _list_values(
    path: tuple[object, ...], value: Any, visited_ids: set[int]
) -> Iterator[tuple[str, Any]]:
    """Yield modules, optimizers and tensors once each, by their dotted key paths."""
    if id(value) in visited_ids:
        return
    visited_ids.add(id(value))
    if isinstance(value, ModuleWeights | _OptimizerState | Tensor | TensorShard):
        yield ".".join(map(str, path)), value
    elif isinstance(value, dict | list | tuple):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            yield from _list_values((*path, key), item, visited_ids)


def _name_optimizer_state(
    path: str, optimizer: _OptimizerState, candidates: list[dict[int, str]]
) -> dict[str, Any]:
    ids = [id(parameter) for group in optimizer.parameters for parameter in group]
    names = next((names for names in candidates if names.keys() >= set(ids)), None)
    groups = optimizer.get("param_groups", ())
    indexes = [index for group in groups for index in group["params"]]
    is_standard = "state" in optimizer and optimizer["state"].keys() <= set(indexes)
    if names is None or len(indexes) != len(ids) or not is_standard:
        raise UsageError(
            f"cannot name the parameters of the optimizer at key {path!r}: each must be in a "
            "module of the state or under a key of its own, and the state_dict must have "
            "PyTorch's layout; read it with stepmark.load_state(RUN_DIRECTORY, merge=True)"
        )
    by_index = {index: names[identity] for index, identity in zip(indexes, ids, strict=True)}
    return {
        "state": {by_index[index]: entry for index, entry in optimizer["state"].items()},
        "param_groups": [g | {"params": [by_index[i] for i in g["params"]]} for g in groups],
    }
