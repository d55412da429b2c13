"""Changes how each checkpoint of one run is uploaded, and logs the CPU time of the transfers.

single_machine.py puts this directory on PYTHONPATH. Attempt i uses variant i modulo their count.
A variant joins settings with "+": niceN, idle, batch, rateMB, unpaced, roundKIB, nodigest, nodelta,
noread (holders check only trailers). Raising a thread's priority again needs root. nodigest is a
bound: its parts cannot be restored.
"""

import json
import os
import sys
import threading
import time


def get_settings(attempt):
    variants = os.environ["UPLOAD_VARIANTS"].split(",")
    return variants[attempt % len(variants)].split("+")


def get_number(settings, prefix, default):
    return next((int(s.removeprefix(prefix)) for s in settings if s.startswith(prefix)), default)


def set_priority(settings):
    policies = {"idle": os.SCHED_IDLE, "batch": os.SCHED_BATCH}
    policy = next((policies[name] for name in settings if name in policies), os.SCHED_OTHER)
    os.sched_setscheduler(0, policy, os.sched_param(0))
    os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), get_number(settings, "nice", 10))


def call_and_log(role, attempt, function, *arguments):
    start_seconds = time.thread_time()
    result = function(*arguments)
    with open(os.environ["UPLOAD_CPU_LOG"], "a") as log:
        log.write(json.dumps([role, attempt, time.thread_time() - start_seconds]) + "\n")
    return result


def patch_agent():
    from stepmark.agent import part_upload, transfers
    from stepmark.parts import blocks, upload

    upload_part, round_bytes = transfers.Transfers.upload_part, upload.ROUND_BYTES
    delta_fraction = part_upload.MAX_DELTA_FRACTION
    compute_digests = blocks.BlockView.compute_block_digests

    def skip_large_digests(view):
        count = view.size // blocks.BLOCK_BYTES
        return [os.urandom(16)] * count if count > 100 else compute_digests(view)

    def upload_variant(self, action, transfer):
        attempt = action.snapshot.attempt
        if (settings := get_settings(attempt)) != ["default"]:
            transfers.lower_thread_priority = lambda: set_priority(settings)
        if rate := get_number(settings, "rate", 0):
            transfer.bytes_per_second = rate * 1e6
        if "unpaced" in settings:
            transfer.bytes_per_second = None
        part_upload.MAX_DELTA_FRACTION = 0 if "nodelta" in settings else delta_fraction
        upload.ROUND_BYTES = get_number(settings, "round", round_bytes >> 10) << 10
        blocks.BlockView.compute_block_digests = (
            skip_large_digests if "nodigest" in settings else compute_digests
        )
        return call_and_log("send", attempt, upload_part, self, action, transfer)

    transfers.Transfers.upload_part = upload_variant


def patch_storage():
    from stepmark.storage import fragment_server, fragment_store

    write_fragment = fragment_server.FragmentServer._serve_write

    def write_variant(self, connection, request):
        attempt = request.fragment.key.attempt
        if (settings := get_settings(attempt)) != ["default"]:
            fragment_server.lower_thread_priority = lambda: set_priority(settings)
        return call_and_log("receive", attempt, write_fragment, self, connection, request)

    fragment_server.FragmentServer._serve_write = write_variant
    is_intact = fragment_store.FragmentStore.is_intact

    def verify_variant(self, fragment, check_data=True, *arguments):
        attempt = fragment.key.attempt
        check_data = check_data and "noread" not in get_settings(attempt)
        return call_and_log("verify", attempt, is_intact, self, fragment, check_data, *arguments)

    fragment_store.FragmentStore.is_intact = verify_variant


def patch_launcher():
    from functools import partial

    from stepmark.bench import local_run
    from stepmark.transport.handshake import TlsFiles

    tls = TlsFiles(*json.loads(os.environ["UPLOAD_TLS_FILES"]))
    local_run.plan_local_cluster = partial(local_run.plan_local_cluster, tls=tls)


if "stepmark.launch.node_main" in sys.orig_argv:
    if "agent" in sys.orig_argv[-1]:
        patch_agent()
    elif "storage" in sys.orig_argv[-1]:
        patch_storage()
elif "bench" in sys.orig_argv and "UPLOAD_TLS_FILES" in os.environ:
    patch_launcher()
