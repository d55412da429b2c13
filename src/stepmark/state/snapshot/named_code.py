"""Lists the classes and functions that a snapshot names and the initial state lacks.

Their code runs in or after a restore, so an archive may name them only with --trust-archive.
"""

from typing import Any

import numpy as np

from stepmark.state.codec.instances import DTYPE_CLASSES, DTYPE_PREFIX, get_class_name
from stepmark.state.snapshot.format import Composite, Node, Scalar, Structure, StructureV1
from stepmark.state.snapshot.graph import Graph

_NAMING_KINDS = {"instance", "enum", "namedtuple", "global", "constant"}


class NamedCodeFinder:
    def __init__(self, initial: Graph) -> None:
        classes: set[Any] = {*DTYPE_CLASSES, *np.sctypeDict.values(), *map(type, initial.objects)}
        self._known_names = {*map(get_class_name, classes), *_list_names(initial.nodes)}

    def list_names(self, structure: Structure | StructureV1) -> list[str]:
        """It imports no module, and builds no value of the snapshot."""
        names = _list_names(structure.nodes)
        for index, origin in structure.origins.items():
            if origin.startswith("<code>"):
                names.add(origin.removeprefix("<code>").rstrip("'"))
            elif origin.startswith("<before "):  # In version 2, a path from a variable.
                is_code = any(n.kind == "reference" for n in structure.nodes[index : index + 1])
                names |= {origin.partition(">")[2]} if is_code or ".__" in origin else set()
        for layout in getattr(structure, "hook_layouts", {}).values():
            sources = (entry.source for entries in layout.values() for entry in entries)
            names |= {".".join(source).removeprefix("<code>") for source in sources if source}
        # A special attribute, such as __globals__, leads out of the job's data.
        names |= {c.path for c in getattr(structure, "changes", ()) if ".__" in c.path}
        return sorted(name.replace(":", ".") for name in names - self._known_names)


def _list_names(nodes: list[Node]) -> set[str]:
    names = set()
    for node in nodes:
        if node.kind in _NAMING_KINDS and type(node) is Composite:
            detail = nodes[node.detail[0]] if type(node.detail) is tuple else node.detail
            name = detail.data.decode(errors="replace") if type(detail) is Scalar else str(detail)
            if not (node.kind == "constant" and name.startswith(DTYPE_PREFIX)):
                names.add(name)
    return names
