"""A Gibbs sampler imputes masked values, and adapts its proposal from the first 125 draws."""

# changed_names = ["trace"]

from types import SimpleNamespace

import numpy as np
from project.regression import emit_values, generate_rows


def train(worker):
    observations = np.ma.masked_greater(generate_rows(np.arange(16)), 0.9)
    completed = observations.filled(0)
    chain = SimpleNamespace(mean=np.zeros(5), factor=np.eye(5) / 4, rng=np.random.default_rng(0))
    trace = np.ma.masked_all((140, 5))
    for step in worker.steps({"chain": chain, "completed": completed}, range(140)):
        draws = chain.rng.normal(chain.mean, size=completed.shape)
        np.copyto(completed, draws, where=observations.mask)
        proposal = chain.mean + chain.factor @ chain.rng.normal(size=5)
        log_ratio = ((completed - chain.mean) ** 2 - (completed - proposal) ** 2).sum() / 2
        if np.log(chain.rng.random()) < log_ratio:
            chain.mean = proposal
        trace[step] = chain.mean
        if step == 125:
            chain.factor = np.diag(trace.std(0).filled(1))
        emit_values(worker, step, chain.mean)
