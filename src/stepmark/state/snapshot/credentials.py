"""Recognizes credentials in attributes, so that no snapshot stores them unasked."""

import functools
import json
import os
import re
from collections.abc import Iterator
from dataclasses import is_dataclass
from types import SimpleNamespace
from typing import Any

from stepmark.encoding import encode_text
from stepmark.state.snapshot.format import Composite
from stepmark.state.snapshot.graph import Graph

_CREDENTIAL_NAME = re.compile(
    r"((access|refresh|auth|api|bearer|session|hf)[_-]?token|(api|secret|access|private)[_-]?key"
    r"|secret|password|authorization|credentials?)$|^_*(?P<ambiguous>token)$",
    re.IGNORECASE,
)
_MINIMUM_TOKEN_LENGTH = 16
"""A shorter `token` is part of a text."""
_PATH = re.compile(r"(?!.*[?@])(.*\.[a-z]\w{0,10}|(?=.*/)(?=.*[-_.]).*)")
"""The form of a file name or a path. A signed URL has `?`."""
_LONG_WORD = re.compile(r"[A-Za-z0-9+=%]{16}")
"""A token can have the form of a path, as Google's `1//0g-...` does, but has such a part."""
_MAXIMUM_PATH_LENGTH = 4096
_MAXIMUM_FIELD_COUNT = 64
"""A larger dict holds data, such as a vocabulary, and not headers or options."""
_MAXIMUM_VALUE_COUNT = 1024
"""Bounds the search in one attribute, which is breadth first."""


def is_credential_name(name: str) -> bool:
    return bool(_CREDENTIAL_NAME.search(name))


def has_unsaved_credential(graph: Graph, name: object, value: object) -> bool:
    """Whether the attribute holds one that no `state_dict` or key of the state has."""
    return any(
        not _is_in_state(graph, credential) for credential in _list_credentials(graph, name, value)
    )


def may_hold_credential(graph: Graph, function: "functools.partial[Any]") -> bool:
    """A positional argument has no name, so any long text counts."""
    texts = (v for v in (*function.args, *function.keywords.values()) if is_omitted_text(graph, v))
    arguments = [*function.keywords.items(), *((None, value) for value in function.args)]
    return any(texts) or any(has_unsaved_credential(graph, *pair) for pair in arguments)


def is_omitted_text(graph: Graph, value: Any) -> bool:
    """Whether it may be a credential, and no `state_dict` or key of the state has it."""
    if type(value) not in (str, bytes) or len(value) < _MINIMUM_TOKEN_LENGTH:
        return False
    return not (type(value) is str and _is_path(value)) and not _is_in_state(graph, value)


def _is_path(text: str) -> bool:
    """Its last long word must be in the name of an existing file or directory."""
    if len(text) > _MAXIMUM_PATH_LENGTH or not _PATH.fullmatch(text):
        return False
    parts = text.split("/")
    count = max((i + 1 for i, part in enumerate(parts) if _LONG_WORD.search(part)), default=0)
    return not count or os.path.lexists("/".join(parts[:count]))


def _list_credentials(graph: Graph, name: object, value: Any) -> Iterator[str | bytes]:
    """A list holds data, and so may a deeply nested dict, which needs a clearer match."""
    pending, visited = [(name, value, 0)], set()
    for key, item, depth in pending:
        if type(item) in (str, bytes):
            if match := type(key) is str and _CREDENTIAL_NAME.search(key):
                hint_count = (not match["ambiguous"]) + (len(item) >= _MINIMUM_TOKEN_LENGTH)
                if item and hint_count >= (1 if depth < 2 else 2):
                    yield item
        elif id(item) not in visited and len(pending) < _MAXIMUM_VALUE_COUNT:
            visited.add(id(item))
            pending += ((n, v, depth + 1) for n, v in _list_fields(graph, item, depth > 0))


def _list_fields(graph: Graph, value: Any, is_nested: bool) -> list[tuple[Any, Any]]:
    """The fields of an initial instance are attributes of their own.

    A nested object of another class may be a library's client, of which a snapshot saves nothing.
    """
    cls = type(value)
    fields = value if issubclass(cls, dict) else {}
    is_searched = not is_nested or cls is SimpleNamespace or is_dataclass(cls)
    if is_searched and cls.__dictoffset__ and not fields and not graph.is_initial(value):
        fields = object.__getattribute__(value, "__dict__")
    return list(fields.items()) if len(fields) <= _MAXIMUM_FIELD_COUNT else []


def _is_in_state(graph: Graph, credential: str | bytes) -> bool:
    """Whether the snapshot reveals it anyway. A long one may be part of another value."""
    end = graph.attributes_start
    pairs = list(zip(graph.nodes[:end], graph.objects[:end], strict=True))
    if any(v is credential or (type(n) is Composite and credential in n.items) for n, v in pairs):
        return True
    if len(credential) < _MINIMUM_TOKEN_LENGTH:
        return False
    forms = [credential]
    if type(credential) is str:
        forms += [json.dumps(credential, ensure_ascii=flag)[1:-1] for flag in (False, True)]
    return any(
        _encode_bytes(form) in data
        for node, value in pairs
        for item in (value, *(node.items if type(node) is Composite else ()))
        if (data := _encode_bytes(item))
        for form in forms
    )


def _encode_bytes(value: Any) -> bytes:
    """Return the bytes of text or of a list of codes, and none for any other value."""
    if type(value) is str:
        return encode_text(value)
    if type(value) is list and all(type(code) is int and 0 <= code < 256 for code in value):
        return bytes(value)
    return bytes(value) if type(value) in (bytes, bytearray) else b""
