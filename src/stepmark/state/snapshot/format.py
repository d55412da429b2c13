"""The snapshot format: a header, memory regions, then the structure section.

The structure is a table of nodes in post-order. A node refers only to earlier nodes, except that
the `detail` of a "cycle" node is the index of an ancestor. A shared object is one node.
"""

import struct
from collections.abc import Callable, Iterable
from typing import Annotated

import msgspec
import xxhash

from stepmark.errors import CorruptionError

MAGIC = b"STEPMARK"
VERSION = 4
# Magic, version, structure offset, structure size, checksum of the structure.
HEADER = struct.Struct("<8sQQQQ")
STATE_DICT_KINDS = ("object", "module", "optimizer")

Index = Annotated[int, msgspec.Meta(ge=0)]
# An inline scalar, or a 1-tuple that holds the index of a node.
Value = None | bool | int | float | str | tuple[Index]


class Scalar(msgspec.Struct, array_like=True, tag=0, gc=False):
    """An immutable value that MessagePack cannot hold inline."""

    kind: str
    data: bytes
    dtype: str = ""


class Composite(msgspec.Struct, array_like=True, tag=1, gc=False, omit_defaults=True):
    """A container, generator or state_dict object. Only mappings have `keys`."""

    kind: str
    items: list[Value]
    keys: list[Value] = []
    detail: Value = None
    # The bytes of a large container's contents. `items` are then the objects that those omit, and
    # `keys` their relative key paths.
    packed: Value = None


class Array(msgspec.Struct, array_like=True, tag=2, gc=False):
    """An ndarray, tensor or parameter: a strided view of a region. All units are bytes."""

    kind: str
    dtype: str
    itemsize: Index
    shape: tuple[Index, ...]
    strides: tuple[int, ...]
    writeable: bool = True
    requires_grad: bool = False
    grad: Value = None
    region: Index = 0
    offset: Index = 0
    # Whether an initial object has left its initial memory, as after `parameter.data = tensor`.
    has_new_memory: bool = False
    # The first element's distance from the preceding aligned address. None before version 4.
    misalignment: Index | None = None


Node = Scalar | Composite | Array
Number = None | bool | float | Scalar
Link = tuple[str, list[Index]]
"""The name of a variable, and at each level below it, the position of an item or a field."""


class AttributeTable(msgspec.Struct, array_like=True, gc=False):
    """The attributes that steps have changed, of the state_dict object at node `owner`."""

    owner: Index
    # A dict by name.
    values: tuple[Index]
    deleted_names: list[str] = []
    # By name, in place of the values, if only `load_state_dict` may change the object.
    digests: dict[str, int | None] | None = None


class OptimizerContainer(msgspec.Struct, array_like=True, gc=False):
    """The identity of an optimizer's `state`, its `param_groups` or one group."""

    # Optimizers that share the container have the same one.
    name: str
    kind: str
    # Only a container with an alias in the state has one.
    node: Index | None
    # In a group, the index of the key "params".
    params_index: Index | None


class HookEntry(msgspec.Struct, array_like=True, gc=False):
    """A hook of a module."""

    # In its initial table, that of the hook which it is or equals.
    index: Index | None
    # None for the initial hook itself.
    hook_id: Index | None
    # Without an index: the origin of its function, or that of an object and the name of a method.
    source: list[str] = []
    options: list[bool] = []


class Change(msgspec.Struct, array_like=True, gc=False):
    """In version 2, what the loop did to the frame or object at `path`, outside the state.

    assign    It assigned `value` to the variable, attribute or item `key`.
    follow    `key` still refers to `value`, which a restore may have to replace by a new object.
    delete    It deleted the attribute `key`.
    import    It imported the module named `path`, whose global `key` is now `value`. Without a
              `key`, `value` identifies the job's arguments and the module's code.
    define    The global `key` of that module has been `value` since the import.
    advance   The iterator, which `key` describes, is at position `value`.
    refuse    It changed the object, of the type named `value`, in a way that cannot be repeated.
    """

    action: str
    path: str
    key: Value
    value: Value


class _CommonFields(msgspec.Struct, array_like=True):
    nodes: list[Node]
    # Offset in the snapshot and size of each region.
    regions: list[tuple[Index, Index]]
    state: Value
    cursor: Value
    global_generators: Value
    # For each node whose object existed before the first step, its key path at that time.
    origins: dict[Index, str]


class Structure(_CommonFields):
    """Everything in a snapshot except array data."""

    # Identifies the job's arguments and code.
    program: str
    # In version 2, digests of the initial state's scalars.
    settings: bytes
    changes: list[Change] = []
    # By key path, the classes, hooks and functions that differ from the initial ones.
    callables: dict[str, str] = {}
    # The undeclared variables that the loop has changed. Their values are not stored.
    changed_names: list[str] = []
    # Digests of the variables that were bound between Worker.steps and the first batch.
    derived_digests: dict[str, int | None] | None = None
    # Their nodes follow those of the global generators. Modules and optimizers precede objects.
    attributes: list[AttributeTable] = []
    # By key path, the outlines of the initial state and of the initial values of `attributes`.
    outlines: dict[str, bytes] = {}
    # The portable path of each origin that is none, as zlib of MessagePack.
    portable_paths: bytes = b""
    # For each name of a function that the state refers to, two digests of each function with it.
    function_digests: dict[str, list[tuple[int, int]]] = {}
    # The paths of the declared data loaders that have begun a pass.
    started_loaders: list[str] = []
    # By the function and name of a step's local, the nodes of the pandas blocks that it shares.
    block_users: dict[str, list[Index]] = {}
    # By the name of a variable, the origin of its initial object, if that has a number in it.
    variable_origins: dict[str, str] = {}
    # The libraries' global settings that the loop has changed.
    library_settings: dict[str, bool | int | str] = {}
    # For each mapped file that the loop has written, the offset and initial digest of one block.
    mapped_writes: dict[str, tuple[Index, int]] = {}
    # The nodes of the initial tensors that required a gradient before the first step.
    trainable_nodes: list[Index] | None = None
    # By the node of an initial optimizer, the nodes in each of its groups at that time.
    parameter_groups: dict[Index, list[list[Index]]] = {}
    # By the node of an optimizer, its containers by slot: "state", "param_groups" or a group's
    # index. An optimizer is omitted if it has its initial ones, and none of them is a node.
    optimizer_layouts: dict[Index, dict[str, OptimizerContainer]] = {}
    # What this or an earlier snapshot had that only a restore can test, such as a changed hook.
    omitted_names: list[str] = []
    # By variable, the length and a digest of the order of each list of names. See name_orders.py.
    name_orders: dict[str, tuple[int, int]] = {}
    # By origin, the unqualified names of the initial attributes of an object and its submodules.
    attribute_names: dict[str, list[str]] = {}
    # By the origin of a scheduler, a digest of its functions if they can be compared.
    schedule_digests: dict[str, int | None] = {}
    # By the function and name of a step's local that a later step may read, its number.
    step_numbers: dict[str, Number] = {}
    # By node, where a variable in `process_local` has had the same object since the loop began.
    constant_links: dict[Index, Link] = {}
    # The function and number of the `for` statement that was asking for a batch.
    loop_location: str = ""
    # By the origin of a tensor whose gradient a resize has dropped, its key path in `reshard`.
    missing_gradients: dict[str, str] = {}
    # By key path and table, the hooks of each module whose steps have added or removed some.
    hook_layouts: dict[str, dict[str, list[HookEntry]]] = {}
    # Like `step_numbers`, for small containers and arrays, encoded as for a broadcast.
    step_values: dict[str, bytes] = {}


class StructureV1(_CommonFields):
    constant_paths: list[str] = []
    program: str = ""
    changed_fields: dict[Index, list[Value]] = {}


_STRUCTURE_TYPES: dict[int, type[Structure | StructureV1]] = {
    1: StructureV1,
    2: Structure,
    3: Structure,
    VERSION: Structure,
}


def encode_header(
    structure_offset: int, encoded_structure: bytes, version: int | None = None
) -> bytes:
    checksum = xxhash.xxh3_64_intdigest(encoded_structure)
    return HEADER.pack(
        MAGIC, version or VERSION, structure_offset, len(encoded_structure), checksum
    )


def get_version(buffer: memoryview) -> int:
    """Return 0 if `buffer` has no header. `decode_structure` reports that."""
    return int(HEADER.unpack_from(buffer)[1]) if len(buffer) >= HEADER.size else 0


def decode_structure(buffer: memoryview) -> Structure | StructureV1:
    """Verify the header and parse the structure. `buffer` may be longer than the snapshot."""
    _, offset, size = locate_structure(buffer, len(buffer))
    return parse_structure(buffer, buffer[offset : offset + size])


def locate_structure(header: memoryview, snapshot_size: int) -> tuple[int, int, int]:
    """Verify the header. Return the version, and the offset and size of the structure."""
    if snapshot_size < HEADER.size:
        raise CorruptionError(f"snapshot of {snapshot_size} bytes is shorter than its header")
    magic, version, offset, size, _ = HEADER.unpack_from(header)
    if magic != MAGIC:
        raise CorruptionError(f"snapshot starts with {magic!r}, expected {MAGIC!r}")
    if version not in _STRUCTURE_TYPES:
        raise CorruptionError(f"snapshot has format version {version}, expected {VERSION}")
    if offset + size > snapshot_size:
        raise CorruptionError(f"snapshot has {snapshot_size} bytes, expected {offset + size}")
    return version, offset, size


def parse_structure(header: memoryview, section: memoryview) -> Structure | StructureV1:
    """`section` has the bytes that `locate_structure` has found for `header`."""
    _, version, offset, _, checksum = HEADER.unpack_from(header)
    encoded = bytes(section)
    if xxhash.xxh3_64_intdigest(encoded) != checksum:
        raise CorruptionError("snapshot structure does not match its checksum")
    try:
        structure = msgspec.msgpack.decode(encoded, type=_STRUCTURE_TYPES[version])
    except (ValueError, RecursionError) as error:
        raise CorruptionError(f"snapshot structure is malformed: {error}") from None
    _check_regions(structure.regions, offset)
    _check_references([structure.state, structure.cursor], len(structure.nodes))
    for table in structure.attributes if isinstance(structure, Structure) else ():
        _check_references([(table.owner,), table.values], len(structure.nodes))
    for index, node in enumerate(structure.nodes):
        if isinstance(node, Composite):
            _check_references([*node.items, *node.keys, node.detail, node.packed], index)
        elif isinstance(node, Array):
            if node.grad is not None:
                _check_references([node.grad], index)
            _check_bounds(node, structure.regions)
    return structure


def get_node_index(value: Value) -> int:
    """Return -1 for an inline scalar."""
    return value[0] if type(value) is tuple else -1


def list_child_indexes(node: Node) -> list[int]:
    if isinstance(node, Composite):
        values = [*node.keys, *node.items, node.detail]
    else:
        values = [node.grad] if isinstance(node, Array) else []
    return [value[0] for value in values if type(value) is tuple]


def list_reachable(
    nodes: list[Node],
    roots: Iterable[tuple[int]],
    is_followed: Callable[[int], bool] = lambda _: True,
    tables: Iterable[AttributeTable] = (),
) -> set[int]:
    """Return the indexes of `roots` and their descendants, also through the given `tables`."""
    reached: set[int] = set()
    pending = [index for (index,) in roots]
    for index in pending:
        if index not in reached and is_followed(index):
            reached.add(index)
            pending += list_child_indexes(nodes[index])
            if nodes[index].kind in STATE_DICT_KINDS:
                pending += [table.values[0] for table in tables if table.owner == index]
    return reached


def compute_bounds(
    shape: tuple[int, ...], strides: tuple[int, ...], itemsize: int
) -> tuple[int, int]:
    """Return the byte range that a strided view touches, relative to its first element."""
    low, high = 0, itemsize
    for length, stride in zip(shape, strides, strict=True):
        if length == 0:
            return 0, 0
        if stride < 0:
            low += (length - 1) * stride
        else:
            high += (length - 1) * stride
    return low, high


def _check_regions(regions: list[tuple[int, int]], limit: int) -> None:
    """Disjoint regions bound the memory that a restore allocates by the snapshot's size."""
    end = HEADER.size
    for offset, size in sorted(regions):
        if offset < end or offset + size > limit:
            raise CorruptionError(f"snapshot has an invalid region of {size} bytes at {offset}")
        end = offset + size


def _check_references(values: list[Value], limit: int) -> None:
    for value in values:
        if isinstance(value, tuple) and value[0] >= limit:
            raise CorruptionError(f"snapshot refers to node {value[0]}, expected less than {limit}")


def _check_bounds(node: Array, regions: list[tuple[int, int]]) -> None:
    if len(node.shape) == len(node.strides) and node.region < len(regions):
        low, high = compute_bounds(node.shape, node.strides, node.itemsize)
        if node.offset + low >= 0 and node.offset + high <= regions[node.region][1]:
            return
    raise CorruptionError(f"snapshot array of shape {node.shape} exceeds region {node.region}")
