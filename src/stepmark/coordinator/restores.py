"""Tells each agent where the fragments of the part are that it must load."""

from collections.abc import Iterable, Mapping
from itertools import chain

from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.protocol.agent import Holder, Restore
from stepmark.quorum.record import ControlRecord, Share


class Restores:
    """Keeps its results while their inputs last, so that directives compare them by identity."""

    def __init__(self) -> None:
        self._inputs: tuple[object, ...] = ()
        self._by_rank: dict[int, Restore] = {}
        self._holders: dict[tuple[tuple[int, ...], ...], tuple[Holder, ...]] = {}

    def build_restores(
        self,
        record: ControlRecord,
        storage: StorageMap,
        ranks: Mapping[int, int],
        uncommitted: Mapping[int, Restore] | None,
    ) -> dict[int, Restore]:
        """ranks and the result are by process id. uncommitted, by rank, replaces the parts."""
        if uncommitted is not None:
            return {key: uncommitted[rank] for key, rank in ranks.items() if rank in uncommitted}
        checkpoint = record.get_newest_checkpoint()
        if not ranks or checkpoint is None or record.needs_resharding():
            self._inputs, self._by_rank, self._holders = (), {}, {}
            return {}
        if (inputs := (storage, checkpoint, record.membership.node_names)) != self._inputs:
            self._inputs, self._by_rank, self._holders = inputs, {}, {}

        def resolve_holders(shares: Iterable[Share]) -> tuple[Holder, ...]:
            sets = tuple([stored.holders for share in shares for stored in share.list_objects()])
            if (holders := self._holders.get(sets)) is None:
                holders = self._holders[sets] = storage.resolve_holders(record, chain(*sets))
            return holders

        shared_holders = list(map(resolve_holders, checkpoint.shared))
        for rank in set(ranks.values()) - self._by_rank.keys():
            part = checkpoint.parts[rank]
            holders = resolve_holders((part,))
            for reference in part.shared:
                holders += shared_holders[reference.content_index]
            contents = checkpoint.get_shared_contents(rank) if part.shared else ()
            self._by_rank[rank] = Restore(rank, checkpoint.step, part, holders, contents)
        return {key: self._by_rank[rank] for key, rank in ranks.items()}
