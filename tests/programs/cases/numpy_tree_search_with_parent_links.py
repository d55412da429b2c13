"""Monte Carlo tree search keeps its root in the state. Each node refers to its parent."""

import math
import random

from project.regression import emit_values


class Node:
    def __init__(self, moves=(), parent=None):
        self.moves, self.parent, self.children = moves, parent, []
        self.visit_count, self.reward = 0, 0.0

    def compute_bound(self):
        bonus = math.sqrt(2 * math.log(self.parent.visit_count) / self.visit_count)
        return self.reward / self.visit_count + bonus


def train(worker):
    random.seed(0)
    state = {"root": Node()}
    for step in worker.steps(state, range(32)):
        node = state["root"]
        while len(node.children) == 2:
            node = max(node.children, key=Node.compute_bound)
        node.children.append(Node((*node.moves, len(node.children)), node))
        node = node.children[-1]
        reward = random.random() * sum(node.moves) / len(node.moves)
        emit_values(worker, step, node.moves, reward)
        while node is not None:
            node.visit_count += 1
            node.reward += reward
            node = node.parent
