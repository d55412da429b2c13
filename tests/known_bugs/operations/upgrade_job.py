"""operator_job, with a set-up that fails if SETUP_FAILS is set."""

import os

import operator_job


def train(worker):
    if os.environ.get("SETUP_FAILS"):
        raise ModuleNotFoundError("No module named 'tokenizers'")
    operator_job.train(worker)
