"""Measures what storing common content once gains and costs. See journal/shared-content.md.

python -m journal.experiments.shared_content run KIND RANKS STORAGE_NODES ROUNDS
python -m journal.experiments.shared_content plan
torchrun --standalone --nproc-per-node 3 -m journal.experiments.shared_content pytorch DIRECTORY
"""

import statistics
import sys
import tempfile
import time
import zlib
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from stepmark.coordinator.checkpoint.sharing import SharingPlanner
from stepmark.parts.blocks import BlockView
from stepmark.parts.coding import choose_data_count
from stepmark.parts.extents import ExtentList, find_remainder
from stepmark.parts.units import list_units, sample_digests
from stepmark.protocol.agent import Seal, Snapshot, Upload
from stepmark.quorum.record import SharedReference
from stepmark.reader.job import Job
from tests.unit.state.helpers import capture_state

STATE_WORDS = 12_500_000


def train(worker):
    seed = worker.rank if worker.args[0] == "distinct" else 0
    state = {"values": np.random.PCG64(seed).random_raw(STATE_WORDS)}
    for step in worker.steps(state, range(int(worker.args[1]))):
        state["values"] += np.uint64(1 + step)


def measure_run(kind, rank_count, storage_nodes, variant):
    from tests.cluster.harness import Cluster, run_command
    from tests.cluster.pytorch.test_shared_content import TARGET

    target = f"{__file__}:train" if kind in ("equal", "distinct") else TARGET
    options = {"workers": rank_count, "storage_nodes": storage_nodes, "checkpoint_steps": 1}
    environment = {"PYTHONPATH": str(Path(__file__).parent / "ablations"), "ABLATIONS": variant}
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "run")

        def run_job():
            exit_code = cluster.start(
                target, kind, 3, environment=environment, **options
            ).process.wait()
            assert exit_code == 0, cluster.read_log()

        run_job()
        with closing(Job.open_directory(cluster.run_dir)) as job:
            record = job.get_view().record
            cpu_time = time.process_time()
            job.get_view().read_part(1)
            read_seconds = time.process_time() - cpu_time
        run_command("rollback", "--dir", cluster.run_dir, "--step", record.checkpoints[0].step)
        start_time = time.time()
        run_job()
        commits, state_size = cluster.read_events("commit"), record.checkpoints[-1].parts[0].size
        latency = statistics.median(commit["commit_latency_seconds"] for commit in commits)
        print(
            f"{kind} ranks={rank_count} {variant or 'default'}: state={state_size}",
            f"stored={commits[-1]['stored_bytes']}",
            f"({commits[-1]['stored_bytes'] / state_size:.3f}x)",
            f"own={record.checkpoints[-1].parts[1].base.size} L={latency:.2f}",
            f"cold_restart={cluster.read_events('running')[-1]['time'] - start_time:.2f}",
            f"read_cpu={read_seconds:.2f}",
            f"record={len(msgspec.msgpack.encode(record))}",
            flush=True,
        )


def compute_stored_bytes(size, node_count):
    return size * (1 + 2 / choose_data_count(size, node_count, 2, 8))


def measure_plans():
    """Plan real snapshots of a 400 MB GPT-2 state, with 2 more storage nodes than ranks."""
    import torch
    from transformers import GPT2Config, GPT2LMHeadModel

    model = GPT2LMHeadModel(GPT2Config(vocab_size=11_000, n_embd=512, n_layer=6, n_head=8))
    optimizer = create_optimizer(model)
    memory, uploads, units = memoryview(bytearray(420 << 20)), [], []

    def capture_part(rank):
        generator = torch.Generator().manual_seed(rank)
        torch.manual_seed(rank)
        np.random.seed(rank)
        own = {"generator": generator, "loss": torch.rand(()), "counts": np.full(100 + rank, rank)}
        capture = capture_state(own | {"model": model, "optimizer": optimizer})
        capture.write_into(memory, 1)
        return memory[: capture.size_bytes]

    for part in map(capture_part, range(512)):
        digests = BlockView(part).compute_block_digests()
        times = [time.thread_time()]
        seal = Seal(b"", b"", sample_digests(digests))
        times.append(time.thread_time())
        units.append(list_units(part, digests, 1))
        times.append(time.thread_time())
        uploads.append(Upload(Snapshot(1, 1, 1, len(part), 0, 0, 0, False, False, {}), seal=seal))
    print(f"state={len(part)} CPU seconds of an agent's sample and unit ids: {np.diff(times)}")
    for count in (8, 64, 512):
        planner, start_time = SharingPlanner(), time.thread_time()
        planner.update_plan(uploads[:count])
        sample_seconds = time.thread_time() - start_time
        listed = [replace(uploads[r], unit_ids=b"".join(units[r])) for r in range(count)]
        start_time = time.thread_time()
        planner.update_plan(listed)
        plan_seconds, total = time.thread_time() - start_time, 0
        for rank, plan in planner.plans.items():
            extents, references = list(units[rank].values()), []
            for content in plan.contents:
                located = ExtentList(
                    e for low, high in content.unit_ranges for e in extents[low:high]
                )
                references.append(SharedReference(0, located.extents))
                if content.share_index is not None:
                    size = located.size - content.share_index * content.share_size
                    total += compute_stored_bytes(min(content.share_size, size), count + 2)
            if rank % 8 == 0:  # The next 7 ranks are taken to have a remainder of this size.
                part = capture_part(rank)
                view = find_remainder(len(part), references).create_view(part)
                own_size = len(zlib.compress(view.read_range(0, view.size)))
            total += compute_stored_bytes(own_size, count + 2)
        print(
            f"ranks={count} stored={total / len(part):.3f}x own={own_size}",
            f"report={len(listed[0].unit_ids)} {sample_seconds=:.4f} {plan_seconds=:.3f}",
        )


def create_optimizer(model):
    """Return AdamW after one step."""
    import torch

    optimizer = torch.optim.AdamW(model.parameters())
    model(torch.arange(4)[None]).logits.square().mean().backward()
    optimizer.step()
    return optimizer


def save_with_pytorch(directory):
    import torch.distributed.checkpoint

    from tests.cluster.pytorch.replicated_job import create_model

    torch.distributed.init_process_group("gloo")
    model = torch.nn.parallel.DistributedDataParallel(create_model("distilgpt2"))
    state = {"optimizer": create_optimizer(model).state_dict(), "model": model.state_dict()}
    torch.distributed.checkpoint.save(state, checkpoint_id=directory)
    print(sum(path.stat().st_size for path in Path(directory).iterdir()))


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["run", kind, rank_count, storage_nodes, round_count]:
            for variant in ("", "no_deduplication") * int(round_count):
                measure_run(kind, int(rank_count), int(storage_nodes), variant)
        case ["plan"]:
            measure_plans()
        case ["pytorch", directory]:
            save_with_pytorch(directory)
        case _:
            sys.exit(__doc__)
