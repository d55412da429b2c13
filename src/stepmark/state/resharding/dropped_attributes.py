"""The attributes that a resize drops from a module in `reshard`, because they hold its tensors.

A snapshot has the outline of each one's initial value, which shows what that rank's steps changed.
This module imports torch.
"""

from collections.abc import Collection
from typing import Any

import torch
from torch.nn.parallel import DistributedDataParallel

from stepmark.state.codec.containers import SET_KINDS
from stepmark.state.codec.instances import FACTORY_FIELD, MAX_LENGTH_FIELD
from stepmark.state.codec.packing import unpack_entries
from stepmark.state.resharding.module_nodes import list_attributes, list_entries
from stepmark.state.resharding.parts import OldSnapshot
from stepmark.state.snapshot.format import Structure, get_node_index
from stepmark.state.snapshot.graph import Graph
from stepmark.state.snapshot.origins import Origins, Target
from stepmark.state.snapshot.outlines import (
    Outline,
    Outliner,
    convert_plain,
    convert_to_hashable,
    decode_outline,
    has_data,
    hash_scalar,
    index_entries,
)
from stepmark.state.snapshot.paths import join_attribute_path
from stepmark.state.torch.attributes import TorchOwner

_SNAPSHOT_FIELDS = {hash_scalar(FACTORY_FIELD), hash_scalar(MAX_LENGTH_FIELD)}
"""An initial outline lacks these fields of an instance."""


def list_changed_attributes(
    snapshot: OldSnapshot, edited: Structure, objects: dict[str, Any]
) -> list[str]:
    """Return the key paths of those whose containers or scalars differ from their initial ones.

    Args:
        edited: The structure of `snapshot` after `remove_values`.
        objects: Those of the new process, by origin.
    """
    structure, paths = snapshot.structure, []
    nodes: list[Any] = structure.nodes
    start_index = get_node_index(structure.global_generators) + 1
    for index, origin in edited.origins.items():
        if (nodes[index].kind, edited.nodes[index].kind) != ("module", "reference"):
            continue
        if not isinstance(module := objects.get(origin), torch.nn.Module):
            continue
        loaded_names, owner = list_entries(structure, nodes[index].items[0]), TorchOwner(module)
        for name, value in list_attributes(structure, index).items():
            if (root := get_node_index(value)) < start_index or edited.nodes[root] == nodes[root]:
                continue
            is_ddp_record = isinstance(owner.find_member(name)[0], DistributedDataParallel)
            if name in loaded_names or is_ddp_record or "<" in name:
                continue
            outliner = Outliner(nodes, lambda v: bytes(snapshot.read_value(v)), start_index)
            path = join_attribute_path(origin, name)
            if _differs_from(structure.outlines.get(path), outliner.create_outline(value)):
                paths.append(path)
    return paths


def _differs_from(encoded: bytes | None, outline: Any) -> bool:
    """`encoded` is the initial outline. An attribute that was missing or a tensor has none."""
    if type(outline) is not Outline:
        return False
    return not encoded or _has_changes(decode_outline(encoded), outline)


def _has_changes(initial: Any, saved: Any) -> bool:
    initial, saved = convert_plain(initial), convert_plain(saved)
    if type(initial) is not Outline and type(saved) is not Outline:
        return bool(convert_to_hashable(initial) != convert_to_hashable(saved))
    if type(initial) is not type(saved):  # An outline has only the first alias of a container.
        return not (has_data(initial) or has_data(saved))
    if initial.kind != saved.kind:
        return True
    initial_entries, saved_entries = index_entries(initial), index_entries(saved)
    if saved.kind == "instance":  # A snapshot omits the unchanged fields.
        return any(
            key not in initial_entries or _has_changes(initial_entries[key][1], item)
            for key, (_, item) in saved_entries.items()
            if key not in _SNAPSHOT_FIELDS
        )
    initial_items, saved_items = _list_items(initial), _list_items(saved)
    if len(initial_items) != len(saved_items) or initial_entries.keys() != saved_entries.keys():
        return True
    if len(saved_entries) == len(saved_items):  # Otherwise its keys are tensors, or other objects.
        saved_items = [saved_entries[key][1] for key in initial_entries]
    return saved.kind not in SET_KINDS and any(map(_has_changes, initial_items, saved_items))


def _list_items(outline: Outline) -> list[Any]:
    return unpack_entries(outline.packed, outline.items)[1] if outline.packed else outline.items


def check_changed_attributes(
    paths: Collection[str], state: object, origins: Origins
) -> dict[str, str | None]:
    """Return a refusal for each of `paths`, or None if the functions have changed its value."""
    graph = Target(state, Graph("initial")).graph
    values = dict(origins.list_attributes(graph))
    refusals: dict[str, str | None] = dict.fromkeys(sorted(paths))
    for path in refusals:
        outliner = Outliner(graph.nodes, graph.get_object, graph.attributes_start)
        if _differs_from(origins.outlines.get(path), outliner.create_outline(values.get(path))):
            continue
        refusals[path] = (
            f'the steps have changed "state/{path}", but the function in reshard gets only the '
            "module's state_dict, which has not restored it. If the module is equal on all ranks, "
            "list it in replicated_keys instead. If that attribute may start afresh, add it to "
            "process_local. Otherwise give it its own key in state, with a function in reshard, "
            "and commit a checkpoint with the old worker count"
        )
    return refusals
