"""One bit of each snapshot changes after the worker's copy, before the agent has digested it."""

import time

import numpy as np

from stepmark.state.snapshot.capture import Capture

write_into = Capture.write_into


def write_and_corrupt(capture, buffer, *arguments):
    write_into(capture, buffer, *arguments)
    buffer[bytes(buffer).index(np.full(4, np.pi).tobytes())] ^= 1


Capture.write_into = write_and_corrupt


def train(worker):
    for _ in worker.steps({"weights": np.full(4, np.pi)}, range(1_000_000)):
        time.sleep(0.01)
