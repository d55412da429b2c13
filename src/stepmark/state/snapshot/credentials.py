"""Recognizes credentials in attributes by their names, so that no snapshot stores them unasked."""

import re
from collections.abc import Iterator
from typing import Any

from stepmark.state.snapshot.format import Composite
from stepmark.state.snapshot.graph import Graph

_CREDENTIAL_NAME = re.compile(
    r"((access|refresh|auth|api|bearer|session|hf)[_-]?token|(api|secret|access|private)[_-]?key"
    r"|secret|password|authorization|credentials?)$|^_*(?P<ambiguous>token)$",
    re.IGNORECASE,
)
_MINIMUM_TOKEN_LENGTH = 16
"""A shorter `token` is part of a text."""
_MAXIMUM_FIELD_COUNT = 64
"""A larger dict holds data, such as a vocabulary, and not headers or options."""


def has_unsaved_credential(graph: Graph, name: object, value: object) -> bool:
    """Whether the attribute holds one that no `state_dict` or key of the state has."""
    return any(
        not _is_in_state(graph, credential) for credential in _list_credentials(graph, name, value)
    )


def _list_credentials(graph: Graph, name: object, value: Any) -> Iterator[str | bytes]:
    """The fields of an initial instance are attributes of their own."""
    fields = value if issubclass(type(value), dict) else {}
    if type(value).__dictoffset__ and not fields and not graph.is_initial(value):
        fields = object.__getattribute__(value, "__dict__")
    pairs = list(fields.items()) if len(fields) <= _MAXIMUM_FIELD_COUNT else []
    for key, item in (name, value), *pairs:
        match = type(item) in (str, bytes) and type(key) is str and _CREDENTIAL_NAME.search(key)
        if match and len(item) >= (_MINIMUM_TOKEN_LENGTH if match["ambiguous"] else 1):
            yield item


def _is_in_state(graph: Graph, credential: str | bytes) -> bool:
    end = graph.attributes_start
    return any(
        value is credential or (type(node) is Composite and credential in node.items)
        for node, value in zip(graph.nodes[:end], graph.objects[:end], strict=True)
    )
