"""On PYTHONPATH, gates every upload, and rotates through GATED_VARIANTS, such as "32,24".

A variant gives the longest duration in seconds. Without the
variable it only traces the rounds that each agent sends.
With SLOW_FROM_STEP, this machine then does 40% more work. See journal/gated-uploads.md.
"""

import array
import itertools
import os
import sys
import time

VARIANTS = [float(text) for text in os.environ.get("GATED_VARIANTS", "").split(",") if text]


def force_gating():
    from stepmark.coordinator.checkpoint.upload_mode import UploadModes
    from stepmark.coordinator.scheduling import spares

    UploadModes.choose_gated_seconds = lambda *_: 25.0
    spares.UPLOAD_INTERVAL_FRACTION = 1.0


def rotate_variants():
    from stepmark.agent.node import AgentNode

    plan_upload = AgentNode._plan_upload

    def plan_variant(self, action):
        rate, gating = plan_upload(self, action)
        if gating:
            gating.seconds = VARIANTS[action.snapshot.attempt % len(VARIANTS)]
        return rate, gating

    AgentNode._plan_upload = plan_variant


def trace_rounds():
    from stepmark.parts.gated_sender import GatedSender

    send_round, send_fragments = GatedSender._send_chunk, GatedSender.send_fragments
    values = array.array("d")

    def send_traced_round(self, stream, is_free):
        start_time, gate = time.time(), self._gating and self._gating.gate
        state = (gate.get_open_seconds() > 0, gate.is_any_rank_working()) if gate else (0, 1)
        send_round(self, stream, is_free)
        values.extend((start_time, time.time(), 1, *state, is_free))

    def send_traced_fragments(self, *arguments):
        digest = send_fragments(self, *arguments)
        with open(f"{os.environ['STEPMARK_BENCH_DIRECTORY']}/rounds", "ab") as file:
            values.tofile(file)
        del values[:]
        return digest

    GatedSender._send_chunk, GatedSender.send_fragments = send_traced_round, send_traced_fragments


def add_work(first_step):
    from stepmark.bench import workload

    run_work, steps = workload.run_work, itertools.count()

    def run_more_work(spec):
        workload.run_hash_rounds(int(0.4 * spec.hash_rounds) * (next(steps) >= first_step))
        return run_work(spec)

    workload.run_work = run_more_work


if "stepmark.worker.main" in sys.orig_argv and "SLOW_FROM_STEP" in os.environ:
    add_work(int(os.environ["SLOW_FROM_STEP"]))
if "stepmark.launch.node_main" in sys.orig_argv:
    if "coordinator" in sys.orig_argv[-1] and VARIANTS:
        force_gating()
    if "agent" in sys.orig_argv[-1]:
        trace_rounds()
        if VARIANTS:
            rotate_variants()
