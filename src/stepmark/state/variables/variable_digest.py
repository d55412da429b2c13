"""The digest of a variable, which a read does not change, and a hidden write does."""

import contextlib
import functools
import mmap
import types
import weakref
import zipfile
from collections.abc import Callable
from typing import Any

import numpy as np
import xxhash

from stepmark.state.codec.containers import find_class
from stepmark.state.codec.instances import get_fields, get_package
from stepmark.state.codec.jax_values import is_array_class
from stepmark.state.memory.ranges import get_buffer_address
from stepmark.state.torch.callables import is_on_demand_hook
from stepmark.state.variables.digest import Digester, Parts
from stepmark.state.variables.exemptions import is_exempt_class
from stepmark.state.variables.library_values import (
    UNREADABLE,
    find_content_reader,
    find_position_reader,
    is_tokenizer_backend,
    read_tokenizer_backend,
)
from stepmark.state.variables.scipy_caches import list_scipy_cache_names, read_lazy_properties

_CACHE_NAMES = {
    "pandas": ("_cache", "_readonly"),
    "sklearn": ("_stop_words_id",),
    "torch": ("_output_capturing_hooks_installed",),  # A flag of `transformers`.
    "transformers": ("deprecation_warnings",),
}
_COMPILER_MARK = "_dynamo_static_input_type"
"""`torch.compile` adds this attribute to the parameters and buffers that it meets."""
_jax_tokens: dict[int, object] = {}
"""By id. A JAX array is immutable, and cannot be read after a step has donated it."""


class VariableDigester(Digester):
    """Batches and attributes have stored digests, so those use the base class."""

    def __init__(self, is_job_module: Callable[[str], bool]) -> None:
        super().__init__(is_job_module)
        self.mapped_addresses: list[int] = []
        """Those of the arrays in mapped files, which a digest does not cover."""
        self.reads_positions = True
        """False for a job that began before rules version 5."""
        self.has_scipy_cache = False
        """Whether a digest has omitted the caches of a SciPy object."""
        self.includes_scipy_caches = False
        self.has_other_stored_digest = False
        """Whether a value reaches an object that stored digests read in another way."""
        self.computes_stored_digest = False
        self._library_cell_ids: set[int] = set()

    def split_code(self, value: Any) -> Parts:
        parts = super().split_code(value)
        if type(value) is types.FunctionType and id(value) not in self.job_code:
            self._library_cell_ids.update(map(id, value.__closure__ or ()))
        return parts

    def _choose_splitter(self, cls: type) -> Callable[[Any], Parts]:
        split = super()._choose_splitter(cls)
        if cls is types.CellType:
            return self._split_cell
        if is_array_class(cls) and get_package(cls) == "jaxlib":
            return _split_jax_array
        if cls in (zipfile.ZipFile, np.lib.npyio.NpzFile):
            return functools.partial(self._split_zip_file, split)
        if read_contents := find_content_reader(cls, self._is_job_module):
            return functools.partial(self._split_contents, read_contents)
        if find_class("torch._dynamo.eval_frame:OptimizedModule") in cls.__mro__:
            # Its other fields describe the compilations of this process.
            return functools.partial(self._split_unstored, split, lambda module: module._orig_mod)
        if cls is mmap.mmap:
            return functools.partial(self._split_mapping, split)
        if self.reads_positions and (read_position := find_position_reader(cls)):
            return functools.partial(self._split_unstored, split, read_position)
        library_bases = tuple(b for b in cls.__mro__ if not self._is_job_module(str(b.__module__)))
        if is_exempt_class(cls) and cls not in library_bases:
            return lambda value: (None, [get_fields(value)])
        if find_class("accelerate:Accelerator") in library_bases:  # A singleton has its settings.
            return lambda value: (None, [get_fields(value), get_fields(value.gradient_state)])
        cache_names = _list_cache_names(library_bases)
        if not self.includes_scipy_caches and (names := list_scipy_cache_names(library_bases)):
            self.has_scipy_cache = True
            split = functools.partial(_split_without_caches, split, cache_names | names)
            return functools.partial(_split_with_lazy_properties, split)
        if cache_names:
            return functools.partial(_split_without_caches, split, cache_names)
        return split

    def _hash_memory(self, address: int, size: int, is_allocated: bool) -> int | None:
        if (digest := super()._hash_memory(address, size, is_allocated)) is None:
            self.mapped_addresses.append(address)
        return digest

    def _split_tensor(self, tensor: Any) -> Parts:
        token, parts = super()._split_tensor(tensor)
        if _COMPILER_MARK not in (fields := vars(tensor)) or self.computes_stored_digest:
            return token, parts
        self.has_other_stored_digest = True
        kept_fields = {name: value for name, value in fields.items() if name != _COMPILER_MARK}
        return token, [kept_fields if part is fields else part for part in parts]

    def _split_contents(self, read_contents: Callable[[Any], object], value: Any) -> Parts:
        with contextlib.suppress(Exception):
            self.has_unreadable_iterator |= (contents := read_contents(value)) is UNREADABLE
            return None, [contents]
        return "closed", ()

    def _split_mapping(self, split: Callable[[Any], Parts], mapping: Any) -> Parts:
        """Its position is not read, because most jobs seek before each `readline`."""
        if not mapping.closed:
            self.mapped_addresses.append(get_buffer_address(memoryview(mapping)))
        return split(mapping)

    def _split_unstored(
        self, split: Callable[[Any], Parts], read_part: Callable[[Any], object], value: Any
    ) -> Parts:
        """Read `value` in another way than stored digests do."""
        if self.computes_stored_digest:
            return split(value)
        self.has_other_stored_digest = True
        with contextlib.suppress(Exception):  # It is closed.
            if (part := read_part(value)) is UNREADABLE:
                self.opaque_classes.add(type(value))
            return None, [part]
        return "closed", ()

    def _split_zip_file(self, split: Callable[[Any], Parts], value: Any) -> Parts:
        """Each read of a member seeks first, so the offset of the archive's file is no progress."""
        archive: Any = getattr(value, "zip", value)
        if (
            self.computes_stored_digest
            or getattr(archive, "fp", None) is None
            or archive.mode != "r"
        ):
            return split(value)
        self.has_other_stored_digest = True
        members = [(member.filename, member.CRC) for member in archive.infolist()]
        return members, [archive.pwd, getattr(value, "files", None)]

    def _split_cell(self, cell: Any) -> Parts:
        """A library's function may convert its parameter at its first call, as from 30 to 30.0."""
        token, contents = self._split_object(cell)
        if id(cell) in self._library_cell_ids:
            contents = [int(c) if type(c) is float and c.is_integer() else c for c in contents]
        return token, contents


def _split_jax_array(array: Any) -> Parts:
    if id(array) not in _jax_tokens and not array.is_deleted():
        checksum = xxhash.xxh3_64_intdigest(np.asarray(array).ravel().view(np.uint8).data)
        _jax_tokens[id(array)] = str(array.dtype), array.shape, array.weak_type, checksum
        weakref.finalize(array, _jax_tokens.pop, id(array))
    return _jax_tokens.get(id(array)), ()


def _split_with_lazy_properties(split: Callable[[Any], Parts], value: Any) -> Parts:
    token, parts = split(value)
    return token, [*parts, *read_lazy_properties(value)]


def _split_without_caches(
    split: Callable[[Any], Parts], names: frozenset[str], value: Any
) -> Parts:
    """The attributes are one of the parts, or an item of the tuple that is the pickled state."""

    def omit_caches(part: Any) -> Any:
        if type(part) is not dict:
            return part
        fields = {name: item for name, item in part.items() if name not in names}
        if hooks := fields.get("_forward_hooks"):
            hooks = {key: hook for key, hook in hooks.items() if not is_on_demand_hook(hook)}
            fields["_forward_hooks"] = type(part["_forward_hooks"])(hooks)
        if is_tokenizer_backend(fields.get("_tokenizer")):
            fields["_tokenizer"] = read_tokenizer_backend(part["_tokenizer"])
        return fields or None

    token, parts = split(value)
    return token, [
        [item for item in map(omit_caches, part) if item is not None]
        if type(part) is tuple and index > 1
        else omit_caches(part)
        for index, part in enumerate(parts)
    ]


@functools.lru_cache(maxsize=4096)
def _list_cache_names(library_bases: tuple[type, ...]) -> frozenset[str]:
    """A `cached_property` of the job's own class may hold progress, such as a generator."""
    names = {name for base in library_bases for name in _CACHE_NAMES.get(get_package(base), ())}
    return frozenset(names).union(
        name
        for base in library_bases
        for name, member in vars(base).items()
        if type(member).__name__.strip("_") == "cached_property"
    )
