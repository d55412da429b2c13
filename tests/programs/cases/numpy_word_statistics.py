"""Counters, a set whose order matters, and a heap, over JSONL shards."""

import heapq
import itertools
from collections import Counter, defaultdict

from project.regression import emit_values

import stepmark


def train(worker):
    counts, successors, unreported, longest = Counter(), defaultdict(list), set(), []
    state = {
        "counts": counts,
        "successors": successors,
        "unreported": unreported,
        "longest": longest,
    }
    loader = stepmark.Loader(stepmark.JsonlDataset("data/*.jsonl"), batch_size=4)
    for batch in worker.steps(state, loader):
        for record in batch.records:
            words = record["text"].split()
            counts.update(words)
            for first, second in itertools.pairwise(words):
                successors[first].append(second)
                unreported.add((first, second))
            heapq.heappush(longest, (-len(words), record["id"]))
        emit_values(worker, counts.most_common(2), unreported.pop(), heapq.heappop(longest))
