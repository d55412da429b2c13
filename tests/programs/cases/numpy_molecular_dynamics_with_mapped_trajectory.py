"""Velocity Verlet on a structured array writes its frames to a memory-mapped .npy file."""

# changed_names = ["forces", "trajectory<writes>"]

import os

import numpy as np
from project.regression import emit_values
from scipy.spatial import KDTree


def train(worker):
    particles = np.zeros(12, [("position", "f8", 2), ("velocity", "f8", 2), ("species", "U2")])
    positions, velocities = particles["position"], particles["velocity"]
    positions[:] = np.random.default_rng(0).uniform(0, 3, (12, 2))
    mode = "r+" if os.path.exists("result.npy") else "w+"
    trajectory = np.lib.format.open_memmap("result.npy", mode, float, (32, 12, 2))
    forces = np.zeros((12, 2))
    for step in worker.steps({"particles": particles}, range(32)):
        if step % 10 == 0:
            tree = KDTree(positions)
            first, second = tree.query_pairs(1.5, output_type="ndarray").T
        velocities += 0.05 * forces
        positions += 0.1 * velocities
        offsets = positions[first] - positions[second]
        repulsion = offsets * np.exp(-(offsets**2).sum(1, keepdims=True))
        forces.fill(0)
        np.add.at(forces, first, repulsion)
        np.subtract.at(forces, second, repulsion)
        velocities += 0.05 * forces
        trajectory[step] = positions
        emit_values(worker, step, (velocities**2).sum())
