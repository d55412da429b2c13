"""Describes parts that are stored but in no manifest yet, so that their download can start."""

from collections.abc import Iterable, Mapping, Sequence
from itertools import chain

from stepmark.coordinator.checkpoint.attempt import create_part
from stepmark.coordinator.checkpoint.sharing import collect_shares
from stepmark.coordinator.context import CoordinatorContext
from stepmark.protocol.agent import AgentReport, Holder, PreparedPart, Restore
from stepmark.quorum.record import StoredObject


def build_restores(
    context: CoordinatorContext, reports: Sequence[AgentReport], parts: Mapping[int, PreparedPart]
) -> dict[int, Restore]:
    """All three are by rank. A part with shared content is left out until every share is stored."""
    prepared = [r.upload.prepared for r in reports if r.upload and r.upload.prepared]
    shared = collect_shares(prepared) if len(prepared) == len(reports) else ()
    restores = {}
    for rank, stored_part in parts.items():
        report = reports[rank]
        assert report.upload
        part = create_part(report.upload.snapshot, stored_part, report.reference)
        if shared or not part.shared:
            contents = tuple(shared[reference.content_index] for reference in part.shared)
            objects = (o for share in chain((part,), *contents) for o in share.list_objects())
            holders = resolve_holders(context, objects)
            restores[rank] = Restore(rank, report.upload.snapshot.step, part, holders, contents)
    return restores


def resolve_holders(
    context: CoordinatorContext, objects: Iterable[StoredObject]
) -> tuple[Holder, ...]:
    """The record need not name the holders of an uncommitted object."""
    nodes = context.registry.storage
    return tuple(
        Holder(node, nodes[node].info.name, nodes[node].info.address)
        if node in nodes
        else Holder(node, f"node {node:x}", None)
        for node in dict.fromkeys(node for stored in objects for node in stored.holders)
    )
