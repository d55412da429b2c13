"""The cost of draw detection: OMP_NUM_THREADS=1 python -m journal.experiments.global_draws"""

import time

import numpy as np
import torch

import stepmark

STEP_COUNT = 40
MATRIX = np.ones((200, 200))
TRANSFORMS = {"trivial": lambda record, rng: record, "0.2 ms": lambda record, rng: MATRIX @ MATRIX}

torch.set_num_threads(1)
weights = torch.ones(400, 400)
dataset = stepmark.GeneratedDataset(np.copy, record_count=256 * STEP_COUNT)
for name, transform in TRANSFORMS.items():
    for probability in (0, 0.1):
        start_time, start_cpu_time = time.perf_counter(), time.process_time()
        for _ in stepmark.Loader(dataset, 256, transform=transform):
            for layer in range(72):  # The first third stands for the forward pass.
                torch.dropout(weights @ weights, probability, train=layer < 24)
        wall, cpu = time.perf_counter() - start_time, time.process_time() - start_cpu_time
        print(
            f"{name} transform, dropout {probability}: {wall / STEP_COUNT * 1e3:.0f} ms a step, "
            f"{cpu / STEP_COUNT * 1e3:.0f} ms of CPU"
        )
