"""A job that prints its label in each step."""

import time


def train(worker):
    label, step_count = worker.args
    for step in worker.steps({}, range(int(step_count))):
        print(label, step, flush=True)
        time.sleep(0.02)
