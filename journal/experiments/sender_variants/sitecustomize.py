"""Gives each rank another way to send in each checkpoint, to find what delays its own step.

Put this directory on PYTHONPATH and name the variants in SENDER_VARIANTS. A variant joins settings
with "+": idle (SCHED_IDLE), pin (the step on the last core, the upload on the first), roundKIB and
rateMB. Run this file on the gathered timings and events for the result. It needs root.
"""

import os
import sys
from collections import defaultdict
from pathlib import Path
from statistics import fmean, stdev

VARIANTS = os.environ.get("SENDER_VARIANTS", "default").split(",")


def get_variant(attempt, rank):
    return VARIANTS[(attempt + rank) % len(VARIANTS)]


def patch_agent():
    from stepmark.agent.transfers import Transfers
    from stepmark.parts import upload
    from stepmark.protocol.process import list_children

    upload_part, cores = Transfers.upload_part, sorted(os.sched_getaffinity(0))

    def upload_variant(self, action, transfer):
        settings = get_variant(action.snapshot.attempt, action.rank).split("+")
        numbers = {s.rstrip("0123456789"): s.lstrip("abcdefghijklmnopqrstuvwxyz") for s in settings}
        policy = os.SCHED_IDLE if "idle" in settings else os.SCHED_OTHER
        os.sched_setscheduler(0, policy, os.sched_param(0))
        os.sched_setaffinity(0, cores[:1] if "pin" in settings else cores)
        worker_pid = list_children(os.getpid())[0]
        os.sched_setaffinity(worker_pid, cores[-1:] if "pin" in settings else cores)
        upload.ROUND_BYTES = int(numbers.get("round", 512)) << 10
        if "rate" in numbers and transfer.bytes_per_second:
            transfer.bytes_per_second = 1e6 * int(numbers["rate"])
        return upload_part(self, action, transfer)

    Transfers.upload_part = upload_variant


def print_delays(directory):
    from stepmark.bench.cost import find_cycles
    from stepmark.bench.run_log import read_run_log

    log, samples = read_run_log(directory), defaultdict(list)
    for cycle in find_cycles(log, log.compute_periods()):
        for rank in range(log.starts[0].world_size):
            busy, quiet = (
                [step for period in periods for step in period.ranks if step.rank == rank]
                for periods in (cycle.busy, cycle.baseline)
            )
            for name in ("work_seconds", "work_cpu_seconds"):
                means = [fmean(getattr(step, name) for step in steps) for steps in (busy, quiet)]
                key = (get_variant(cycle.commit["attempt"], rank), name)
                samples[key].append(len(busy) * (means[0] - means[1]))
    for (variant, name), values in sorted(samples.items()):
        error = stdev(values) / len(values) ** 0.5
        print(f"{variant:22} {name:17} {fmean(values):.3f} +- {error:.3f} n={len(values)}")


if __name__ == "__main__":
    print_delays(Path(sys.argv[1]))
elif "stepmark.launch.node_main" in sys.orig_argv and "agent" in sys.orig_argv[-1]:
    patch_agent()
