"""A policy gradient loop fills rollout tensors from an environment, and updates every 128 steps."""

# changed_names = ["actions", "environment.position", "environment.rng", "observation", "observations", "rewards"]  # noqa: E501

import numpy as np
import torch
from project.classifier import create_model
from project.regression import emit_values


class Environment:
    __slots__ = ("position", "rng")

    def reset(self, seed):
        self.rng = np.random.default_rng(seed)
        self.position = self.rng.normal(size=4).astype("f4")
        return self.position

    def step(self, action):
        self.position += 0.1 * (action - 0.5) + self.rng.normal(0, 0.01, 4)
        return self.position, -float(np.abs(self.position).sum())


def train(worker):
    policy, environment = create_model(), Environment()
    optimizer = torch.optim.Adam(policy.parameters(), lr=0.01)
    observations, actions, rewards = torch.zeros(128, 4), torch.zeros(128), torch.zeros(128)
    observation = torch.from_numpy(environment.reset(seed=0))
    for step in worker.steps({"policy": policy, "optimizer": optimizer}, range(160)):
        index = step % 128
        observations[index] = observation
        with torch.no_grad():
            actions[index] = torch.distributions.Categorical(logits=policy(observation)).sample()
        position, rewards[index] = environment.step(actions[index].item())
        observation = torch.from_numpy(position)
        if index == 127:
            distribution = torch.distributions.Categorical(logits=policy(observations))
            (distribution.log_prob(actions) * (rewards.mean() - rewards)).mean().backward()
            optimizer.step()
        emit_values(worker, step, rewards[index])
