"""Converts live objects to the node table of the snapshot format."""

import enum
import functools
import itertools
import sys
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from types import MethodType
from typing import Any, cast

import numpy as np

from stepmark.errors import UsageError
from stepmark.state.codec import codecs, containers, instances, jax_values, packing, reductions
from stepmark.state.codec.copy_on_write import get_shared_references, has_other_users
from stepmark.state.codec.dtypes import UnsupportedValueError
from stepmark.state.codec.library_objects import PureDataFinder
from stepmark.state.codec.placeholders import UnsavedValue
from stepmark.state.codec.scalars import NAN_NAMES, encode_scalar
from stepmark.state.codec.string_views import split_view
from stepmark.state.memory.ranges import (
    BUFFER_TYPES,
    describe_ndarray,
    find_viewed_buffer,
    get_address,
)
from stepmark.state.snapshot.format import Array, AttributeTable, Composite, Node, Value
from stepmark.state.snapshot.owners import Owner, ValueOwner, is_library_loader
from stepmark.state.snapshot.paths import ADDED_PREFIX
from stepmark.state.torch.hook_tables import split_handle

IMMUTABLE_KINDS = {"tuple", "frozenset", "namedtuple", "bytes", "value", "jax.Array"}
IMMUTABLE_KINDS |= {"void", "record", "torch.Size", "torch.dtype", "torch.device"}
_KINDS_WITH_ATTRIBUTES = {"tensor", "parameter", "torch.sparse", "DTensor", "Random"}
_IN_PROGRESS = (-1,)
Fields = dict[str, Any]


class _RelativePath(str):
    """Stands for several keys in an error message."""


def _list_memory_owners(array: Any) -> list[Any]:
    """Return `array` and what it views. A restored view has an `owner` in place of a `base`."""
    owners = [array]
    while (owner := getattr(owners[-1], "base", getattr(owners[-1], "owner", None))) is not None:
        owners.append(owner)
    return owners


class Graph:
    """The nodes of one or more values, with the live object of each node.

    Args:
        mode: "snapshot", "digest", or "target" for values that a restore is about to overwrite,
            of which unsupported ones are skipped. "initial" is "target" with packed contents.
        is_released: Reads values as the digests of release 0.3.0 did.
    """

    def __init__(
        self, mode: str = "snapshot", *, may_pack: bool = True, is_released: bool = False
    ) -> None:
        self.nodes: list[Node] = []
        # Also keeps temporary objects alive, so that their ids stay unique.
        self.objects: list[Any] = []
        # The address of the first element of each Array node, by node index.
        self.addresses: dict[int, int] = {}
        # The reference to each mutable object, by id.
        self.references: dict[int, tuple[int]] = {}
        # The "reference" node of each object that has one, by id.
        self.opaque_references: dict[int, tuple[int]] = {}
        # The classes of namedtuples, enumerations and instances, by qualified name.
        self.classes: dict[str, type] = {}
        # Each state_dict object. Their attributes are added last, from node `attributes_start` on.
        self.owners: list[Owner] = []
        self.tables: list[AttributeTable] = []
        self.attributes_start = sys.maxsize
        # The ids of the objects in the attributes that a snapshot omits as unchanged.
        self.unchanged_ids: set[int] = set()
        # Origins replaces these functions, to compare the instances with the initial ones.
        self.is_initial: Callable[[Any], bool] = lambda _: True
        self.list_deleted_names: Callable[[Any, Fields], list[str]] = lambda *_: []
        self.find_equal_function: Callable[[Any], Any] = lambda value: value
        self.find_submodule_changes: Callable[[Any], Any] = lambda _: None
        self.select_added_fields: Callable[[Graph, Any, Fields], Fields] = lambda _, __, f: f
        self.select_fields: Callable[[Any, Fields], Fields] | None = None
        # By id, each object with the kind and parts that an earlier graph may have read from it.
        self.split_objects: dict[int, tuple[Any, Any]] | None = None
        self.calls_state_dict = True
        # Whether a state_dict has returned a module or an optimizer.
        self.has_nested_owners = False
        self._mode, self._may_pack, self._is_released = mode, may_pack, is_released
        self._is_target = mode in ("target", "initial")
        self._is_pure_data = PureDataFinder().is_pure_data
        # In the attributes of an object, its own state_dict is the only one that is called.
        self._is_in_object = False
        # While attributes are added: the ids of their owners, and the packages of those classes.
        self._owner_ids: set[int] = set()
        self._owner_packages: set[str] = set()
        # By id of their root, the names of the submodules that its table omits.
        self.added_names: dict[int, set[str]] = {}
        # By id of their root, the ids of those whose attributes only another root's table saves.
        self._attached_ids: dict[int, set[int]] = {}
        # By id of an added submodule, its fields, and then the reference to its node.
        self._added_fields: dict[int, Fields] = {}
        self._added_references: dict[int, tuple[int]] = {}
        # By id of an unfinished object, the "cycle" nodes that await its index.
        self._cycles: dict[int, list[Composite]] = {}
        self._is_reducing = False
        self._is_in_instance = False
        # The functions inside the state's instances. A restore takes them from the new process.
        self.function_indexes: list[int] = []
        self._viewed_buffer_ids: set[int] = set()
        self.copy_on_write_groups: dict[object, list[tuple[Composite, Any]]] = defaultdict(list)
        # The owners of the memory of structured arrays, and of rows that were saved by value.
        self.row_owner_ids: set[int] = set()
        self.copied_row_owner_ids: set[int] = set()
        # The arrays of strings that may share memory, and by id, the array that each one views.
        self.string_arrays: list[Any] = []
        self.viewed_arrays: dict[int, Any] = {}
        # In a digest: whether two members of a set have one sort key, and by id, what then orders
        # them. With `omits_members`, sets count as empty.
        self.has_tied_members = self.omits_members = False
        self.member_indexes: dict[int, tuple[int]] = {}
        self._tensors: Any = None
        self._modules: Any = None
        self._attributes: Any = None
        self._tensor_kinds: dict[Any, str] = {}
        if "torch" in sys.modules:
            from stepmark.state.torch import attributes, modules, tensors

            self._attributes = attributes
            self._tensors, self._modules, self._tensor_kinds = tensors, modules, tensors.ARRAY_KINDS

    def add_root(self, name: str, value: object) -> Value:
        """Add `value` and everything in it. `name` starts the key path in error messages."""
        try:
            return self._add_values([value], [None])[0]
        except UnsupportedValueError as error:
            keys = [key for key in reversed(error.keys) if key is not None]
            path = "".join(key if type(key) is _RelativePath else f"[{key!r}]" for key in keys)
            raise UsageError(f"cannot save {name}{path}: {error}") from None
        except RecursionError:
            raise UsageError(f"cannot save {name}: it is nested too deeply") from None

    def get_object(self, value: Value) -> Any:
        return self.objects[value[0]] if type(value) is tuple else value

    def list_state_ids(self) -> set[int]:
        """Return the ids of the mutable objects that are saved apart from any attribute."""
        ids = {i for i, (index,) in self.references.items() if index < self.attributes_start}
        return ids.union(
            *(
                set(map(id, owner.members.values())) - self._attached_ids.get(id(owner.root), set())
                for owner in self.owners
                if id(owner.root) in ids
            )
        )

    def iterate_owners(self) -> Iterator[Owner]:
        """Yield each owner that needs a table. Adding one may add further owners."""
        self.attributes_start = len(self.nodes)
        node_count = self._add_value_owners(0)
        for owner in self.owners:
            if not owner.is_object:
                yield owner
                node_count = self._add_value_owners(node_count)
        finished_count, self._is_in_object = len(self.owners), True
        for position, owner in enumerate(self.owners):
            if not is_library_loader(owner.root) if owner.is_object else position >= finished_count:
                yield owner
                node_count = self._add_value_owners(node_count)

    def _add_value_owners(self, start_index: int) -> int:
        """Add the tensors and generators that have, or had, attributes. Return the node count."""
        added = zip(self.nodes[start_index:], self.objects[start_index:], strict=True)
        values = [
            value
            for node, value in added
            if node.kind in _KINDS_WITH_ATTRIBUTES and id(value) in self.references
            if ValueOwner(value).read_attributes() or self.list_deleted_names(value, {})
        ]
        if values:
            member_ids = {id(member) for owner in self.owners for member in owner.members.values()}
            self.owners += [ValueOwner(value) for value in values if id(value) not in member_ids]
        return len(self.nodes)

    def add_table(self, owner: Owner, values: Fields) -> AttributeTable:
        owner_ids, items = self._enter_owner(owner), []
        for value in values.values():
            roll_back = self.create_savepoint()
            try:
                items.append(self._add_value(value))
            except RecursionError:  # A digest has no depth limit, so a change is still named.
                roll_back()
                self._owner_ids, self._is_in_instance = owner_ids, False
                items.append(self.add_reference(value))
        node = Composite("dict", items, self._add_values(values, values))
        self._owner_ids = set()
        index = self.references[id(owner.root)][0]
        self.tables.append(table := AttributeTable(index, self._append_node(node, None)))
        return table

    def _enter_owner(self, owner: Owner) -> set[int]:
        """Treat the following values as attributes of `owner`. Return the ids of its members."""
        members = owner.members.values()
        self._owner_ids = set(map(id, members))
        self._owner_packages = set(map(instances.get_package, set(map(type, members)))) - {"torch"}
        return self._owner_ids

    def add_reference(self, value: Any) -> tuple[int]:
        """Add a node that stands for the new process's object with the same origin."""
        if id(value) not in self.opaque_references:
            name = self._add_value(instances.classify_value(value, ())[1])
            node = Composite("reference", [], [], name)
            self.opaque_references[id(value)] = self._append_node(node, value)
        return self.opaque_references[id(value)]

    def create_savepoint(self) -> Callable[[], None]:
        """Return a function that removes what is added from now on."""
        parts: list[Any] = [self.nodes, self.objects, self.owners, self.tables, self.addresses]
        parts += [self.references, self.opaque_references, self._cycles, self._added_references]
        lengths = list(map(len, parts))

        def roll_back() -> None:
            for part, length in zip(parts, lengths, strict=True):
                while len(part) > length:
                    part.pop() if type(part) is list else part.popitem()

        return roll_back

    def _add_values(self, values: Iterable[Any], keys: Iterable[Any]) -> list[Value]:
        added: list[Value] = []
        for value, key in zip(values, keys, strict=False):
            value_type = type(value)
            if (
                (value_type is float and (value == value or not self._is_shared_nan(value)))
                or (value_type is str and value.isascii())
                or (value_type is int and -(2**63) <= value < 2**63)
                or value_type is bool
                or value is None
            ):
                added.append(value)
                continue
            try:
                added.append(self._add_object(value))
            except UnsupportedValueError as error:
                if self._owner_ids and not self._is_reducing:
                    added.append(self._add_instance(value))
                    continue
                if self._is_in_instance and not self._is_reducing and instances.is_function(value):
                    reference: Any = self._add_instance(value)
                    added.append(reference)
                    self.function_indexes += reference
                    continue
                if not self._is_target:
                    error.keys.append(key)
                    raise
                added.append(None)
        return added

    def _is_shared_nan(self, value: float) -> bool:
        return self._mode == "snapshot" and id(value) in NAN_NAMES

    def _add_value(self, value: object) -> Value:
        return None if value is None else self._add_values([value], [None])[0]

    def _add_object(self, value: Any) -> Value:
        identity = id(value)
        if reference := self.references.get(identity):
            return self._add_cycle(value) if reference is _IN_PROGRESS else reference
        self.references[identity] = _IN_PROGRESS
        value_type = type(value)
        node: Node | None = None
        try:
            if value_type is np.ndarray:
                node = self._describe_array(value)
                address = get_address(value)
            elif kind := self._tensor_kinds.get(value_type):
                node = self._tensors.describe_tensor(kind, value)
                if node is not None:
                    address = value.data_ptr()
                    if (grad := value.grad) is not None:
                        node.grad = self._add_value(grad)
            if node is None:
                node = self._describe_object(value)
                if node.kind == "defaultdict":
                    self._mark_nested_factories(value)
        except UnsupportedValueError:
            del self.references[identity]
            raise
        reference = (len(self.nodes),)
        if type(node) is Array:
            self.addresses[reference[0]] = address
            self.references[identity] = reference
        elif type(node) is Composite and node.kind not in IMMUTABLE_KINDS:
            self.references[identity] = reference
        else:
            # Whether equal immutable values are one object is up to the interpreter.
            del self.references[identity]
        return self._append_node(node, value)

    def _mark_nested_factories(self, mapping: Any) -> None:
        for child in containers.list_nested_mappings(mapping):
            if (reference := self.references.get(id(child), _IN_PROGRESS)) is not _IN_PROGRESS:
                node: Any = self.nodes[reference[0]]
                node.detail = containers.NESTED_FACTORY

    def _append_node(self, node: Node, value: object) -> tuple[int]:
        for cycle in self._cycles.pop(id(value), ()) if self._cycles else ():
            cycle.detail = len(self.nodes)
        self.nodes.append(node)
        self.objects.append(value)
        return (len(self.nodes) - 1,)

    def _add_cycle(self, ancestor: Any) -> Value:
        """A restore uses `ancestor` while it is still empty, so its hash must not read a field."""
        cls: Any = type(ancestor)
        is_instance = (
            (
                instances.classify_value(ancestor, ())[0] == "instance"
                or self._is_pure_data(ancestor)
            )
            and cls.__hash__ in (None, object.__hash__)
            and (self._is_in_object or not hasattr(cls, "state_dict"))
        )
        is_in_estimator = self._owner_ids and len(self.nodes) < self.attributes_start
        is_in_estimator = is_in_estimator and self._mode != "snapshot"  # Digests are stored.
        if is_in_estimator or not (is_instance or cls in (list, *containers.MAPPINGS.values())):
            raise UnsupportedValueError("the value contains itself")
        return self._append_cycle(ancestor)

    def _append_cycle(self, ancestor: Any) -> tuple[int]:
        self._cycles.setdefault(id(ancestor), []).append(node := Composite("cycle", []))
        return self._append_node(node, None)

    def _add_instance(self, value: Any) -> Value:
        """Add an attribute of another type, or one that closes a cycle."""
        identity = id(value)
        if self._attributes and (detached := self._attributes.detach_activation(value)) is not None:
            return self._add_value(detached)
        if identity in self._added_fields:
            return self._add_submodule(value)
        if reference := self._added_references.get(identity, self.opaque_references.get(identity)):
            return self._append_cycle(value) if reference is _IN_PROGRESS else reference
        if self._mode == "snapshot" and not self.is_initial(value):
            if (equal := self.find_equal_function(value)) is not value:
                return self.add_reference(equal)
            if parts := self._describe_callable_or_handle(value):
                return self._append_node(parts, value)
        kind, type_name = instances.classify_value(value, self._owner_packages)
        # Stored digests count a combination of flags in an attribute as a reference.
        if issubclass(type(value), enum.Flag) and self._mode == "snapshot":
            kind = kind if self.is_initial(value) else "enum"
        if kind != "enum" and (identity in self.references or identity in self._owner_ids):
            kind = "reference"
        elif kind != "instance" and self._is_pure_data(value):
            kind = "instance"
        if kind == "reference":
            return self.add_reference(value)
        if kind == "instance":
            self.references[identity] = _IN_PROGRESS
        node = self._describe_instance(kind, type_name, value)
        if kind == "instance":
            self.references[identity] = (len(self.nodes),)
        return self._append_node(node, value)

    def _describe_callable_or_handle(self, value: Any) -> Composite | None:
        from stepmark.state.snapshot.credentials import may_hold_credential

        if type(value) is functools.partial and self._owner_ids and not vars(value):
            if may_hold_credential(self, value):
                return None
            parts = [value.func, value.args, value.keywords]
            return self._describe_container("value", (), parts, instances.PARTIAL_NAME)
        if type(value) is MethodType and id(value.__self__) in self._added_references:
            parts = [value.__func__, value.__self__]
            return self._describe_container("value", (), parts, instances.METHOD_NAME)
        if type(value) is containers.find_class("torch.utils.hooks:RemovableHandle"):
            members = (member for owner in self.owners for member in owner.members.values())
            if arguments := split_handle(value, members):
                module, *others = arguments
                reference = self._added_references.get(id(module), _IN_PROGRESS)
                reference = self.add_reference(module) if reference is _IN_PROGRESS else reference
                return Composite("hook handle", [reference, *others])
        return None

    def _add_submodule(self, module: Any) -> tuple[int]:
        fields = self.select_added_fields(self, module, self._added_fields.pop(id(module)))
        name = instances.get_class_name(type(module))
        self.classes[name] = type(module)
        self._added_references[id(module)] = _IN_PROGRESS
        node = self._describe_container("instance", fields, fields.values(), name)
        self._added_references[id(module)] = reference = self._append_node(node, module)
        return reference

    def _add_changed_children(self, owner: Owner, added: list[Any], children: Any) -> list[Value]:
        """Return the last item of the node of a module whose submodules steps have changed."""
        from stepmark.state.torch.submodules import read_fields

        fields: dict[int, Any] = {id(module): read_fields(module) for module in added}
        if None in fields.values():
            return [None]  # The restore reports the difference.
        self._added_fields |= {i: v for i, v in fields.items() if i not in self._added_references}
        outer = self._owner_ids, self._owner_packages, self.select_fields
        self.select_fields = functools.partial(self.select_added_fields, self)
        self._enter_owner(owner)
        item = self._add_value(children)
        self._owner_ids, self._owner_packages, self.select_fields = outer
        return [item]

    def _describe_instance(self, kind: str, type_name: str, value: Any) -> Composite:
        if kind in ("instance", "enum"):
            self.classes[type_name] = type(value)
        outer_ids, was_in_instance = self._owner_ids, self._is_in_instance
        self._is_in_instance = True
        # Like a module, an estimator holds compiled helpers, and a pytree static functions.
        if type_name.startswith("sklearn.") or jax_values.is_pytree_class(type(value)):
            self._owner_ids = outer_ids | {id(value)}
        if kind == "instance":
            fields = self._read_fields(value)
            node = self._describe_container(kind, fields, fields.values(), type_name)
        else:
            arguments = instances.list_arguments(kind, value, 2 if self._is_released else 4)
            node = self._describe_container(kind, (), arguments, type_name)
        self._owner_ids, self._is_in_instance = outer_ids, was_in_instance
        return node

    def _read_fields(self, instance: object) -> Fields:
        fields = instances.get_fields(instance, uses_own_methods=self._is_released)
        deleted_names = self.list_deleted_names(instance, fields)
        if self.select_fields:
            fields = self.select_fields(instance, fields)
        if isinstance(instance, deque) and self._mode == "snapshot":
            fields[instances.MAX_LENGTH_FIELD] = instance.maxlen
        if isinstance(instance, defaultdict) and self._mode == "snapshot":
            factory = containers.get_container_detail(instance)
            if factory != containers.CUSTOM_FACTORY:
                fields[instances.FACTORY_FIELD] = factory
            elif not self.is_initial(instance):
                is_known = self.is_initial(instance.default_factory)
                fields[instances.FACTORY_FIELD] = instance.default_factory if is_known else factory
        return fields | {instances.DELETED_FIELD: deleted_names} if deleted_names else fields

    def _describe_array(self, array: Any) -> Node:
        dtype = array.dtype
        may_hold_objects = dtype.kind == "O" and (self._owner_ids or self._is_reducing)
        if may_hold_objects:
            return self._describe_object(array)
        if dtype.kind == "T" and dtype == np.dtypes.StringDType():
            if (parent := self.viewed_arrays.get(id(array))) is not None:
                return self._describe_parts("string view", split_view(array, parent))
            if not self._is_reducing:
                self.string_arrays.append(array)
                if self._mode == "snapshot":
                    return self._describe_parts("strings", codecs.split_strings(array))
            return self._describe_object(array)
        if array.base is not None and (buffer := find_viewed_buffer(array)) is not None:
            self._viewed_buffer_ids.add(id(buffer))
            self._check_buffer(buffer)
        if dtype.names:
            self.row_owner_ids.add(id(_list_memory_owners(array)[-1]))
        return describe_ndarray(array, self._mode == "snapshot")

    def _check_buffer(self, value: object) -> None:
        if id(value) in self._viewed_buffer_ids and id(value) in self.references:
            raise UnsupportedValueError(
                f"the state holds both a {type(value).__name__} and an array view of it"
            )

    def _describe_object(self, value: Any) -> Node:
        value_type: Any = type(value)
        if kind := containers.CONTAINERS.get(value_type):
            keys, items, detail = containers.split_container(kind, value)
            if kind in containers.SET_KINDS and self._mode == "digest" and not self._is_released:
                items = self._sort_members(items)
            if self._is_in_object and detail == containers.CUSTOM_FACTORY:
                detail = value.default_factory
            packed = self._may_pack and packing.pack_entries(kind, keys, items, self._mode)
            if not packed:
                return self._describe_container(kind, keys, items, detail)
            data, objects = packed
            paths = self._add_values(objects, objects)
            items = self._add_values(objects.values(), map(_RelativePath, objects))
            return Composite(kind, items, paths, self._add_value(detail), self._add_value(data))
        if value_type is UnsavedValue:
            raise UnsupportedValueError(f"it is the unsaved {value._type_name} of {value._path}")
        owner_ids = self._owner_ids
        if owner_ids and (id(value) in owner_ids or instances.is_input_source(value_type)):
            raise UnsupportedValueError("it is saved elsewhere")
        if value_type in BUFFER_TYPES:
            self._check_buffer(value)
        # Digests of release 0.2.0 count it as a function.
        if containers.is_bound_method(value) and self._is_in_instance and self._mode != "digest":
            return self._describe_parts("method", [value.__self__, value.__name__])
        if self._mode == "snapshot" and value_type is np.void and self._is_row_of_state(value):
            return self._describe_parts("void", [np.asarray(value)])
        if self._mode == "snapshot" and value_type is np.record:
            row = np.asarray(value) if self._is_row_of_state(value) else np.array(value)
            return self._describe_parts("record", [row])
        if parts := codecs.split_value(value):
            return self._describe_parts(*parts)
        if scalar := encode_scalar(value, self._mode == "snapshot"):
            return scalar
        fields = () if issubclass(value_type, type) else getattr(value, "__dict__", ())
        if hasattr(value_type, "state_dict") or "state_dict" in fields:
            is_torch = self._attributes and issubclass(value_type, self._attributes.OWNER_CLASSES)
            if self._is_in_object and not (is_torch and self.is_initial(value)):
                raise UnsupportedValueError("it is saved by its fields")
            return self._describe_state_dict_object(value)
        if isinstance(value, tuple) and hasattr(value_type, "_fields"):
            self.classes[name := containers.get_namedtuple_name(value)] = value_type
            return self._describe_container("namedtuple", value_type._fields, value, name)
        kind, type_name = instances.classify_value(value, ())
        is_in_state = not self._owner_ids
        kind = "enum" if issubclass(value_type, enum.Flag) else kind
        package = instances.get_package(value_type)
        is_data = package in ("pandas", "datetime", "zoneinfo") and kind != "value"
        is_data &= is_in_state or value_type.__hash__ not in (None, object.__hash__)
        may_reduce = self._is_reducing or package == "sklearn" or is_data
        if may_reduce and (reduction := reductions.split_object(value)):
            return self._describe_reduction(value, reduction)
        if is_in_state and (kind in ("instance", "enum", "value") or self._is_pure_data(value)):
            return self._describe_instance(kind.replace("reference", "instance"), type_name, value)
        if is_in_state and jax_values.is_tree_definition_class(value_type):
            node = self._describe_instance("instance", type_name, value)
            self.function_indexes.append(len(self.nodes))  # It is immutable, and may hold code.
            return node
        raise UnsupportedValueError(
            f"type {value_type.__module__}.{value_type.__qualname__} is not supported; convert "
            "the value to a supported type, or give its class state_dict and load_state_dict"
        )

    def _sort_members(self, members: list[Any]) -> list[Any]:
        """Their order decides where a cycle closes, so it must not depend on addresses."""
        keys = [
            instances.compute_content_key(member)
            or (repr(member) if cast(Any, type(member)).__hash__ is object.__hash__ else "")
            for member in members
        ]
        if not any(keys):
            return members
        if self.omits_members:
            return []
        self.has_tied_members |= len(set(keys)) < len(keys)
        indexes = (self.member_indexes.get(id(member), ()) for member in members)
        return [members[i] for *_, i in sorted(zip(keys, indexes, itertools.count()))]

    def _is_row_of_state(self, row: Any) -> bool:
        """A row of a structured array is a view. That of any other array is saved by value."""
        owners = _list_memory_owners(row)[1:]
        if any(id(owner) in self.row_owner_ids or self.is_initial(owner) for owner in owners):
            return True
        self.copied_row_owner_ids.update(map(id, owners))
        return False

    def _describe_reduction(self, value: Any, parts: list[Any]) -> Composite:
        """The parts are temporary objects, so a target has none to refill."""
        was_reducing, self._is_reducing = self._is_reducing, True
        try:
            node = self._describe_parts("reduced", [] if self._is_target else parts)
        finally:
            self._is_reducing = was_reducing
        if self._mode == "snapshot":
            node.detail = 0
            if (shared := get_shared_references(value)) is not None:
                self.copy_on_write_groups[shared].append((node, value))
        return node

    def number_copy_on_write_groups(self, known_users: Sequence[Any] = ()) -> None:
        """Call it once the snapshot's graph is complete. A group with other users gets None."""
        for number, (shared, members) in enumerate(self.copy_on_write_groups.items(), 1):
            is_complete = not has_other_users(shared, [*known_users, *(v for _, v in members)])
            for node, _ in members:
                node.detail = number if is_complete else None

    def _describe_parts(self, kind: str, parts: list[Any]) -> Composite:
        return Composite(kind, self._add_values(parts, [None] * len(parts)))

    def _describe_container(
        self, kind: str, keys: Collection[Any], items: Collection[Any], detail: object
    ) -> Composite:
        saved_detail, saved_keys = self._add_value(detail), self._add_values(keys, keys)
        saved_items = self._add_values(items, keys or range(len(items)))
        return Composite(kind, saved_items, saved_keys, saved_detail)

    def _add_torch_owner(self, value: Any, node: Composite) -> None:
        owner = self._attributes.TorchOwner(value)
        changes = self.find_submodule_changes(value)
        self.owners.append(self._attributes.TorchOwner(value, changes.names) if changes else owner)
        if changes:
            names = changes.names.values()
            self.added_names[id(value)] = {name for name in names if name.startswith(ADDED_PREFIX)}
        if node.kind == "module" and not self._is_target:
            node.items.append(self._add_value(owner.describe_export()))
            if changes:
                omitted_ids = {i for i, n in changes.names.items() if n.startswith(ADDED_PREFIX)}
                self._attached_ids[id(value)] = omitted_ids - set(map(id, changes.added))
                node.items += self._add_changed_children(owner, changes.added, changes.children)

    def _split_object(self, value: Any) -> tuple[str, list[Any]]:
        if not self.calls_state_dict:
            return self._modules.get_object_kind(value) if self._modules else "object", []
        parts = self._modules.split_object(value) if self._modules else None
        return parts or ("object", [value.state_dict()])

    def _describe_state_dict_object(self, value: Any) -> Composite:
        class_name = type(value).__qualname__
        if not callable(value.state_dict) or not hasattr(value, "load_state_dict"):
            raise UnsupportedValueError(f"{class_name} has state_dict but no load_state_dict")
        cache = {} if self.split_objects is None else self.split_objects
        if id(value) not in cache:
            cache[id(value)] = value, self._split_object(value)
        parts, owner_count = cache[id(value)][1], len(self.owners)
        select_fields, self.select_fields = self.select_fields, None
        try:
            node = self._describe_parts(*parts)
        finally:
            self.select_fields = select_fields
        self.has_nested_owners |= any(not each.is_object for each in self.owners[owner_count:])
        node.detail = class_name
        if node.kind == "object":
            self.owners.append(Owner(value))
        elif self._mode != "digest":
            self._add_torch_owner(value, node)
        return node
