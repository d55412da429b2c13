"""On PYTHONPATH, gates every upload, rotates through WINDOW_VARIANTS, and traces each upload.

A variant is WINDOW:SECONDS:GUARD_SHARE, as in "0:32:0.8,3:32:0.8,3:44:0". WINDOW is
MIN_WINDOW_SIZE, or 0 for unwindowed.py, and SECONDS is the schedule. Attempt n has variant n modulo
their count, so local snapshots must be off. See journal/short-commits.md.
"""

import gzip
import json
import os
import sys
import threading
import time

VARIANTS = os.environ.get("WINDOW_VARIANTS", "").split(",")


def select_variant(attempt):
    from stepmark.parts import messages

    window_size, *settings = map(float, VARIANTS[attempt % len(VARIANTS)].split(":"))
    messages.MIN_WINDOW_SIZE = window_size or 3
    return bool(window_size), *settings


def force_gating():
    from stepmark.coordinator.checkpoint import upload_mode

    upload_mode.UploadModes.choose_gated_seconds = lambda *_: 90.0


def rotate_senders():
    import unwindowed

    from stepmark.agent.node import AgentNode
    from stepmark.parts import gated_sender, upload

    plan_upload = AgentNode._plan_upload
    settings = {}

    def plan_variant(self, action):
        settings.update(generation=action.snapshot.generation, attempt=action.snapshot.attempt)
        return plan_upload(self, action)

    def create_sender(code, streams, transfer):
        has_window, seconds, guard_share = select_variant(settings["attempt"])
        transfer.gating.seconds = 0.0
        if transfer.bytes_per_second:
            transfer.bytes_per_second = code.share_size * len(streams) / seconds
        sender_class = gated_sender.GatedSender if has_window else unwindowed.ObjectSender
        sender = sender_class(code, streams, transfer)
        if has_window and guard_share:
            pause_in_guard(sender, guard_share)
        return trace_sender(sender, **settings)

    AgentNode._plan_upload, upload.GatedSender = plan_variant, create_sender


def pause_in_guard(sender, schedule_share):
    """Only a stream that would not finish in schedule_share of its time sends in the guard."""
    find_free_stream = sender._find_free_stream

    def find_stream(streams):
        if (stream := find_free_stream(streams)) and sender._gate.get_open_seconds() <= 0:
            is_late = sender._get_due_time(schedule_share * stream.sent_bytes) <= time.monotonic()
            return stream if is_late else None
        return stream

    sender._find_free_stream = find_stream


def trace_sender(sender, generation, attempt):
    """A row has a send's time, stream, state of the gate, size and time to its acknowledgement."""
    transfer, gate = sender._transfer, sender._transfer.gating.gate
    send_fragments, chunks, start_time = sender.send_fragments, [], time.time()

    def trace_stream(stream):
        send_ranges, read_reply = stream.send_ranges, stream.read_reply
        pending = []

        def send_traced_ranges(ranges):
            state = 2 if gate.is_any_rank_working() else int(gate.get_open_seconds() <= 0)
            size = send_ranges(ranges)
            chunks.append(
                row := [round(time.time() - start_time, 3), stream.number, state, size, 0]
            )
            pending.append((stream.sent_bytes, row))
            return size

        def read_traced_reply():
            reply = read_reply()
            while pending and pending[0][0] <= stream.granted_bytes - (512 << 10):
                row = pending.pop(0)[1]
                row[-1] = round(time.time() - start_time - row[0], 3)
            return reply

        stream.send_ranges, stream.read_reply = send_traced_ranges, read_traced_reply

    def send_traced_fragments(*arguments):
        cpu_seconds = time.thread_time()
        digest = send_fragments(*arguments)
        entry = {
            "generation": generation,
            "attempt": attempt,
            "variant": VARIANTS[attempt % len(VARIANTS)],
            "start_time": start_time,
            "end_time": time.time(),
            "cpu_seconds": time.thread_time() - cpu_seconds,
            "data_count": sender._code.data_count,
            "holders": [stream.holder.name for stream in sender._streams],
            "forced_bytes": transfer.total_bytes - transfer.gated_bytes,
            "chunks": chunks,
        }
        with open(f"{os.environ['STEPMARK_BENCH_DIRECTORY']}/uploads.gz", "ab") as file:
            file.write(gzip.compress(json.dumps(entry).encode() + b"\n", 1))
        return digest

    for stream in sender._streams:
        trace_stream(stream)
    sender.send_fragments = send_traced_fragments
    return sender


def rotate_receivers():
    import unwindowed

    from stepmark.storage import credits, fragment_server

    receive_fragment, current = fragment_server.FragmentServer._receive_fragment, threading.local()

    def receive_variant(self, connection, request):
        current.attempt = request.fragment.key.attempt
        receive_fragment(self, connection, request)

    def create_receiver(connection, window, poller, check_fence, size):
        if select_variant(current.attempt)[0]:
            return credits.GatedReceiver(connection, window, poller, check_fence, size)
        return unwindowed.GatedReceiver(connection, window.gate, poller, check_fence)

    fragment_server.FragmentServer._receive_fragment = receive_variant
    fragment_server.GatedReceiver = create_receiver


if "stepmark.launch.node_main" in sys.orig_argv and VARIANTS[0]:
    if "coordinator" in sys.orig_argv[-1]:
        force_gating()
    if "agent" in sys.orig_argv[-1]:
        rotate_senders()
    if "storage" in sys.orig_argv[-1]:
        rotate_receivers()
