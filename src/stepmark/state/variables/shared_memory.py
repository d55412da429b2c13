"""Names the entries of the state that share memory in a way that a restore cannot repeat."""

from collections.abc import Iterator

from numpy.lib.array_utils import byte_bounds

from stepmark.state.codec.copy_on_write import get_block
from stepmark.state.snapshot.format import Structure, list_reachable
from stepmark.state.snapshot.graph import Graph
from stepmark.state.snapshot.paths import list_children
from stepmark.state.variables.declarations import LAYOUT_SUFFIX, VIEWS_SUFFIX


def list_separated_names(graph: Graph, structure: Structure) -> Iterator[str]:
    """Call after `BlockUsers.find_users`. Each name has a key of the state itself."""
    nodes, root = graph.nodes, structure.state
    # By the id of a node. A pandas block has no detail if one of its users is unsaved.
    suffixes = {
        id(node): LAYOUT_SUFFIX
        for members in graph.copy_on_write_groups.values()
        for node, value in members
        if node.detail is None and get_block(value) is not None
    }
    if graph.string_arrays:
        pairs, last_end = zip(nodes, graph.objects, strict=True), 0
        bounds = ((*byte_bounds(v), id(n)) for n, v in pairs if n.kind == "strings" and v.size)
        for start, end, node_id in sorted(bounds):
            if start < last_end:
                suffixes[node_id] = VIEWS_SUFFIX
            last_end = max(last_end, end)
    if suffixes and type(root) is tuple:
        for path, child in list_children(nodes, nodes[root[0]], "", include_inline=False):
            assert type(child) is tuple
            ids = {id(nodes[i]) for i in list_reachable(nodes, [child], tables=graph.tables)}
            yield from (f"state/{path}{suffixes[node_id]}" for node_id in ids & suffixes.keys())
