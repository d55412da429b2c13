"""Divides the upload of one attempt's common content among the ranks that hold it.

1. Each seal has a sample of the block digests. A rank whose sample meets no other uploads alone.
2. The others are grouped by the digest of their bodies. A few of each group report the ids of
   their units, from which all get a plan. See journal/leader-scaling.md.
3. Each reports the share that it uploaded, and the digest of the content in its own buffer.

Ranks that had nothing in common last time start at once. Their samples decide the next attempt.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from stepmark.coordinator.checkpoint.common_content import (
    CommonContent,
    EqualRanks,
    find_common_contents,
    find_similar_ranks,
)
from stepmark.parts.blocks import BLOCK_BYTES, combine_digests
from stepmark.protocol.agent import ContentPlan, PreparedPart, SharingPlan, Upload
from stepmark.quorum.record import Share, SharedContent

MINIMUM_SAVED_BYTES = 8 << 20
MINIMUM_SAVED_FRACTION = 1 / 32
"""Of the largest part."""
MINIMUM_SHARE_BYTES = 4 << 20
MAX_SHARE_COUNT = 64
"""With 8 data fragments each, a restore spreads its reads over up to 512 storage nodes."""
MAX_UNIT_COUNT = 2048
MAX_TOTAL_UNIT_COUNT = 1 << 20
"""Of all ranks that report their ids. If there are many such ranks, the units grow."""
MAX_RANKS_WITH_PAGES = 2048
MAX_LISTED_RANKS = 8
"""Of a group. One would show its body, but not which of its pages are common too."""
MAX_IDS_PER_TICK = 250_000


class SharingPlanner:
    def __init__(self) -> None:
        self.plans: dict[int, SharingPlan] = {}
        """By rank. The dictionary is replaced, never changed."""
        self.round_count = 0
        self.is_complete = False
        self.has_similar_ranks: bool | None = None
        """None until the samples are compared."""
        self._steps: Iterator[int] | None = None
        self._uploads: Sequence[Upload] = ()

    def plan_separate_uploads(self, world_size: int) -> None:
        """Let each rank upload without waiting for the others. It has no effect after a plan."""
        self.plans = self.plans or dict.fromkeys(range(world_size), SharingPlan(1, ()))

    def update_plan(self, uploads: Sequence[Upload]) -> None:
        """uploads has the sealed snapshot of every rank. Call it until is_complete."""
        self._uploads, self._steps = uploads, self._steps or self._iterate_steps()
        total_count = 0
        for id_count in self._steps:
            total_count += id_count
            if not id_count or total_count >= MAX_IDS_PER_TICK:
                self.round_count += bool(total_count)
                return
        self.is_complete = True

    def is_waiting(self, rank: int, upload: Upload) -> bool:
        """Whether rank can do nothing until other ranks report."""
        if plan := self.plans.get(rank):
            return plan.contents is None and bool(upload.unit_ids)
        return bool(upload.seal and upload.seal.sample)

    def _iterate_steps(self) -> Iterator[int]:
        """Yield how many ids a step has processed, or 0 to wait for the ranks' reports."""
        seals = {r: u.seal for r, u in enumerate(self._uploads) if u.seal and u.seal.sample}
        similar_ranks = find_similar_ranks({rank: seal.sample for rank, seal in seals.items()})
        self.has_similar_ranks = bool(similar_ranks)
        if self.plans or not seals:
            return
        groups = _group_ranks({rank: seals[rank].body_digest for rank in similar_ranks})
        listed = [rank for group in groups for rank in group.listed]
        largest_size = max(upload.snapshot.part_size for upload in self._uploads)
        unit_count = min(MAX_UNIT_COUNT, MAX_TOTAL_UNIT_COUNT // max(1, len(listed)))
        stride = 1 << (largest_size // (BLOCK_BYTES * unit_count)).bit_length()
        request = SharingPlan(stride, None, includes_pages=len(listed) <= MAX_RANKS_WITH_PAGES)
        self.plans = dict.fromkeys(seals.keys() - similar_ranks, SharingPlan(stride, ()))
        self.plans |= dict.fromkeys(listed, request)
        self.round_count += 1
        if not listed:
            return
        while not all(self._uploads[rank].unit_ids for rank in listed):
            yield 0
        unit_ids = {rank: self._uploads[rank].unit_ids for rank in listed}
        minimum_saving = max(MINIMUM_SAVED_BYTES, int(MINIMUM_SAVED_FRACTION * largest_size))
        contents = yield from find_common_contents(groups, unit_ids, minimum_saving)
        plans = _plan_contents(contents, len(self._uploads))
        self.plans = self.plans | {r: SharingPlan(stride, tuple(plans[r])) for r in similar_ranks}
        self.round_count += 1


def collect_shares(parts: Sequence[PreparedPart]) -> tuple[SharedContent, ...]:
    indexes = [reference.content_index for part in parts for reference in part.shared]
    contents: list[list[Share]] = [[] for _ in range(max(indexes, default=-1) + 1)]
    for content_index, _, share in sorted(entry for part in parts for entry in part.shares):
        contents[content_index].append(share)
    return tuple(map(tuple, contents))


def matches_shares(part: PreparedPart, contents: Sequence[SharedContent]) -> bool:
    """Whether the uploaded shares are the bytes that the rank left out of its own upload."""
    if not part.shared:
        return not part.shared_digests
    shares = (contents[reference.content_index] for reference in part.shared)
    return part.shared_digests == tuple(combine_digests([s.digest for s in c]) for c in shares)


def _group_ranks(body_digests: dict[int, bytes]) -> list[EqualRanks]:
    """A rank with an empty digest is a group of its own."""
    members: dict[bytes | int, list[int]] = defaultdict(list)
    for rank, digest in body_digests.items():
        members[digest or rank].append(rank)
    groups = []
    for ranks in members.values():
        listed = _choose_evenly(ranks, min(len(ranks), MAX_LISTED_RANKS))
        groups.append(EqualRanks(listed, [rank for rank in ranks if rank not in listed]))
    return groups


def _choose_evenly(ranks: Sequence[int], count: int) -> list[int]:
    return [ranks[index * len(ranks) // count] for index in range(count)]


def _plan_contents(
    contents: Sequence[CommonContent], world_size: int
) -> dict[int, list[ContentPlan]]:
    plans: dict[int, list[ContentPlan]] = defaultdict(list)
    for index, (size, unit_ranges, presumed_ranges, ids_digest) in enumerate(contents):
        share_size = _choose_share_size(size, len(unit_ranges))
        # Evenly spaced ranks have different placements.
        uploaders = _choose_evenly(sorted(unit_ranges), -(-size // share_size))
        share_indexes = {rank: share_index for share_index, rank in enumerate(uploaders)}
        for ranges_by_rank, digest in ((unit_ranges, b""), (presumed_ranges, ids_digest)):
            for rank, ranges in ranges_by_rank.items():
                number, share_index = rank + world_size * len(plans[rank]), share_indexes.get(rank)
                plan = ContentPlan(index, ranges, share_size, share_index, number, None, digest)
                plans[rank].append(plan)
    return plans


def _choose_share_size(size: int, rank_count: int) -> int:
    """Rounded up to 4 significant bits: deltas need boundaries that a small change leaves alone."""
    share_count = max(1, min(rank_count, MAX_SHARE_COUNT, size // MINIMUM_SHARE_BYTES))
    step = max(BLOCK_BYTES, 1 << (size // share_count).bit_length() >> 4)
    return -(-size // (share_count * step)) * step
