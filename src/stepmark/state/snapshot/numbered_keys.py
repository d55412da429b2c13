"""Origins below a key without a name, such as an enumeration member, contain its node's index.

Changed code, or another release, may give that index to another key.
"""

import re
from typing import Any

from stepmark.errors import MismatchError
from stepmark.state.snapshot.format import Composite, Structure
from stepmark.state.snapshot.origins import Origins, requires_target
from stepmark.state.snapshot.paths import ATTRIBUTES

_NUMBERED_KEY = re.compile(r"\('(?:enum|instance|parameter|tensor|module|global|reduced)', \d+\)")


def remove_shifted_origins(structure: Structure, origins: Origins) -> list[Any]:
    """If the indexes differ, let all such nodes get new objects. Return the initial ones."""
    numbered = {
        i: origin for i, origin in structure.origins.items() if _NUMBERED_KEY.search(origin)
    }
    is_shifted = any(origin not in origins.objects for origin in numbered.values())
    if numbered and origins.program != structure.program:
        is_shifted |= _has_other_member(structure, numbered, origins.objects)
    if not is_shifted:
        return []
    for index, origin in numbered.items():
        node = structure.nodes[index]
        # Only the changed fields of an instance in an attribute are saved.
        if requires_target(node) or (node.kind == "instance" and ATTRIBUTES in origin):
            raise MismatchError(
                f"cannot find the initial object of state key {origin!r}, because the entries "
                "before it differ from the checkpoint's; keep their order, and add new ones last"
            )
        del structure.origins[index]
    kept_ids = {id(origins.objects.get(origin)) for origin in structure.origins.values()}
    return [
        value
        for origin, value in origins.objects.items()
        if _NUMBERED_KEY.search(origin) and id(value) not in kept_ids
    ]


def _has_other_member(
    structure: Structure, numbered: dict[int, str], initial_objects: dict[str, Any]
) -> bool:
    """Whether an item's origin leads to the item of another enumeration member."""
    for index, origin in structure.origins.items():
        node, mapping = structure.nodes[index], initial_objects.get(origin)
        if type(node) is not Composite or node.packed or not isinstance(mapping, dict):
            continue
        names = {(id(value), getattr(key, "_name_", None)) for key, value in mapping.items()}
        for key, item in zip(node.keys, node.items, strict=False):
            if type(key) is tuple and type(item) is tuple and item[0] in numbered:
                member: Any = structure.nodes[key[0]]
                target_id = id(initial_objects.get(numbered[item[0]]))
                if member.kind == "enum" and (target_id, member.items[0]) not in names:
                    return True
    return False
