"""Builds the object of each node of a snapshot: refills an initial one, or creates a new one."""

import contextlib
import functools
import sys
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Any

from stepmark.errors import MismatchError, UsageError
from stepmark.state.codec import containers, copy_on_write, instances, reductions
from stepmark.state.codec.codecs import CODECS
from stepmark.state.codec.packing import unpack_entries
from stepmark.state.codec.placeholders import UnsavedValue, create_placeholder
from stepmark.state.codec.scalars import decode_scalar
from stepmark.state.codec.set_layout import UNVERIFIED_ORDER_MESSAGE
from stepmark.state.digests import compute_state_digests
from stepmark.state.memory.interpreter import IS_VERIFIED_INTERPRETER
from stepmark.state.snapshot.format import (
    STATE_DICT_KINDS,
    Array,
    Composite,
    Node,
    Scalar,
    Structure,
)
from stepmark.state.snapshot.paths import get_first_paths, index_paths
from stepmark.state.snapshot.regions import ArrayRestorer
from stepmark.state.snapshot.settings import Edit
from stepmark.state.torch.hook_tables import create_handle

_CLASS_NAMES = {kind: codec.target_class for kind, codec in CODECS.items()} | {
    "ndarray": "numpy:ndarray",
    "tensor": "torch:Tensor",
    "parameter": "torch.nn.parameter:Parameter",
}


class KeyFields(dict[str, Any]):
    """Outside the job, the fields of an instance that is a key. Equal ones remain separate keys."""

    __hash__ = object.__hash__  # type: ignore[assignment]


def _convert_to_hashable(keys: Any) -> Any:
    if not any(issubclass(cls, dict | tuple) for cls in set(map(type, keys))):
        return keys
    keys = [KeyFields(key) if type(key) is dict else key for key in keys]
    return [
        tuple.__new__(type(key), _convert_to_hashable(key)) if isinstance(key, tuple) else key
        for key in keys
    ]


def _separate_keys(keys: list[Any], saved: list[Any], packed: object) -> list[Any]:
    """Outside the job an enumeration member is its name, which another key may equal."""
    if not (packed or tuple in map(type, saved)) or len(set(keys)) == len(keys):
        return keys
    counts = Counter(keys)
    return [f"{key}<{index}>" if counts[key] > 1 else key for index, key in enumerate(keys)]


def _has_equal_contents(linked: Any, built: Any) -> bool:
    if linked is None or type(linked) is not type(built):
        return False
    try:
        return compute_state_digests([linked]) == compute_state_digests([built])
    except UsageError:  # It now holds an unsupported value.
        return False


@contextlib.contextmanager
def _preserve_tensors(tensors: list[Any]) -> Iterator[None]:
    """Undo the block's writes. PyTorch refuses any write to a tensor with a stride of 0."""
    copies = [(view := t.data, view.clone()) for t in tensors if 0 not in t.stride()]
    yield
    for view, values in copies:
        with sys.modules["torch"].inference_mode():  # It also allows writes to inference tensors.
            view.copy_(values)


def match_targets(
    nodes: list[Node], origins: dict[int, Any], objects: dict[Any, Any]
) -> dict[int, Any]:
    """Return the object at each node's origin. Changed code may have put another type there."""
    targets, claimed_ids = {}, set()
    for index, origin in origins.items():
        node: Any = nodes[index]
        if (value := objects.get(origin)) is None:
            continue
        cls = type(value)
        if node.kind in STATE_DICT_KINDS:
            is_match = node.detail == cls.__qualname__
        elif node.kind == "instance":
            is_match = type(node.detail) is tuple or node.detail == instances.get_class_name(cls)
        elif node.kind == "reduced":
            is_match = node.items[:1] == [instances.get_class_name(cls)]
        elif cls in containers.CONTAINERS:
            is_match = cls.__name__ == node.kind and cls not in (tuple, frozenset)
        else:
            is_match = cls is containers.find_class(_CLASS_NAMES.get(node.kind, ""))
        if node.kind == "reference":
            targets[index] = value
        elif is_match and id(value) not in claimed_ids:
            targets[index] = value
            claimed_ids.add(id(value))
    return targets


class Builder:
    """Builds children before their parents. Without `classes`, an instance becomes a dict."""

    def __init__(self, structure: Structure, classes: dict[str, type] | None) -> None:
        self.objects: dict[int, Any] = {}
        self._structure = structure
        self._classes = classes
        self._arrays: dict[int, Any] = {}
        self._shared_references: dict[int, Any] = {}
        self._loaded_optimizers: dict[int, tuple[Any, Any]] = {}
        self.edits: dict[int, Edit] = {}
        self.linked_objects: dict[int, Any] = {}
        """By node, an object outside the state that stands for it if their contents are equal."""
        self.kept_indexes: set[int] = set()
        """Nodes whose targets are not refilled, because they are part of a new value."""
        self.preserved_tensors: dict[int, list[Any]] = {}
        """By an object's node, the restored tensors that its `load_state_dict` must not change."""

    def get_object(self, value: Any) -> Any:
        if type(value) is tuple:
            return self.objects[value[0]]
        return decode_scalar(value) if type(value) is Scalar else value

    def read_module(self, state_dict: Any, *_other_items: Any) -> Any:
        """Return what stands for a module outside its job."""
        return state_dict

    def build_nodes(
        self,
        indexes: Iterable[int],
        sources: dict[int, int],
        targets: dict[int, Any],
        thread_count: int,
    ) -> None:
        """`indexes` ascend, and `sources` has the address of each region to copy.

        A node may be built again, but its `load_state_dict` is called only once.
        """
        restorer = ArrayRestorer(self._structure, sources, targets)
        restorer.copy_data(thread_count)
        self._arrays |= restorer.arrays
        for index in indexes:
            node, target = self._structure.nodes[index], targets.get(index)
            if index in self.kept_indexes:
                built = target
            elif isinstance(node, Array):
                built = self._finish_array(node, self._arrays[index], target)
            elif isinstance(node, Composite) and node.kind == "cycle":
                built = self._allocate_ancestor(node.detail, targets)
            elif isinstance(node, Composite):
                built = self._build_composite(index, node, target)
            else:
                built = decode_scalar(node)
            if target is None and _has_equal_contents(self.linked_objects.get(index), built):
                built = self.linked_objects[index]
            self.objects[index] = built
        for optimizer, state_dict in self._loaded_optimizers.values():
            from stepmark.state.torch import modules

            modules.undo_later_loads(optimizer, state_dict)

    @functools.cached_property
    def _paths(self) -> dict[int, str]:
        """Where each node is, for error messages."""
        structure = self._structure
        paths = get_first_paths(index_paths(structure.nodes, structure.state, structure.attributes))
        return {index: f"state key {path!r}" for index, path in paths.items()}

    def _allocate_ancestor(self, index: Any, targets: dict[int, Any]) -> Any:
        """Return the object that the later node `index` will fill. Plain data gets None."""
        if self._classes is None:
            return None
        if index not in targets:
            node: Any = self._structure.nodes[index]
            if node.kind != "instance":
                targets[index] = [] if node.kind == "list" else containers.MAPPINGS[node.kind]()
                return targets[index]
            name = self.get_object(node.detail)
            if (instance := instances.allocate_instance(name, self._classes)) is None:
                return create_placeholder(self._paths.get(index, ""), name)
            targets[index] = instance
        return targets[index]

    def _finish_array(self, node: Array, array: Any, target: Any) -> Any:
        if node.kind != "ndarray":
            from stepmark.state.torch import tensors

            return tensors.finish_tensor(node, array, target, self.get_object(node.grad))
        if not node.writeable:
            array.flags.writeable = False
        return array

    def _build_composite(self, index: int, node: Composite, target: Any) -> Any:
        kind = node.kind
        items = list(map(self.get_object, node.items))
        keys = list(map(self.get_object, node.keys))
        detail = self.get_object(node.detail)
        if node.packed:
            keys, items = unpack_entries(self.get_object(node.packed), items)
        if edit := self.edits.get(index):
            keys, items = edit.apply_to_entries(kind, keys, items)
            detail = None if kind in containers.SET_KINDS else detail
        if self._classes is None:
            if kind == "instance" and keys[-1:] == [instances.DELETED_FIELD]:
                return dict(zip(keys[:-1], items, strict=False))
            keys = _convert_to_hashable(keys)
            if kind in containers.SET_KINDS:
                items = _separate_keys(_convert_to_hashable(items), node.items, node.packed)
            else:
                keys = _separate_keys(keys, node.keys, node.packed)
        elif not IS_VERIFIED_INTERPRETER and kind in containers.SET_KINDS:
            path = self._paths.get(index, "a set")
            raise UsageError(f"cannot restore {path}: {UNVERIFIED_ORDER_MESSAGE}")
        try:
            if kind in containers.MAPPINGS:
                return containers.build_mapping(kind, keys, items, detail, target)
            if kind in containers.COLLECTIONS:
                return containers.build_collection(kind, items, detail, target)
        except UsageError:  # An UnsavedValue was hashed.
            return UnsavedValue(self._paths.get(index, ""), f"{kind} with an unsaved key")
        if kind == "reduced":
            return self._build_reduced(items, detail, target)
        if codec := CODECS.get(kind):
            build = codec.read if codec.read and self._classes is None else codec.build
            return build(kind, items, target)
        if kind == "module" and target is None:
            return self.read_module(*items)
        if kind in STATE_DICT_KINDS:
            return items[0] if target is None else self._load_object(index, kind, items, target)
        if kind == "hook handle":
            if self._classes is None:
                return None
            if type(items[0]) is UnsavedValue:
                return create_placeholder(self._paths.get(index, ""), "RemovableHandle")
            return create_handle(*items)
        if kind == "namedtuple":
            return containers.build_namedtuple(detail, tuple(keys), items, self._classes or {})
        if kind in instances.INSTANCE_KINDS:
            if self._classes is None and (kind != "value" or self._has_opaque_item(node)):
                return dict(zip(keys, items, strict=True)) if keys else next(iter(items), None)
            target = instances.build_instance(
                kind, detail, keys, items, target, self._classes or {}
            )
            if target is None:
                return create_placeholder(self._paths.get(index, ""), detail)
            return target
        raise ValueError(f"unknown kind {kind!r}")

    def _build_reduced(self, parts: list[Any], group: int | None, target: Any) -> Any:
        """Without a `group`, some users of the memory are unknown, so the value gets its own."""
        parts = copy_on_write.copy_parts(parts) if group is None else parts
        value = reductions.build_object(parts, target)
        if group and (own := copy_on_write.get_shared_references(value)) is not None:
            shared = self._shared_references.setdefault(group, own)
            if shared is not own:
                copy_on_write.set_shared_references(value, shared)
        return value

    def _has_opaque_item(self, node: Composite) -> bool:
        kinds = {self._structure.nodes[item[0]].kind for item in node.items if type(item) is tuple}
        return bool(kinds & instances.INSTANCE_KINDS - {"value"})

    def _load_object(self, index: int, kind: str, items: list[Any], target: Any) -> Any:
        try:
            if kind != "object":
                from stepmark.state.torch import modules

                if kind == "module":
                    nodes, built = self._structure.nodes, self.objects.items() if items[3:] else ()
                    built_ids = {id(value) for i, value in built if nodes[i].kind == "instance"}
                    modules.load_module(target, *items, built_ids=built_ids)
                else:
                    modules.load_optimizer(target, *items)
                    self._loaded_optimizers[index] = target, items[0]
            elif index not in self.objects:
                with _preserve_tensors(self.preserved_tensors.get(index, [])):
                    target.load_state_dict(items[0])
        except Exception as error:
            path = self._paths.get(index, "")
            raise MismatchError(
                f"cannot load {path} into {type(target).__name__}: {error!r}"
            ) from error
        return target
