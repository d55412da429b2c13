"""A byte-pair tokenizer keeps its candidates in a heap of ordered dataclasses."""

import collections
import heapq
import itertools
from dataclasses import dataclass

import numpy as np
from project.regression import emit_values


@dataclass(order=True, frozen=True, slots=True)
class Candidate:
    priority: int
    pair: tuple


def train(worker):
    tokens = np.fromfile("data/shard-0.bin", "u2").tolist()
    state = {"tokens": tokens, "merges": {}, "heap": []}
    for token_id in worker.steps(state, range(32, 68)):
        if not state["heap"]:
            for pair, count in collections.Counter(itertools.pairwise(tokens)).most_common(7):
                heapq.heappush(state["heap"], Candidate(-count, pair))
        best = heapq.heappop(state["heap"])
        state["merges"][best] = token_id
        for index in reversed(range(len(tokens))):
            if tuple(tokens[index : index + 2]) == best.pair:
                tokens[index : index + 2] = [token_id]
        emit_values(worker, best, len(tokens))
