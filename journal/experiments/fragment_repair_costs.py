"""Measures three ways to replace one fragment of 400 MB in 32+8, with all nodes in one process.

Run it from the repository's root: python -m journal.experiments.fragment_repair_costs
"""

import os
import tempfile
import time
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from stepmark.agent.actions import StartRewrite
from stepmark.agent.transfers import Transfers
from stepmark.parts.transfer import Transfer
from stepmark.protocol.agent import AgentDirective, FragmentReplacement, Placement, Rewrite
from stepmark.protocol.config import JobConfig
from stepmark.quorum.record import ObjectKey
from tests.unit.agent.test_repair_node import create_config
from tests.unit.storage.fragment_cluster import CREDENTIALS, GENERATION, JOB_ID, FragmentCluster


def measure_repairs(storage: FragmentCluster, directory: str) -> None:
    holders = tuple(storage.holders)
    stored = storage.upload_object(os.urandom(400_000_000), holders[:40], 8, data_fragments=32)
    config = replace(
        create_config("agent"), credentials=CREDENTIALS, data_dir=directory, job=JobConfig()
    )
    transfers, placement = Transfers(config, []), Placement(holders[1:], 8, max_data_count=32)
    for attempt, kind in enumerate(("whole", "rebuild", "copy") * 3, 100):
        sources = holders if kind == "copy" else (replace(holders[0], address=None), *holders[1:])
        replacement = FragmentReplacement((0,), holders[40:], kind == "copy")
        rewrite = Rewrite(
            ObjectKey(GENERATION, attempt, 0, "part"), (stored,), (stored.size,), sources, None
        )
        rewrite = rewrite if kind == "whole" else replace(rewrite, replacement=replacement)
        transfers.apply_directive(AgentDirective(GENERATION, job_id=JOB_ID, rewrite=rewrite), [])
        transfer, start_time, cpu_time = Transfer(JOB_ID), time.monotonic(), time.process_time()
        result = transfers.rewrite_object(StartRewrite(rewrite, placement), transfer)
        assert result.stored, result.error
        print(
            f"{kind}: {transfer.total_bytes / 1e6:.0f} MB, {time.monotonic() - start_time:.2f} s, "
            f"{time.process_time() - cpu_time:.2f} s of CPU time"
        )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as path, closing(FragmentCluster(Path(path), 41)) as cluster:
        measure_repairs(cluster, path)
