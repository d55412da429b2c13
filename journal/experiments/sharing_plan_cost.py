"""The leader's CPU time and received bytes for one sharing plan of parts of 500 MB.

The first half of each part is common. The rest is equal on all ranks, or differs on each.
Usage: python journal/experiments/sharing_plan_cost.py WORLD_SIZE...
"""

import itertools
import os
import sys
import time

from msgspec.structs import replace

from stepmark.coordinator.checkpoint.sharing import SharingPlanner
from stepmark.parts.blocks import BLOCK_BYTES
from stepmark.parts.units import encode_unit_id
from stepmark.protocol.agent import Seal, Snapshot, Upload

BLOCK_COUNT = 2000
SNAPSHOT = Snapshot(1, 1, 1, BLOCK_COUNT * BLOCK_BYTES, 0, 0, 0, False, False, {})


def create_upload(body):
    seal = Seal(b"", b"", b"%0128d" % 0 + (body * 8 or b"%0128d" % 1))
    has_digest = hasattr(seal, "body_digest")  # To compare with an earlier checkout.
    return Upload(
        SNAPSHOT, seal=replace(seal, body_digest=body or b"equal") if has_digest else seal
    )


def measure_plan(world_size, is_equal):
    bodies = [b"" if is_equal else os.urandom(16) for _ in range(world_size)]
    planner, uploads, durations = SharingPlanner(), list(map(create_upload, bodies)), []
    while not planner.is_complete:
        start_time = time.thread_time()
        planner.update_plan(uploads)
        durations.append(time.thread_time() - start_time)
        for rank, plan in planner.plans.items() if len(durations) == 1 else ():
            count, size = BLOCK_COUNT // plan.stride, plan.stride * BLOCK_BYTES
            names = (b"%d %s" % (i, bodies[rank] * (2 * i >= count)) for i in range(count))
            unit_ids = b"".join(encode_unit_id(name, size) for name in names)
            uploads[rank] = replace(uploads[rank], unit_ids=unit_ids)
    assert all(planner.plans[rank].contents for rank in range(world_size))
    megabytes = sum(len(upload.unit_ids) for upload in uploads) / 1e6
    print(f"{world_size=} {is_equal=} {megabytes=:.1f} {sum(durations)=:.2f} {max(durations)=:.2f}")


if __name__ == "__main__":
    for arguments in itertools.product(map(int, sys.argv[1:]), (True, False)):
        measure_plan(*arguments)
