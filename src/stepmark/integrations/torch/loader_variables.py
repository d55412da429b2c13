"""Names the variables that a loader can reach. The generic digest reads their values.

Equal batches do not prove that a seek was complete: a generator or counter that `state_dict` omits
may first matter in the next shard or epoch. So a resume must also reproduce each variable that has
changed since the job began. An object that is not split into variables is digested as a whole.
"""

import functools
import gc
import io
import itertools
import os
import time
from collections import deque
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from multiprocessing.heap import BufferWrapper
from types import CodeType, FunctionType, GeneratorType, MethodType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.utils.data import Dataset, Sampler

from stepmark.data.rules import get_rules_version
from stepmark.data.source import FindOrigin
from stepmark.state.codec.containers import find_class
from stepmark.state.codec.generators import list_global_generators
from stepmark.state.codec.instances import get_package
from stepmark.state.variables.clock_readings import is_clock_reading
from stepmark.state.variables.digest import Digester
from stepmark.state.variables.exemptions import is_exempt_class, is_handle_class
from stepmark.state.variables.library_values import is_tokenizer_backend
from stepmark.state.variables.scopes import (
    read_class_attributes,
    read_instance_attributes,
    read_locals,
)
from stepmark.worker.user_code import SCRIPT_MODULE_NAME, is_job_module

Digests = dict[str, int]
"""By the name of a variable, such as `dataset.offsets` or `iterator.buffer`."""
ITERATOR_NAME = "iterator"
SHARED_VALUE_SUFFIX = ".<shared value>"
"""Names a second digest, without the descriptor and offset of a `multiprocessing.Value`."""
SEEK_VARIABLES: dict[str, set[str]] = {
    "torchdata": set(),
    "pandas": {"_engine"},
    "datasets": {
        *("_state_dict", "_starting_state_dict", "starting_state_dict", "previous_states"),
        *("shard_idx_start", "shard_example_idx_start", "ex_iterable_idx_start", "offset"),
        *("num_chunks_since_checkpoint", "num_chunks_since_previous_state"),
        *("key", "keys", "new_key", "keys_buffer", "key_example", "key_examples_list"),
        "_IterableDataset__hffs_cache",
    },
}
"""Packages whose seek positions their C iterators, with the variables that it leaves different.

These hold the start of the pass or the internal keys of records. A missing name costs only time.
"""

_MODEL_CONFIG_NAME = "<model config>"
_PICKLE_METHODS = ("__reduce_ex__", "__reduce__", "__getstate__")
_COMPONENT_METHODS = ("__call__", "__iter__", "__next__", "__getitem__")
_CONTAINER_TYPES = frozenset({dict, list, tuple})
_SEQUENCES: list[Any] = [[], (), range(0), np.empty(0)]
_SEQUENCE_ITERATOR_TYPES = frozenset(type(iter(sequence)) for sequence in _SEQUENCES)
_process_ids = {os.getpid()}
"""Of this process and of those from which it was forked."""
os.register_at_fork(after_in_child=lambda: _process_ids.add(os.getpid()))


def is_declared(name: str, process_local: Iterable[str]) -> bool:
    """Whether `process_local` has the variable, or an object that contains it."""
    return any(f"{name}.".startswith((f"{other}.", f"{other}[")) for other in process_local)


class _Variable(NamedTuple):
    name: str
    value: Any
    is_seekable: bool
    """It belongs to a generator of a package in SEEK_VARIABLES."""


class LoaderVariableReader:
    """One pass over a loader's variables.

    Args:
        excluded: Objects that are not traversed.
        find_origin: Recognizes the objects of the state, which then count by identity.

    Attributes:
        digests: The variables that have been read.
        values: Their values, and the objects that have been split into them.
        objects: The mutable objects that they refer to.
        state_objects: The objects of the state that they reach, by name.
        digest_seconds: The CPU time of each digest.
        uncompared_names: The variables that the loop changes without an effect on the input: a
            tokenizer's backend, which each call configures, and the caches of pandas.
    """

    def __init__(
        self,
        process_local: Collection[str],
        excluded: Iterable[object] = (),
        find_origin: FindOrigin | None = None,
    ) -> None:
        self.digests: Digests = {}
        self.values: dict[str, Any] = {}
        self.objects: list[object] = []
        self.state_objects: dict[str, object] = {}
        self.digest_seconds: dict[str, float] = {}
        self.uncompared_names: set[str] = set()
        self._find_origin = find_origin
        self.process_local = process_local
        self._is_job_module = functools.cache(is_job_module)
        self._get_reader: Callable[[Any, bool], Any] = functools.cache(self._choose_reader)
        self._digester = Digester(self._is_job_module)
        self._names = {id(value): "" for value in (*excluded, *list_global_generators())}
        self._global_names: set[str] = set()
        self._used_names: set[str] = set()
        self._scopes: deque[_Variable] = deque()
        self._leaves: deque[_Variable] = deque()
        self._prefix = ""
        self._current = _Variable("", None, False)
        self._item_indexes = itertools.count()
        self._shared_names: set[str] = set()

    def read_iterator(self, iterator: object, seek_index: int) -> None:
        """Call after read_variables. The names of the new variables begin with ITERATOR_NAME."""
        self._prefix = f"{ITERATOR_NAME}."
        self.read_variables({ITERATOR_NAME: iterator}, seek_index)

    def read_variables(self, roots: dict[str, Any], seek_step: int) -> None:
        """An iterator that hides its position is equal only if `seek_step` is equal too."""
        self._current = _Variable("", None, False)
        for name, value in roots.items():
            self._add_variable(name, value)
        while self._scopes or self._leaves:
            if self._scopes:  # Name each object before a leaf that contains it is traversed.
                self._current = name, value, _ = self._scopes.popleft()
                self.values[name] = value
                read_fields = self._get_reader(type(value), True)
                for field, child in sorted(read_fields(value).items(), key=lambda i: str(i[0])):
                    self._add_variable(f"{name}.{field}", child)
                continue
            self._current = name, value, is_seekable = self._leaves.popleft()
            self.values[name] = value
            self._item_indexes, self._digester.has_unreadable_iterator = itertools.count(), False
            self._digester.opaque_classes.clear()
            value = "process-local" if _describes_process(name, value) else value
            start_time = time.thread_time()
            digest = self._digester.compute_digest(value, self._identify_object)
            self.digest_seconds[name] = time.thread_time() - start_time
            is_hidden = self._digester.has_unreadable_iterator and not is_seekable
            if not all(map(is_handle_class, self._digester.opaque_classes)):
                is_hidden |= get_rules_version() >= 5
            self.digests[name] = digest ^ seek_step if is_hidden else digest
            if name in self._shared_names and not is_hidden:
                self.digests[name + SHARED_VALUE_SUFFIX] = self._digester.compute_digest(
                    value, lambda item: type(item) is BufferWrapper or self._identify_object(item)
                )

    def _add_variable(self, name: str, value: Any) -> str:
        """Return its unique name."""
        while name in self._used_names:
            name += "'"
        self._used_names.add(name)
        is_new = self._find_name(value) is None
        is_scope = is_new and self._is_scope(value, name.count(".") < 2)
        if is_scope or (is_new and _is_mutable(value)):
            self._names[id(value)] = name
            self.objects.append(value)
        elif type(value) is tuple:  # Such as the tensors of a TensorDataset.
            self.objects += filter(_is_mutable, value)
        if not is_declared(name, self.process_local):
            queue = self._scopes if is_scope else self._leaves
            queue.append(_Variable(name, value, self._current.is_seekable))
            if name.endswith("._tokenizer") and is_tokenizer_backend(value):
                self.uncompared_names.add(name)
                self.digests[f"{name}<size>"] = value.get_vocab_size()
            if is_scope and get_package(type(value)) == "pandas":
                self.uncompared_names.add(f"{name}._cache")
            if name.endswith(f".{_MODEL_CONFIG_NAME}"):  # Earlier releases digested the model.
                self.uncompared_names.add(f"{name.removesuffix(_MODEL_CONFIG_NAME)}model")
        return name

    def _find_name(self, value: Any) -> str | None:
        name = self._names.get(id(value))
        if name is None and self._find_origin and (origin := self._find_origin(value)) is not None:
            name = self._names[id(value)] = f"state/{origin}".removesuffix("/")
            self.state_objects[name] = value
        return name

    def _identify_object(self, value: Any) -> object:
        if (name := self._find_name(value)) is not None:
            if name != self._current.name:
                return name
        elif type(value) in _CONTAINER_TYPES:
            return None
        elif self._is_scope(value, False):
            return self._add_variable(f"{self._current.name}[{next(self._item_indexes)}]", value)
        cls: Any = type(value)
        if cls is BufferWrapper:
            self._shared_names.add(self._current.name)
        if cls is itertools.count:
            return repr(value)
        if cls.__name__ in ("Dataset", "File", "Group") and get_package(cls) == "h5py":
            # Its fields hold addresses, and caches that a read fills. A closed one is false.
            return (value.file.filename, value.name) if value else ()
        return _read_offset(value) if _is_file_class(cls) else None

    def _is_scope(self, value: Any, includes_records: bool) -> bool:
        """Whether `value` is split into variables."""
        cls = type(value)
        if not self._get_reader(cls, includes_records):
            return False
        if cls is FunctionType:
            return self._is_job_module(str(value.__globals__.get("__name__")))
        return not issubclass(cls, type) or self._is_job_module(str(value.__module__))

    def _choose_reader(
        self, cls: Any, includes_records: bool
    ) -> Callable[[Any], dict[str, Any]] | None:
        """A record is an instance that is neither callable nor iterable. There may be millions."""
        if issubclass(cls, type):
            return self._read_class
        if cls is FunctionType:
            return self._read_function
        if cls is MethodType:
            return lambda method: {"__self__": method.__self__, "__func__": method.__func__}
        if cls is GeneratorType:
            return self._read_generator
        if cls in _SEQUENCE_ITERATOR_TYPES:
            return self._read_sequence_iterator
        if is_exempt_class(cls) or cls.__new__ not in (object.__new__, SimpleNamespace.__new__):
            return None
        is_plain = self._is_job_module(str(cls.__module__)) or all(
            getattr(cls, name) in (getattr(object, name), getattr(SimpleNamespace, name))
            for name in _PICKLE_METHODS
        )
        is_component = any(name in vars(b) for b in cls.__mro__ for name in _COMPONENT_METHODS)
        has_fields = cls.__dictoffset__ or hasattr(cls, "__slots__")
        is_split = has_fields and is_plain and (is_component or includes_records)
        return _read_instance if is_split or issubclass(cls, Dataset | Sampler) else None

    def _read_class(self, cls: type) -> dict[str, Any]:
        for name, value in read_class_attributes(cls).items():
            self._add_variable(f"{self._prefix}{cls.__name__}.{name}", value)
        return {"__name__": cls.__qualname__}

    def _read_function(self, function: FunctionType) -> dict[str, Any]:
        code, defaults = function.__code__, (function.__defaults__, function.__kwdefaults__)
        self._add_globals(function.__globals__, sorted({*_list_names(code)}))
        cells = zip(code.co_freevars, function.__closure__ or (), strict=True)
        closure = {name: value for name, cell in cells for value in gc.get_referents(cell)}
        return vars(function) | closure | {"__code__": code, "__defaults__": defaults}

    def _add_globals(self, namespace: dict[str, Any], names: list[str]) -> None:
        """Add those of `names` that the module has, and that the job's modules among them have."""
        module_name = namespace.get("__name__")
        for name in filter(namespace.__contains__, names):
            full_name = f"{module_name}.{name}".removeprefix(f"{SCRIPT_MODULE_NAME}.")
            value = namespace[name]
            if full_name not in self._global_names:
                self._global_names.add(full_name)
                self._add_variable(self._prefix + full_name, value)
            if type(value) is ModuleType and self._is_job_module(value.__name__):
                self._add_globals(vars(value), [other for other in names if other != name])

    def _read_generator(self, generator: Any) -> dict[str, Any]:
        if (frame := generator.gi_frame) is None:
            return {"<instruction>": None}
        values = read_locals(frame)
        local_ids = set(map(id, values.values()))
        # Only the value stack refers to the iterators of `for` and `yield from`.
        stack = [value for value in gc.get_referents(generator) if id(value) not in local_ids]
        iterators = (value for value in stack if hasattr(type(value), "__next__"))
        values |= {f"<loop {index}>": iterator for index, iterator in enumerate(iterators)}
        package = str(frame.f_globals.get("__name__")).partition(".")[0]
        if package in SEEK_VARIABLES:
            self._current = self._current._replace(is_seekable=True)
        return _omit_seek_variables(values, package) | {"<instruction>": frame.f_lasti}

    def _read_sequence_iterator(self, iterator: Any) -> dict[str, Any]:
        """After a seek, `for record in records[self.index:]` has the same remaining items."""
        _, (sequence,), *position = iterator.__reduce__()
        index = (position and position[0]) or 0
        if id(sequence) in self._names or type(sequence) not in map(type, _SEQUENCES):
            return {"sequence": sequence, "index": index}
        return {"remaining": sequence[index:]}


def _read_instance(instance: object) -> dict[str, Any]:
    values = _omit_seek_variables(read_instance_attributes(instance), get_package(type(instance)))
    if type(instance) is find_class("transformers.data.data_collator:DataCollatorForSeq2Seq"):
        # It calls only this method, which reads only settings in every model of that library.
        method = getattr(values.get("model"), "prepare_decoder_input_ids_from_labels", None)
        owner = getattr(method, "__self__", None)
        if method is None or str(type(owner).__module__).startswith("transformers.models."):
            values.pop("model", None)
            settings = vars(owner.config).items() if owner is not None else ()
            values[_MODEL_CONFIG_NAME] = tuple(sorted(s for s in settings if "token_id" in s[0]))
    return values


def _omit_seek_variables(values: dict[str, Any], package: str) -> dict[str, Any]:
    omitted_names = SEEK_VARIABLES.get(package, ())
    return {name: value for name, value in values.items() if name not in omitted_names}


def _describes_process(name: str, value: object) -> bool:
    """Libraries store a process id to notice a fork, as the collators of `transformers` do."""
    is_process_id = name.endswith("pid") and type(value) is int and value in _process_ids
    return is_process_id or is_clock_reading(value)


def _is_mutable(value: object) -> bool:
    return value is not None and type(value).__hash__ in (
        None,
        object.__hash__,
        torch.Tensor.__hash__,
    )


@functools.cache
def _is_file_class(cls: Any) -> bool:
    return issubclass(cls, io.IOBase) and not issubclass(cls, io.BytesIO | io.StringIO)


def _read_offset(file: Any) -> int | None:
    """Return the offset of an open input file. Iterating over a text file disables its `tell`."""
    for attribute in ("", "buffer"):
        with suppress(OSError, ValueError, AttributeError):
            stream = getattr(file, attribute) if attribute else file
            return int(stream.tell()) if file.readable() else None
    return None


def _list_names(code: CodeType) -> list[str]:
    nested = (constant for constant in code.co_consts if isinstance(constant, CodeType))
    return [*code.co_names, *itertools.chain.from_iterable(map(_list_names, nested))]
