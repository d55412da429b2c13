"""On PYTHONPATH, gates every upload, and rotates through GATED_SCHEDULES, such as "6:6,3:12".

A schedule gives the steps without a minimum rate, and the steps that the minimum rate takes. Without
the variable it only traces the rounds that each agent sends. See journal/gated-uploads.md.
"""

import array
import os
import sys
import time

SCHEDULES = [text.split(":") for text in os.environ.get("GATED_SCHEDULES", "").split(",") if text]
STEP_SECONDS = 2.15
STORED_BYTES = 500e6


def force_gating():
    from stepmark.coordinator.checkpoint.upload_mode import UploadModes
    from stepmark.coordinator.scheduling import spares

    UploadModes.choose_gated_rate = lambda *_: 20e6
    spares.UPLOAD_INTERVAL_FRACTION = 1.0


def rotate_schedules():
    from stepmark.agent.node import AgentNode

    plan_upload = AgentNode._plan_upload

    def plan_variant(self, action):
        rate, gating = plan_upload(self, action)
        if gating:
            grace_steps, rate_steps = map(int, SCHEDULES[action.snapshot.attempt % len(SCHEDULES)])
            gating.due_time = time.monotonic() + grace_steps * STEP_SECONDS
            rate = STORED_BYTES / rate_steps / STEP_SECONDS
        return rate, gating

    AgentNode._plan_upload = plan_variant


def trace_rounds():
    from stepmark.parts.streams import ObjectSender

    send_round, send_fragments = ObjectSender._send_round, ObjectSender.send_fragments
    values = array.array("d")

    def send_traced_round(self, group, is_open):
        start_time, gated_bytes = time.time(), self._transfer.gated_bytes
        is_working = not self._gating or self._gating.gate.is_any_rank_working()
        send_round(self, group, is_open)
        is_free = self._transfer.gated_bytes > gated_bytes
        values.extend((start_time, time.time(), len(group.streams), is_open, is_working, is_free))

    def send_traced_fragments(self, *arguments):
        digest = send_fragments(self, *arguments)
        with open(f"{os.environ['STEPMARK_BENCH_DIRECTORY']}/rounds", "ab") as file:
            values.tofile(file)
        del values[:]
        return digest

    ObjectSender._send_round, ObjectSender.send_fragments = send_traced_round, send_traced_fragments


if "stepmark.launch.node_main" in sys.orig_argv:
    if "coordinator" in sys.orig_argv[-1] and SCHEDULES:
        force_gating()
    if "agent" in sys.orig_argv[-1]:
        trace_rounds()
        if SCHEDULES:
            rotate_schedules()
