"""An epidemic on a NetworkX graph counts contacts on its edges, and writes them after the loop."""

# changed_names = ["graph"]

import random

import networkx as nx
from project.regression import emit_values


def train(worker):
    graph = nx.watts_strogatz_graph(2000, 6, 0.1, seed=0)
    nx.set_edge_attributes(graph, 0, "contact_count")
    state = {"infected": {0, 1, 2}, "rng": random.Random(0)}
    for step in worker.steps(state, range(32)):
        for node in sorted(state["infected"]):
            neighbor = state["rng"].choice(list(graph[node]))
            graph[node][neighbor]["contact_count"] += 1
            if state["rng"].random() < 0.3:
                state["infected"].add(neighbor)
        emit_values(worker, step, len(state["infected"]))
    nx.write_edgelist(graph, "result.txt")
