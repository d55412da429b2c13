"""Uploads one sealed snapshot: its shares of common content, its remainder and its output."""

import zlib
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from msgspec.structs import replace

from stepmark.agent.actions import StartUpload
from stepmark.parts.awaited_sender import MIN_SHARE_BYTES
from stepmark.parts.blocks import (
    BLOCK_BYTES,
    BlockView,
    combine_digests,
    encode_bitmap,
    find_changed_blocks,
)
from stepmark.parts.extents import ExtentList, find_remainder
from stepmark.parts.transfer import Transfer
from stepmark.parts.units import digest_unit_ids, list_units
from stepmark.parts.upload import Uploader
from stepmark.protocol.agent import ContentPlan, PreparedPart
from stepmark.quorum.record import ObjectKey, OutputSegment, Share, SharedReference, StoredObject

MAX_DELTA_FRACTION = 0.5
MAX_COMPRESSED_BYTES = 1 << 20
"""A smaller remainder is mostly the structure of the state, which every rank would repeat."""


@dataclass
class PartUpload:
    action: StartUpload
    part: memoryview
    digests: Sequence[bytes]
    """Of the part's blocks."""
    uploader: Uploader
    transfer: Transfer
    known_bases: Mapping[bytes, list[bytes]]
    """Block digests by the digest of their object."""
    used_bases: dict[bytes, list[bytes]] = field(default_factory=dict)

    def prepare_part(self, output: memoryview) -> PreparedPart:
        """Raises TransferError, or CorruptionError if a byte that it uses is not as sealed."""
        transfer = self.transfer
        if not (transfer.is_awaited and 0 < len(output) < MIN_SHARE_BYTES < len(self.part)):
            return self._store_objects(output)
        # A small output takes only round trips and syncs, which the part's bytes can hide.
        second = Transfer(transfer.job_id, is_awaited=True, cancelled=transfer.cancelled)
        with ThreadPoolExecutor(1) as executor:
            segment = executor.submit(self._store_output, output, second)
            prepared = self._store_objects(output[:0])
        return replace(
            prepared,
            output=segment.result(),
            sent_bytes=prepared.sent_bytes + second.remote_bytes,
            stored_bytes=prepared.stored_bytes + second.total_bytes,
        )

    def _store_objects(self, output: memoryview) -> PreparedPart:
        action, snapshot = self.action, self.action.snapshot
        key = ObjectKey(snapshot.generation, snapshot.attempt, action.rank, "part")
        references, shared_digests, own_shares = [], [], []
        for plan, content in self._locate_contents():
            references.append(SharedReference(plan.content_index, content.extents))
            shared_digests.append(self._compute_content_digest(content, plan.share_size))
            if (index := plan.share_index) is not None:
                start = index * plan.share_size
                extents = content.select_range(start, start + plan.share_size)
                own_shares.append((plan, index, extents))
        remainder, shares = find_remainder(len(self.part), references), []
        total_size = sum(extents.size for *_, extents in own_shares) + remainder.size + len(output)
        self.transfer.later_bytes = total_size
        for plan, index, extents in own_shares:
            self._begin_object(extents.size, total_size)
            share_key = key._replace(rank=plan.key_number, kind="share")
            share = self._store_extents(extents, share_key, plan.delta_base)
            shares.append((plan.content_index, index, share))
        self._begin_object(remainder.size, total_size)
        if is_compressed := bool(references) and remainder.size <= MAX_COMPRESSED_BYTES:
            own = self._store_compressed(remainder, key)
        else:
            own = self._store_extents(remainder, key, action.delta_base)
        segment = None
        if output:
            self._begin_object(len(output), total_size)
            segment = self._store_output(output, self.transfer)
        return PreparedPart(
            action.seal.part_digest,
            own.base,
            own.delta,
            own.changed_blocks,
            output=segment,
            sent_bytes=self.transfer.remote_bytes,
            stored_bytes=self.transfer.total_bytes,
            gated_bytes=self.transfer.gated_bytes,
            shared=tuple(references),
            shared_digests=tuple(shared_digests),
            shares=tuple(shares),
            is_compressed=is_compressed,
        )

    def _store_output(self, output: memoryview, transfer: Transfer) -> OutputSegment:
        action, snapshot = self.action, self.action.snapshot
        key = ObjectKey(snapshot.generation, snapshot.attempt, action.rank, "output")
        placement, digest = action.output_placement or action.placement, action.seal.output_digest
        stored = self.uploader.upload_object(BlockView(output), key, digest, placement, transfer)
        return OutputSegment(snapshot.output_offset, len(output), stored)

    def _begin_object(self, size: int, total_size: int) -> None:
        self.transfer.starting_bytes = size
        self.transfer.later_bytes -= size
        if self.transfer.gating:
            self.transfer.gating.object_share = size / total_size

    def _locate_contents(self) -> list[tuple[ContentPlan, ExtentList]]:
        if not (sharing := self.action.sharing) or not sharing.contents:
            return []
        units = list_units(self.part, self.digests, sharing.stride)
        all_ids, located = list(units), []
        for plan in sharing.contents:
            ids = [unit_id for start, end in plan.unit_ranges for unit_id in all_ids[start:end]]
            if plan.ids_digest in (b"", digest_unit_ids(ids)):
                located.append((plan, ExtentList(map(units.__getitem__, ids))))
        return located

    def _compute_content_digest(self, content: ExtentList, share_size: int) -> bytes:
        digests = content.derive_block_digests(self.part, self.digests)
        count = share_size // BLOCK_BYTES
        starts = range(0, len(digests), count)
        return combine_digests([combine_digests(digests[i : i + count]) for i in starts])

    def _store_extents(
        self, extents: ExtentList, key: ObjectKey, base: StoredObject | None
    ) -> Share:
        digests = extents.derive_block_digests(self.part, self.digests)
        digest, delta = combine_digests(digests), None
        base_digests = self.known_bases.get(base.digest, []) if base else []
        changed = find_changed_blocks(base_digests, digests)
        if base is None or len(changed) > MAX_DELTA_FRACTION * len(digests):
            base = self._upload_object(extents.create_view(self.part), key, digest)
            base_digests = digests
        elif changed:
            view = extents.select_blocks(changed).create_view(self.part)
            delta = self._upload_object(view, key, combine_digests([digests[i] for i in changed]))
        self.used_bases[base.digest] = base_digests
        return Share(extents.size, digest, base, delta, encode_bitmap(changed) if delta else b"")

    def _store_compressed(self, extents: ExtentList, key: ObjectKey) -> Share:
        data = extents.read_verified(self.part, self.digests)
        view = BlockView(memoryview(zlib.compress(data)))
        digest = combine_digests(view.compute_block_digests())
        return Share(view.size, digest, self._upload_object(view, key, digest))

    def _upload_object(self, view: BlockView, key: ObjectKey, digest: bytes) -> StoredObject:
        return self.uploader.upload_object(view, key, digest, self.action.placement, self.transfer)
