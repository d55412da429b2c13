"""The values of a module that neither DDP, FSDP2 nor a function in `reshard` keeps consistent.

They are its attributes and some of its buffers. One may be a sum over the rank's own records, or a
constant that follows the rank or the worker count, also if it is equal on all old ranks.
"""

import json
from collections import deque
from collections.abc import Collection, Iterator
from typing import Any

import torch
from torch.nn.modules.batchnorm import _NormBase
from torch.nn.parallel import DistributedDataParallel
from torch.nn.utils.prune import BasePruningMethod
from torch.nn.utils.spectral_norm import SpectralNorm
from torch.nn.utils.weight_norm import WeightNorm
from torch.optim.swa_utils import AveragedModel

from stepmark.errors import MismatchError, UsageError
from stepmark.state.codec.containers import MAPPINGS
from stepmark.state.codec.instances import get_fields
from stepmark.state.digests import compute_state_digests
from stepmark.state.resharding.module_nodes import list_attributes, list_runtime_values
from stepmark.state.resharding.parts import OldSnapshot, list_descendants
from stepmark.state.snapshot.format import Structure, Value, get_node_index
from stepmark.state.snapshot.origins import Origins
from stepmark.state.snapshot.paths import is_subpath, join_attribute_path, join_path, list_children
from stepmark.state.torch.attributes import TorchOwner

_AVERAGING_CLASSES = (_NormBase, AveragedModel)
"""Their buffers hold means and counts of steps."""
_SKIPPED_KINDS = {"module", "optimizer", "parameter", "DTensor", "DeviceMesh", "cycle"}
_SKIPPED_KINDS |= {"reference", "unsaved", "global", "constant", "enum"}
"""Another rule covers them, or they hold no data."""
_MISSING = object()


def check_module_values(
    snapshot: OldSnapshot,
    origins: Origins,
    replicated_keys: Collection[str],
    resharded_keys: Collection[str],
    safe_indexes: set[int],
) -> None:
    """Refuse each undeclared value whose copy would differ from this rank's initial value.

    Args:
        safe_indexes: The nodes in `replicated_keys`, and the buffers that DDP broadcasts.
    """
    structure = snapshot.structure
    nodes: list[Any] = structure.nodes
    owners = {
        index: TorchOwner(module)
        for index, origin in structure.origins.items()
        if isinstance(module := origins.objects.get(origin), torch.nn.Module)
        if nodes[index].kind == "module" or nodes[index].detail in resharded_keys
    }
    declared_ids = {
        id(member)
        for index, owner in owners.items()
        if index in safe_indexes
        or any(is_subpath(structure.origins[index], key) for key in replicated_keys)
        for member in owner.members.values()
    }
    comparison = _Comparison(snapshot, origins, safe_indexes)
    for index, owner in owners.items():
        key = structure.origins[index]
        if id(owner.root) not in declared_ids and _has_added_submodule(structure, index):
            keys = json.dumps([*replicated_keys, key], ensure_ascii=False)
            raise MismatchError(
                f"the steps have added submodules to state key {key!r}, whose attributes may "
                "belong to their rank. If all of its values are the same at any worker count, pass "
                f"replicated_keys={keys} to worker.steps. Otherwise keep the worker count"
            )
        if names := [
            f"state/{join_attribute_path(key, name)}"
            for name, member, saved, initial in _list_values(snapshot, index, owner)
            if id(member) not in declared_ids and not comparison.is_equal(saved, initial)
        ]:
            raise MismatchError(
                f"no rule gives the new ranks a value for {json.dumps(names, ensure_ascii=False)}, "
                "which differ from their initial values. Add those that a new rank may start "
                "afresh to process_local. If the others are the same at any worker count, pass "
                f"replicated_keys={json.dumps([*replicated_keys, key], ensure_ascii=False)} to "
                "worker.steps. A sum over the rank's own records must be in the module's "
                f"state_dict, and needs reshard={{{key!r}: function}}"
            )


def _has_added_submodule(structure: Structure, index: int) -> bool:
    """It is an instance in the last item of the module's node, and has no initial values."""
    nodes: list[Any] = structure.nodes
    indexes = list_descendants(structure, nodes[index].items[3:], follows_tables=False)
    return any(nodes[each].kind == "instance" for each in indexes)


def _list_values(
    snapshot: OldSnapshot, index: int, owner: TorchOwner
) -> Iterator[tuple[str, Any, Value, Any]]:
    """Yield the qualified name, the holder, the saved value and the initial value of each."""
    buffers = list_runtime_values(snapshot.structure, index, "buffers")
    for name, saved in (list_attributes(snapshot.structure, index) | buffers).items():
        member, key = owner.find_member(name)
        if isinstance(member, DistributedDataParallel) or "<" in name:  # DDP's own records.
            continue
        if _is_derived(member, key):
            continue
        if name not in buffers or not isinstance(member, _AVERAGING_CLASSES):
            fields = vars(member) | vars(member).get("_buffers", {})
            yield name, member, saved, fields.get(key, _MISSING)


def _is_derived(module: Any, name: str) -> bool:
    """Whether a hook computes the attribute from the parameters before each forward pass."""
    return any(
        (isinstance(hook, WeightNorm | SpectralNorm) and hook.name == name)
        or (isinstance(hook, BasePruningMethod) and hook._tensor_name == name)
        for hook in vars(module).get("_forward_pre_hooks", {}).values()
    )


class _Comparison:
    def __init__(self, snapshot: OldSnapshot, origins: Origins, safe_indexes: set[int]) -> None:
        self._snapshot, self._classes, self._safe_indexes = snapshot, origins.classes, safe_indexes

    def is_equal(self, saved: Value, initial: Any) -> bool:
        """A string, a flag or None is no sum, so it counts as equal."""
        if type(saved) is not tuple:
            is_number = type(saved) in (int, float)
            return not is_number or (type(initial) is type(saved) and initial == saved)
        nodes: list[Any] = self._snapshot.structure.nodes
        node = nodes[index := get_node_index(saved)]
        if index in self._safe_indexes or node.kind in _SKIPPED_KINDS:
            return True
        if initial is _MISSING:
            return False
        if (children := _list_initial_children(node, initial)) is not None:
            # A snapshot has only the changed fields of an instance.
            return (node.kind == "instance" or len(node.items) == len(children)) and all(
                self.is_equal(child, children.get(path, _MISSING))
                for path, child in list_children(nodes, node, "")
            )
        if node.kind == "object" and hasattr(initial, "state_dict"):
            initial = initial.state_dict()
        value = self._snapshot.read_value(saved, self._classes)
        if isinstance(initial, torch.Tensor):
            initial = initial if initial.is_leaf else initial.detach()
        try:
            return compute_state_digests([value]) == compute_state_digests([initial])
        except UsageError:  # The initial value is of an unsupported type.
            return False


def _list_initial_children(node: Any, initial: Any) -> dict[str, Any] | None:
    """Return them by key path, or None if `node` is compared whole."""
    entries: Any = ()
    if node.kind not in (*MAPPINGS, "list", "tuple", "deque", "instance") or node.packed:
        return None
    if node.kind == "instance":
        entries = get_fields(initial).items()
    elif isinstance(initial, dict):
        entries = initial.items()
    elif isinstance(initial, list | tuple | deque):
        entries = enumerate(initial)
    return {join_path("", key): value for key, value in entries}
