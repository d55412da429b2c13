"""On PYTHONPATH, gates every upload, and rotates through GATED_VARIANTS, such as "32:1,24:0".

A variant gives the longest duration in seconds, and 0 if no sender observes its guard. Without the
variable it only traces the rounds that each agent sends. See journal/gated-uploads.md.
"""

import array
import os
import sys
import time

VARIANTS = [text.split(":") for text in os.environ.get("GATED_VARIANTS", "").split(",") if text]
STORED_BYTES = 500e6


def force_gating():
    from stepmark.coordinator.checkpoint.upload_mode import UploadModes
    from stepmark.coordinator.scheduling import spares

    UploadModes.choose_gated_rate = lambda *_: 20e6
    spares.UPLOAD_INTERVAL_FRACTION = 1.0


def rotate_variants():
    from stepmark.agent.node import AgentNode

    plan_upload = AgentNode._plan_upload

    def plan_variant(self, action):
        rate, gating = plan_upload(self, action)
        if gating:
            seconds, has_guard = map(int, VARIANTS[action.snapshot.attempt % len(VARIANTS)])
            vars(gating.gate).pop("get_open_seconds", None)
            if not has_guard:
                gating.gate.get_open_seconds = lambda: 1 - 2 * gating.gate.is_any_rank_working()
            rate = 2 * STORED_BYTES / seconds
        return rate, gating

    AgentNode._plan_upload = plan_variant


def trace_rounds():
    from stepmark.parts.streams import ObjectSender

    send_round, send_fragments = ObjectSender._send_round, ObjectSender.send_fragments
    values = array.array("d")

    def send_traced_round(self, group, is_free):
        start_time, gate = time.time(), self._gating and self._gating.gate
        state = (gate.get_open_seconds() > 0, gate.is_any_rank_working()) if gate else (0, 1)
        send_round(self, group, is_free)
        values.extend((start_time, time.time(), len(group.streams), *state, is_free))

    def send_traced_fragments(self, *arguments):
        digest = send_fragments(self, *arguments)
        with open(f"{os.environ['STEPMARK_BENCH_DIRECTORY']}/rounds", "ab") as file:
            values.tofile(file)
        del values[:]
        return digest

    ObjectSender._send_round, ObjectSender.send_fragments = send_traced_round, send_traced_fragments


if "stepmark.launch.node_main" in sys.orig_argv:
    if "coordinator" in sys.orig_argv[-1] and VARIANTS:
        force_gating()
    if "agent" in sys.orig_argv[-1]:
        trace_rounds()
        if VARIANTS:
            rotate_variants()
