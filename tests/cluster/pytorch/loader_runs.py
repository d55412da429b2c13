"""Drives a TorchLoader as a worker does. The releases' code can run this module too."""

import dataclasses
import itertools
import random
from contextlib import closing
from functools import partial

import numpy as np
import torch
from torchdata.stateful_dataloader import StatefulDataLoader

import stepmark.state
from stepmark.data.source import InputContext
from stepmark.integrations.torch import TorchLoader
from tests.cluster.pytorch import loader_kinds as kinds

EPOCH_STEPS = 25
STEP_COUNT = 3 * EPOCH_STEPS
SOURCE_ARGUMENTS = {"endless", "process_local"}


class Run:
    """One generation of a job, with new loader objects. Another rank has max_batches batches."""

    def __init__(self, options, step=0, snapshot=None, state=None, max_batches=None, **context):
        arguments = {name: context.pop(name) for name in context.keys() & SOURCE_ARGUMENTS}
        random.seed(0), np.random.seed(0), torch.manual_seed(0)
        loader = StatefulDataLoader(**{"batch_size": 2, "collate_fn": kinds.collate_ids} | options)
        self.source = TorchLoader(loader, 3, max_batches=max_batches or EPOCH_STEPS, **arguments)
        self.step, self.state, self.reread_count = step, state or {}, 0
        self.snapshot = None
        if "create_origin_finder" in (field.name for field in dataclasses.fields(InputContext)):
            from stepmark.state.loop_state import LoopState

            loop_state = LoopState(self.state, "", lambda _: False)
            context["create_origin_finder"] = loop_state.create_origin_finder
            self._capture_snapshot, restore_snapshot = (
                loop_state.capture_snapshot,
                loop_state.restore_snapshot,
            )
        else:  # A release, which writes a fixture.
            self._capture_snapshot = partial(stepmark.state.capture_state, self.state)
            restore_snapshot = partial(stepmark.state.restore_state, self.state)
        peer_count = b"%d" % (max_batches or EPOCH_STEPS)
        self.source.open(
            InputContext(0, 2, None, lambda own: [own, peer_count], self.count_reads, **context)
        )
        self.source.start(step, snapshot and restore_snapshot(snapshot, 1))

    def count_reads(self, label, done, total):
        self.reread_count += label == "reading the input again"

    def read_until(self, end_step, run_step=lambda step: None):
        """Return each step's records and the job's own random number. Take a snapshot there."""
        results = []
        with closing(self.source):
            for step in range(self.step, end_step):
                batch = self.source.fetch_batch()
                draw = random.random() + np.random.random() + torch.rand(()).item()
                results.append((list(map(float, batch.records or [])), draw))
                self.state["step"] = step + 1
                run_step(step)
            capture = self._capture_snapshot(self.source.get_cursor())
            self.snapshot = memoryview(bytearray(capture.size_bytes))
            capture.write_into(self.snapshot, 1)
        return results


def take_snapshot_at(options, step, **arguments):
    run = Run(options, **arguments)
    run.read_until(step)
    return run.snapshot


def read_with_resumes(create_options, resume_steps, **arguments):
    results, snapshot = [], None
    for step, end_step in itertools.pairwise([0, *resume_steps, STEP_COUNT]):
        run = Run(create_options(), step, snapshot, **arguments)
        results += run.read_until(end_step)
        snapshot = run.snapshot
    return results
