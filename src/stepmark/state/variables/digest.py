"""One digest for any value, of any size and depth. Nothing that it reads is stored."""

import bisect
import functools
import gc
import marshal
import operator
import pickle
import random
import re
import sys
import types
from collections import deque
from collections.abc import Callable, Iterator, Sequence, Set
from itertools import chain, compress
from pathlib import Path
from typing import Any

import numpy as np
import xxhash

from stepmark.state.digests import hash_block
from stepmark.state.garbage_collection import suspend_garbage_collection
from stepmark.state.memory.ranges import find_viewed_buffer, get_buffer_address
from stepmark.state.variables.exemptions import is_exempt_class, is_output_file

Parts = tuple[object, Sequence[Any]]
"""What `marshal` can encode of an object, and the objects that make up the rest of it."""
Identify = Callable[[Any], object]
_CONTAINER_TYPES = frozenset({dict, list, tuple, set, frozenset})
SCALAR_TYPES = frozenset({type(None), bool, int, float, complex, str, bytes})
_FILE_MAPPING = re.compile(rb"^(\w+)-(\w+) (?:r-..|...s) [^/\n]*/(?!dev/|memfd:)", re.MULTILINE)


def group_by_class(values: list[Any]) -> tuple[list[int], dict[type, list[Any]]]:
    """Also return the index of each value's group, if there are several."""
    classes = list(map(type, values))
    codes = {cls: index for index, cls in enumerate(dict.fromkeys(classes))}
    if len(codes) == 1:
        return [], {classes[0]: values}
    groups: dict[type, list[Any]] = {cls: [] for cls in codes}
    deque(map(list.append, map(groups.__getitem__, classes), values), maxlen=0)
    return list(map(codes.__getitem__, classes)), groups


class Digester:
    """Equal values have equal digests, also in two processes.

    It reads the process's file mappings once, so create a new one for each pass over the values.

    Args:
        is_job_module: Whether the module of that name is the job's code, and not a library.
            It is called for each class and function, so the caller caches it.

    Attributes:
        job_code: By id, the job's classes and functions that the values reach. A digest covers
            neither the attributes of a class nor the globals of a function.
        has_unreadable_iterator: Whether a value reaches an iterator that cannot be pickled, so
            that its digest may miss a change.
        opaque_classes: Those of the reached objects that expose no data at all.
    """

    def __init__(self, is_job_module: Callable[[str], bool]) -> None:
        self.job_code: dict[int, Any] = {}
        self.has_unreadable_iterator = False
        self.opaque_classes: set[type] = set()
        self._is_job_module = is_job_module

    @suspend_garbage_collection()
    def compute_digest(
        self,
        root: object,
        identify_object: Identify | None = None,
        known_ids: Set[int] | None = None,
    ) -> int:
        """Traverse breadth first. The objects of one level and class are read without a loop.

        Args:
            identify_object: May return scalars that replace an object and all that it refers to.
            known_ids: If given, the only containers and plain instances that it knows.
        """
        hasher, level = xxhash.xxh3_64(), [root]
        indexes: dict[int, int] = {}
        visited: list[Any] = []  # Keeps temporary objects alive, so that their ids stay unique.
        while level:
            codes, groups = group_by_class(level)
            tokens: list[Any] = [codes]
            level = []
            for cls, values in groups.items():
                if cls in SCALAR_TYPES:
                    tokens.append(values)
                    continue
                new_indexes = range(len(visited), len(visited) + len(values))
                first_indexes = list(map(indexes.setdefault, map(id, values), new_indexes))
                visited += values
                values = list(compress(values, map(operator.eq, first_indexes, new_indexes)))
                token, children = self._split_values(cls, values, identify_object, known_ids)
                tokens.append((first_indexes, token))
                level += children
            # From version 3 on, the encoding depends on reference counts and on interning.
            hasher.update(marshal.dumps(tokens, 2))
        return hasher.intdigest()

    def _split_values(
        self,
        cls: type,
        values: list[Any],
        identify_object: Identify | None,
        known_ids: Set[int] | None,
    ) -> Parts:
        """Containers are read in one call, during which no other thread can change them."""
        is_plain = cls in _CONTAINER_TYPES or self._is_plain_class(cls)
        identified: dict[int, object] = {}
        is_unknown = is_plain and known_ids is not None and known_ids.isdisjoint(map(id, values))
        if identify_object and not is_unknown:
            identified = {i: t for i, t in enumerate(map(identify_object, values)) if t is not None}
            values = [value for index, value in enumerate(values) if index not in identified]
        token: object = cls.__name__
        if not values:
            return identified, ()
        if not is_plain:
            token, values = map(list, zip(*map(self._choose_splitter(cls), values), strict=True))
        elif cls not in _CONTAINER_TYPES:
            return (identified, self.split_code(cls)), list(map(object.__getstate__, values))
        children = list(chain.from_iterable(values))
        if cls is dict:
            children += chain.from_iterable(map(dict.values, values))
        return (identified, token, list(map(len, values))), children

    def _is_plain_class(self, cls: type) -> bool:
        return all(self._is_job_module(str(base.__module__)) for base in cls.__mro__[:-1])

    def _choose_splitter(self, cls: type) -> Callable[[Any], Parts]:
        name, torch = cls.__name__, sys.modules.get("torch")
        is_job_class = self._is_job_module(str(cls.__module__))
        if is_exempt_class(cls) or cls is types.FrameType:
            return lambda _: ("exempt", ())
        if issubclass(cls, types.ModuleType):
            return lambda module: (name, [object.__getattribute__(module, "__name__")])
        if issubclass(cls, type | types.FunctionType):
            return self.split_code
        if cls is types.CodeType:
            return lambda code: ((code.co_code, code.co_names), code.co_consts)
        if cls is types.MethodType:
            return lambda method: (name, [method.__func__, method.__self__])
        if issubclass(cls, np.ndarray):
            return self._split_array
        if cls in (pickle.PickleBuffer, memoryview):
            return self._split_buffer
        if torch and cls is torch.UntypedStorage:
            return self._split_storage
        if torch and cls is torch.TypedStorage:
            return lambda storage: (str(storage.dtype), [storage._untyped_storage])
        if torch and issubclass(cls, torch.Tensor):
            return self._split_tensor
        has_job_attributes = is_job_class or cls is random.Random
        return self._split_job_object if has_job_attributes else self._split_object

    def _split_object(self, value: Any) -> Parts:
        """Use the pickle protocol, which leaves out caches, or else the object's references."""
        cls: Any = type(value)
        try:
            if is_output_file(value):
                return "exempt", ()
            if cls.__module__ == "itertools":  # Python 3.14 has removed their pickle support.
                raise TypeError
            parts = cls.__reduce_ex__(value, 5)
            if type(parts) is not str:
                return None, [*parts[:3], *(list(items or ()) for items in parts[3:5])]
            if not self._is_job_module(str(getattr(value, "__module__", ""))):
                return parts, ()
        except Exception:
            is_finished = cls is types.GeneratorType and value.gi_frame is None
            self.has_unreadable_iterator |= issubclass(cls, Iterator) and not is_finished
        if cls.__dictoffset__:  # Creating this dict changes the references.
            object.__getattribute__(value, "__dict__")
        referents = gc.get_referents(value)
        if all(referent is cls for referent in referents):
            self.opaque_classes.add(cls)
        return cls.__name__, referents

    def _split_job_object(self, value: Any) -> Parts:
        """Its own `__getstate__` may omit what the loop changes."""
        return None, [object.__getstate__(value), *self._split_object(value)[1]]

    def split_code(self, value: Any) -> Parts:
        """A wrapper has the `__module__` of the function that it wraps, but its own globals."""
        is_function = type(value) is types.FunctionType
        module_name = str(value.__globals__.get("__name__") if is_function else value.__module__)
        if is_job_code := self._is_job_module(module_name):
            self.job_code[id(value)] = value
        token = module_name, value.__qualname__
        if not is_function:
            return token, ()
        if is_job_code:
            defaults = value.__defaults__, value.__kwdefaults__
            return token, [value.__code__, vars(value), *defaults, *(value.__closure__ or ())]
        wrapped = vars(value).get("__wrapped__")
        return token, (value.__closure__ or ()) if wrapped is None else [wrapped]

    def _split_array(self, value: Any) -> Parts:
        array, attributes = np.asarray(value), getattr(value, "__dict__", None)
        layout = array.dtype.str, array.shape, array.strides
        if array.dtype.hasobject:
            return layout, [attributes, *array.ravel().tolist()]
        start, end = np.lib.array_utils.byte_bounds(array)
        if start < end and (buffer := find_viewed_buffer(array)):  # It may be in the state.
            return (layout, start - get_buffer_address(buffer)), [attributes, buffer]
        while isinstance(array.base, np.ndarray):
            array = array.base
        return (layout, self._hash_memory(start, end - start, array.base is None)), [attributes]

    def _split_buffer(self, buffer: Any) -> Parts:
        try:
            return self._split_array(np.asarray(memoryview(buffer)))
        except ValueError:  # It is released, or NumPy lacks its format.
            return self._split_object(buffer)

    def _split_tensor(self, tensor: Any) -> Parts:
        hooks = tensor._backward_hooks, tensor._post_accumulate_grad_hooks
        fields = [tensor.grad if tensor.is_leaf else None, tensor.requires_grad, vars(tensor)]
        return None, [*fields, *hooks, *self._split_object(tensor.data)[1]]

    def _split_storage(self, storage: Any) -> Parts:
        """The storage of a parameter that FSDP has freed has size 0."""
        size = storage.nbytes() if storage.device.type == "cpu" else 0
        return size and self._hash_memory(storage.data_ptr(), size, storage.resizable()), ()

    def _hash_memory(self, address: int, size: int, is_allocated: bool) -> int | None:
        """A mapped file is not read, like any other file."""
        if not is_allocated and bisect.bisect_right(self._file_bounds, address) % 2:
            return None
        return hash_block((address, size))

    @functools.cached_property
    def _file_bounds(self) -> list[int]:
        """The start and the end of each read-only or shared mapping of a file, ascending."""
        mappings = _FILE_MAPPING.findall(Path("/proc/self/maps").read_bytes())
        return [int(bound, 16) for bounds in mappings for bound in bounds]
