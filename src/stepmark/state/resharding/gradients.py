"""The gradients that a function in `reshard` does not provide. This module imports torch.

A checkpoint does not show whether its gradients are partial sums, or those of an applied update.
The later steps do: they may clear them, but a read is refused. A sum with one is missing too.
"""

from collections.abc import Collection
from typing import Any

import torch
from torch.optim import Optimizer

from stepmark.errors import MismatchError
from stepmark.state.resharding.module_nodes import list_entries
from stepmark.state.resharding.parts import OldSnapshot, list_descendants
from stepmark.state.snapshot.format import Array, Value, get_node_index
from stepmark.state.snapshot.origins import Origins, Target

NO_GRADIENT, ZERO_GRADIENT, NONZERO_GRADIENT = range(3)
_aten = torch.ops.aten


def classify_gradients(snapshot: OldSnapshot, indexes: Collection[int]) -> dict[str, int]:
    """Return the kind of gradient of each tensor in `indexes`, by origin. "" has the largest.

    The origin with `<grad>` has it too if a step has replaced the initial gradient.
    """
    structure, kinds = snapshot.structure, {"": NO_GRADIENT}
    nodes: list[Any] = structure.nodes

    def classify_value(value: Value) -> int:
        if value is None:
            return NO_GRADIENT
        arrays = [i for i in list_descendants(structure, [value]) if type(nodes[i]) is Array]
        is_nonzero = any(snapshot.read_value((index,)).any() for index in arrays)
        return NONZERO_GRADIENT if is_nonzero else ZERO_GRADIENT

    for index in indexes:
        node, origin = nodes[index], structure.origins.get(index, "")
        if node.kind in ("tensor", "parameter", "DTensor"):
            kind = classify_value(node.items[4] if node.kind == "DTensor" else node.grad)
            kinds |= {origin: kind, "": max(kinds[""], kind)}
            if type(node) is Array and get_node_index(node.grad) not in structure.origins:
                kinds[f"{origin}<grad>"] = kind
        elif node.kind == "module":
            groups = list_entries(structure, node.items[1]).get("fsdp")
            if classify_value(groups) == NONZERO_GRADIENT:
                raise MismatchError(
                    f"state key {origin!r} is in reshard, but has gradients that FSDP has not "
                    "reduced; resize at a step that ends an update"
                )
    return kinds


class _MissingGradient:
    """`replacement` is set by `zero_`, and then stands behind each earlier placeholder."""

    def __init__(self, key: str, tensor: torch.Tensor, initial: torch.Tensor | None) -> None:
        self.key, self.tensor, self.initial = key, tensor, initial
        self.replacement: torch.Tensor | None = None

    def create_zeros(self) -> torch.Tensor:
        """The job may have an alias of the initial gradient, such as a flat buffer."""
        return torch.zeros_like(self.tensor) if self.initial is None else self.initial.zero_()

    def is_missing(self) -> bool:
        gradient = _get_local_tensor(self.tensor.grad)
        return type(gradient) is _Placeholder and gradient.missing is self

    def clear_gradient(self) -> None:
        if self.replacement is None:
            is_missing = self.is_missing()
            self.replacement = self.create_zeros() if is_missing else torch.zeros_like(self.tensor)
            if is_missing:
                self.tensor.grad = self.replacement


class GradientGuard:
    """During each step, a placeholder stands for each gradient that no step has cleared yet.

    Args:
        saved_keys: The field `missing_gradients` of the restored snapshot.
    """

    def __init__(self, origins: Origins, saved_keys: dict[str, str]) -> None:
        self._origins, objects = origins, origins.objects
        self._missing = [
            _MissingGradient(key, objects[origin], objects.get(f"{origin}<grad>"))
            for origin, key in saved_keys.items()
            if torch.is_tensor(objects.get(origin))
        ]
        self._initial_gradients = {id(t): t.grad for t in _select_leaves(objects.values())}
        self._optimizers = [o for o in objects.values() if issubclass(type(o), Optimizer)]
        self._is_in_step = self.is_after_loop = False
        self.refused_key: str | None = None
        self.accumulated_ids: set[int] = set()

    def add_value(
        self, key: str, value: Any, kinds: dict[str, int], restored_origins: Collection[str]
    ) -> None:
        """Call it once `value` has the result of the function for `key`.

        Args:
            kinds: The largest results of `classify_gradients` on the old ranks.
            restored_origins: The initial objects that the snapshot itself has restored.
        """
        restored = (self._origins.objects.get(origin) for origin in restored_origins)
        restored_addresses = {_get_storage_address(tensor) for tensor in restored} - {0}
        for tensor in _select_leaves(Target([value]).graph.objects):
            origin = self._origins.find_path(tensor) or ""
            initial = self._initial_gradients.get(id(tensor))
            is_assigned = tensor.grad is not None and tensor.grad is not initial
            if (origin and origin in restored_origins) or is_assigned:
                continue
            # A frozen parameter may have a gradient, but an unknown frozen tensor is a buffer.
            is_known = bool(origin) and origin in kinds
            if not (is_known or tensor.requires_grad):
                continue
            if kinds.get(f"{origin}<grad>"):
                initial = None
            elif is_known and kinds[origin] and _get_storage_address(initial) in restored_addresses:
                tensor.grad = initial  # It is a view of a buffer that another key has restored.
                continue
            kind = kinds[origin if is_known else ""]
            missing = _MissingGradient(key, tensor, initial)
            tensor.grad = missing.create_zeros() if kind == ZERO_GRADIENT else None
            if kind == NONZERO_GRADIENT:
                self._missing.append(missing)

    def list_missing_keys(self) -> dict[str, str]:
        return {self._origins.find_path(m.tensor) or "": m.key for m in self._missing}

    def begin_step(self) -> None:
        self._is_in_step, self._initial_gradients, self.accumulated_ids = True, {}, set()
        self._missing = [missing for missing in self._missing if missing.tensor.grad is None]
        for missing in self._missing:
            tensor: Any = missing.tensor
            gradient = _Placeholder(missing, self)
            if hasattr(tensor, "_local_tensor"):  # FSDP2 expects a DTensor.
                gradient = type(tensor)(gradient, tensor._spec, requires_grad=False)
            tensor.grad = gradient

    def end_loop(self) -> None:
        """The placeholders stay, and now follow a conversion such as `module.half()`."""
        self.is_after_loop = True
        self.begin_step()

    def end_step(self) -> None:
        """Remove the placeholders, which no snapshot can hold."""
        if not self._is_in_step:
            return
        self._is_in_step = False
        self._missing = [missing for missing in self._missing if missing.is_missing()]
        for missing in self._missing:
            missing.tensor.grad = None
        # The step may have caught the error. A resume could not find a tensor without an origin.
        key = self.refused_key or self.list_missing_keys().get("") or self._find_partial_sum_key()
        if key is not None:
            raise _create_error(key)

    def _find_partial_sum_key(self) -> str | None:
        """A later update would read the sum, unless the state's optimizers omit its tensor.

        They may reach an initial gradient through an alias, such as a flat parameter's gradient.
        """
        groups = [group for optimizer in self._optimizers for group in optimizer.param_groups]
        optimized_ids = {id(tensor) for group in groups for tensor in group["params"]}
        optimized_ids.update(id(m.tensor) for m in self._missing if m.initial is not None)
        ids = self.accumulated_ids & optimized_ids if groups else self.accumulated_ids
        return next((m.key for m in self._missing if id(m.tensor) in ids), None)


class _Placeholder(torch.Tensor):
    """It has no data. After `zero_`, it passes each operation on to a tensor of zeros."""

    missing: _MissingGradient
    guard: GradientGuard
    __torch_function__ = torch._C._disabled_torch_function_impl  # type: ignore[assignment]

    def __new__(
        cls, missing: _MissingGradient, guard: GradientGuard, dtype: torch.dtype | None = None
    ) -> "_Placeholder":
        tensor = _get_local_tensor(missing.tensor)
        placeholder = torch.Tensor._make_wrapper_subclass(
            cls, tensor.shape, tensor.stride(), dtype=dtype or tensor.dtype, device=tensor.device
        )
        placeholder.missing, placeholder.guard = missing, guard
        return placeholder

    def share_memory_(self) -> "_Placeholder":
        """PyTorch would copy the storage, which has no memory, without a dispatch."""
        if self.missing.replacement is not None:
            _get_local_tensor(self.missing.replacement).share_memory_()
        return self

    @classmethod
    def __torch_dispatch__(  # type: ignore[override]
        cls, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        values = torch.utils._pytree.tree_leaves([arguments, keywords])
        first = next(value for value in values if type(value) is cls)
        if function is _aten.detach.default:  # It also implements `.data`.
            return cls(first.missing, first.guard, first.dtype)
        if function is _aten.is_same_size.default:
            return arguments[0].shape == arguments[1].shape
        placeholders = [value for value in values if type(value) is cls]
        if function in (_aten.zero_.default, _aten._foreach_zero_.default):
            for placeholder in placeholders:
                placeholder.missing.clear_gradient()
        missing = next((p.missing for p in placeholders if p.missing.replacement is None), None)
        if missing is None:
            arguments, keywords = torch.utils._pytree.tree_map_only(
                cls, lambda p: _get_local_tensor(p.missing.replacement), (arguments, keywords or {})
            )
            result = function(*arguments, **keywords)
            return first if result is _get_local_tensor(first.missing.replacement) else result
        if function is _aten._to_copy.default and first.guard.is_after_loop:
            converted = _MissingGradient(missing.key, missing.tensor, None)
            return cls(converted, first.guard, (keywords or {}).get("dtype", first.dtype))
        # `backward` adds.
        if function is _aten.add_.Tensor and missing.is_missing() and type(arguments[1]) is not cls:
            first.guard.accumulated_ids.add(id(missing.tensor))
            return first
        first.guard.refused_key = missing.key
        raise _create_error(missing.key)


def _get_local_tensor(tensor: Any) -> Any:
    return getattr(tensor, "_local_tensor", tensor)


def _get_storage_address(value: Any) -> int:
    is_plain = type(value) in (torch.Tensor, torch.nn.Parameter) and value.layout is torch.strided
    return int(value.untyped_storage().data_ptr()) if is_plain else 0


def _select_leaves(values: Collection[Any]) -> list[torch.Tensor]:
    return [value for value in values if issubclass(type(value), torch.Tensor) and value.is_leaf]


def _create_error(key: str) -> MismatchError:
    return MismatchError(
        f"the old ranks had gradients in state key {key!r}, which reshard[{key!r}] has not "
        "provided, and the steps since the resize have not cleared them before their use. "
        "Go back to the old --workers and resize at a step that ends an update, or assign each "
        "parameter's .grad in that function"
    )
