"""An inventory simulation schedules deliveries 120 steps ahead in a PriorityQueue."""

# changed_names = ["deliveries"]

import queue
import random

from project.regression import emit_values


def train(worker):
    state = {"stock": 500, "rng": random.Random(0)}
    deliveries = queue.PriorityQueue()
    for day in worker.steps(state, range(160)):
        demand = state["rng"].randint(1, 5)
        state["stock"] -= demand
        deliveries.put((day + 120, demand))
        while deliveries.queue[0][0] <= day:
            state["stock"] += deliveries.get()[1]
        emit_values(worker, day, state["stock"])
