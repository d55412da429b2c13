"""A Mesa-style wealth model: agents with slots refer to their model, and are added and removed."""

# changed_names = ["Agent.ids", "model.agents", "model.random"]

import itertools
import random
from pathlib import Path

from project.regression import emit_values


class Agent:
    __slots__ = ("agent_id", "model", "partner", "wealth")
    ids = itertools.count()

    def __init__(self, model):
        self.agent_id, self.model, self.wealth, self.partner = next(self.ids), model, 2, None

    def transfer_wealth(self):
        if self.partner is None or self.model.random.random() < 0.3:
            self.partner = self.model.random.choice(self.model.agents)
        self.partner.wealth += 1
        self.wealth -= 1


class Model:
    def __init__(self):
        self.random = random.Random(0)
        self.agents = [Agent(self) for _ in range(300)]

    def run_step(self):
        self.random.shuffle(self.agents)
        for agent in self.agents:
            agent.transfer_wealth()
        self.agents = [agent for agent in self.agents if agent.wealth] + [Agent(self)]


def train(worker):
    model = Model()
    for step in worker.steps({}, range(32)):
        model.run_step()
        emit_values(worker, step, len(model.agents))
    Path("result.txt").write_text(str({agent.agent_id: agent.wealth for agent in model.agents}))
