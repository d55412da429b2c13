"""Divides the upload of one attempt's common content among the ranks that hold it.

1. Each seal has a sample of the block digests. A rank whose sample meets no other uploads alone.
2. The other ranks report the ids of their units, and get a plan.
3. Each reports the share that it uploaded, and the digest of the content in its own buffer.

Ranks that had nothing in common last time start at once. Their samples decide the next attempt.
"""

from collections.abc import Sequence

from stepmark.coordinator.checkpoint.common_content import find_common_contents, find_similar_ranks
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


class SharingPlanner:
    def __init__(self) -> None:
        self.plans: dict[int, SharingPlan] = {}
        """By rank. The dictionary is replaced, never changed."""
        self.round_count = 0
        self.is_complete = False
        self.has_similar_ranks: bool | None = None
        """None until the samples are compared."""
        self._compared_ranks: list[int] = []

    def plan_separate_uploads(self, world_size: int) -> None:
        """Let each rank upload without waiting for the others. It has no effect after a plan."""
        self.plans = self.plans or dict.fromkeys(range(world_size), SharingPlan(1, ()))

    def update_plan(self, uploads: Sequence[Upload]) -> None:
        """uploads has the sealed snapshot of every rank."""
        largest_size = max(upload.snapshot.part_size for upload in uploads)
        stride = 1 << (largest_size // (BLOCK_BYTES * MAX_UNIT_COUNT)).bit_length()
        if self.has_similar_ranks is None:
            samples = {r: u.seal.sample for r, u in enumerate(uploads) if u.seal and u.seal.sample}
            similar_ranks = find_similar_ranks(samples)
            self.has_similar_ranks = bool(similar_ranks)
            if not self.plans:
                self._compared_ranks = similar_ranks
                self.plans = dict.fromkeys(samples, SharingPlan(stride, ()))
                self.plans |= dict.fromkeys(similar_ranks, SharingPlan(stride, None))
                self.round_count += bool(samples)
        unit_ids = {rank: uploads[rank].unit_ids for rank in self._compared_ranks}
        if unit_ids and all(unit_ids.values()):
            minimum_saving = max(MINIMUM_SAVED_BYTES, int(MINIMUM_SAVED_FRACTION * largest_size))
            contents = _plan_contents(unit_ids, minimum_saving, len(uploads))
            self.plans = self.plans | {r: SharingPlan(stride, tuple(contents[r])) for r in contents}
            self._compared_ranks = []
            self.round_count += 1
        self.is_complete = not self._compared_ranks

    def is_waiting(self, rank: int, upload: Upload) -> bool:
        """Whether rank can do nothing until other ranks report."""
        if plan := self.plans.get(rank):
            return plan.contents is None and bool(upload.unit_ids)
        return bool(upload.seal and upload.seal.sample)


def collect_shares(parts: Sequence[PreparedPart]) -> tuple[SharedContent, ...]:
    indexes = [reference.content_index for part in parts for reference in part.shared]
    contents: list[list[Share]] = [[] for _ in range(max(indexes, default=-1) + 1)]
    for content_index, _, share in sorted(entry for part in parts for entry in part.shares):
        contents[content_index].append(share)
    return tuple(map(tuple, contents))


def matches_shares(part: PreparedPart, contents: Sequence[SharedContent]) -> bool:
    """Whether the uploaded shares are the bytes that the rank left out of its own upload."""
    shares = (contents[reference.content_index] for reference in part.shared)
    return part.shared_digests == tuple(combine_digests([s.digest for s in c]) for c in shares)


def _plan_contents(
    unit_ids: dict[int, bytes], minimum_saving: int, world_size: int
) -> dict[int, list[ContentPlan]]:
    plans: dict[int, list[ContentPlan]] = {rank: [] for rank in unit_ids}
    for index, (size, unit_ranges) in enumerate(find_common_contents(unit_ids, minimum_saving)):
        ranks = list(unit_ranges)
        share_size = _choose_share_size(size, len(ranks))
        share_count = -(-size // share_size)
        # Evenly spaced ranks have different placements.
        uploaders = {ranks[i * len(ranks) // share_count]: i for i in range(share_count)}
        for rank, ranges in unit_ranges.items():
            number = rank + world_size * len(plans[rank])
            plans[rank].append(ContentPlan(index, ranges, share_size, uploaders.get(rank), number))
    return plans


def _choose_share_size(size: int, rank_count: int) -> int:
    """Rounded up to 4 significant bits: deltas need boundaries that a small change leaves alone."""
    share_count = max(1, min(rank_count, MAX_SHARE_COUNT, size // MINIMUM_SHARE_BYTES))
    step = max(BLOCK_BYTES, 1 << (size // share_count).bit_length() >> 4)
    return -(-size // (share_count * step)) * step
