"""The order of a global batch, one record at a time, as docs/internals/input-order.md defines it.

It shares no code with the loader. Its lists hold whole epochs, and it knows nothing of ranks.
"""

import hashlib
import math
from dataclasses import dataclass
from fractions import Fraction
from itertools import count

MASK = 2**64 - 1


def derive_key(*parts):
    return int.from_bytes(hashlib.sha256("/".join(map(str, parts)).encode()).digest()[:8], "little")


def compute_hash(counter, key):
    value = (counter * 0x9E3779B97F4A7C15 + key) & MASK
    value = ((value ^ value >> 30) * 0xBF58476D1CE4E5B9) & MASK
    value = ((value ^ value >> 27) * 0x94D049BB133111EB) & MASK
    return value ^ value >> 31


def shuffle_items(items, key):
    bits = len(items).bit_length()
    order = sorted(range(len(items)), key=lambda index: compute_hash(index, key) >> bits)
    return [items[index] for index in order]


@dataclass
class ReferenceDataset:
    """`blocks` are ranges of ids. `runs` lists the block indexes of each compressed file."""

    blocks: list
    window_blocks: int
    lane_count: int
    runs: list | None = None

    @property
    def record_count(self):
        return sum(map(len, self.blocks))

    def list_streams(self, seed, epoch, sizes):
        """Return the ids of each stream in one epoch."""
        blocks = self._order_blocks(seed, epoch)
        records = [(i, block) for block in blocks for i in self._order_ids(block, seed, epoch)]
        if seed is not None and not self.lane_count:
            records = shuffle_items(records, derive_key("records", seed, epoch))
        lane_count = self.lane_count or 1
        window_blocks = min(self.window_blocks, len(blocks)) // lane_count
        streams, position = [[] for _ in sizes], 0
        for first in range(0, len(sizes), len(sizes) // lane_count):
            lane = range(first, first + len(sizes) // lane_count)
            share = [block for _, block in records[position:][: sum(sizes[s] for s in lane)]]
            turns = [s for turn in range(max(sizes)) for s in lane if turn < sizes[s]]
            share_blocks = list(dict.fromkeys(share))
            window_count = math.ceil(len(share_blocks) / window_blocks)
            for window in range(window_count):
                start, stop = (len(share_blocks) * (window + i) // window_count for i in (0, 1))
                size = sum(map(set(share_blocks[start:stop]).__contains__, share))
                for stream in lane:
                    piece = list(range(position, position + turns[:size].count(stream)))
                    position += len(piece)
                    if seed is not None and self.lane_count:
                        key = derive_key("pieces", seed, epoch)
                        piece.sort(key=lambda p: compute_hash(p, key) >> size.bit_length())
                    streams[stream] += [records[p][0] for p in piece]
                del turns[:size]
        return streams

    def _order_blocks(self, seed, epoch):
        if seed is None:
            return list(range(len(self.blocks)))
        if self.runs is None:
            return shuffle_items(range(len(self.blocks)), derive_key("blocks", seed, epoch))
        runs = shuffle_items(self.runs, derive_key("shards", seed, epoch))
        return [block for run in runs for block in run]

    def _order_ids(self, block, seed, epoch):
        ids = self.blocks[block]
        if seed is None or not self.lane_count:
            return ids
        value = compute_hash(block, derive_key("block records", seed, epoch))
        factor = next(a for a in count((value >> 33) % len(ids)) if math.gcd(a, len(ids)) == 1)
        return [ids[(factor * index + value % 2**31) % len(ids)] for index in range(len(ids))]


def list_batches(dataset, seed, epochs, global_batch_size, stream_count):
    """Return (epoch, ids) for each step of a dataset that is in no mix."""
    ends = [stream * dataset.record_count // stream_count for stream in range(stream_count + 1)]
    sizes = [ends[stream + 1] - ends[stream] for stream in range(stream_count)]
    size, batches = global_batch_size // stream_count, []
    for epoch in range(epochs):
        streams = dataset.list_streams(seed, epoch, sizes)
        for start in range(0, max(sizes), size):
            batches.append((epoch, [i for ids in streams for i in ids[start : start + size]]))
    return batches


def generate_mix_datasets(weights, stream_count):
    """Yield the dataset of each global position, by running each stream's accumulators."""
    shares = [float(f"{weight / math.fsum(weights):.12g}") for weight in weights]
    order = sorted(range(len(shares)), key=shares.__getitem__)
    ratios = [
        Fraction(round(shares[d] / math.fsum(shares[e] for e in order[i:]) * 2**48), 2**48)
        for i, d in enumerate(order)
    ]
    phases = [
        Fraction((2 * stream + 1) * (2**48 // (2 * stream_count)), 2**48)
        for stream in range(stream_count)
    ]
    sums = [shuffle_items(phases, derive_key("phases", stage)) for stage in range(len(order))]
    for position in count():
        for stage, dataset in enumerate(order):
            sums[stage][position % stream_count] += ratios[stage]
            if sums[stage][position % stream_count] >= 1:
                sums[stage][position % stream_count] -= 1
                yield dataset
                break


def list_mix_records(datasets, weights, seed, epochs, stream_count, extra_count=0):
    """Return (id, epoch) for each global position, and the position at which each epoch ends."""
    choices, totals, ends = [], [0] * len(datasets), []
    sequence = generate_mix_datasets(weights, stream_count)
    sizes = [dataset.record_count for dataset in datasets]
    while len(ends) < epochs:
        choices.append(next(sequence))
        totals[choices[-1]] += 1
        if min(map(int.__floordiv__, totals, sizes)) > len(ends):
            ends.append(len(choices))
    length = len(choices) + extra_count
    choices += [next(sequence) for _ in range(extra_count)]
    end_totals = [-(-choices.count(index) // size) * size for index, size in enumerate(sizes)]
    totals = list(map(choices.count, range(len(sizes))))
    while any(map(int.__lt__, totals, end_totals)):
        choices.append(next(sequence))
        totals[choices[-1]] += 1
    records = [None] * len(choices)
    for index, dataset in enumerate(datasets):
        positions = [position for position, choice in enumerate(choices) if choice == index]
        own_seed = (
            seed if seed is None or len(datasets) == 1 else derive_key("dataset", seed, index)
        )
        for epoch in range(end_totals[index] // sizes[index]):
            own = positions[epoch * sizes[index] : (epoch + 1) * sizes[index]]
            counts = [sum(p % stream_count == s for p in own) for s in range(stream_count)]
            streams = list(map(iter, dataset.list_streams(own_seed, epoch, counts)))
            for p in own:
                records[p] = next(streams[p % stream_count]) * len(datasets) + index, epoch
    return records[:length], ends
