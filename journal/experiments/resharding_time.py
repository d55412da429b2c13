"""Times a resize of FSDP2 with Adam beside a cold restore and DCP's load. See ../resharding.md.

Usage: python resharding_time.py DIRECTORY [OLD_COUNT NEW_COUNT MEGABYTES_PER_RANK REPEATS]

Each run starts with its files out of the page cache, and checks every restored element. It reports
the seconds from the launch, and from the end of the slowest rank's set-up, until all are restored.
"""

import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.fsdp import fully_shard

WIDTH = 4096
ROW_COUNT = 2050
"""No tested worker count divides it."""


def create_state(layer_count):
    with torch.device("meta"):
        model = nn.Sequential(
            *(nn.Linear(WIDTH, ROW_COUNT, bias=False) for _ in range(layer_count))
        )
    for module in (*model, model):
        fully_shard(module)
    model.to_empty(device="cpu")
    for parameter in model.parameters():
        parameter.detach().zero_()
    return {"model": model, "optimizer": torch.optim.Adam(model.parameters(), foreach=False)}


def iterate_shards(state):
    """Yield each local tensor, and incompressible values that depend on its global indexes."""
    first_row = dist.get_rank() * -(-ROW_COUNT // dist.get_world_size())
    for index, parameter in enumerate(state["model"].parameters()):
        entry = state["optimizer"].state[parameter]
        for seed, tensor in enumerate(
            [parameter, entry["exp_avg"], entry["exp_avg_sq"]], 3 * index
        ):
            local = tensor.detach().to_local()
            generator = torch.Generator().manual_seed(seed)
            rows, columns = (torch.rand(n, generator=generator) for n in (ROW_COUNT, WIDTH))
            yield local, rows[first_row : first_row + len(local), None] * columns


def report_restore(state, directory, setup_end_time, load_start_time=None):
    times = [setup_end_time, load_start_time or setup_end_time, time.time()]
    dist.barrier()
    assert all(torch.equal(*pair) for pair in iterate_shards(state))
    (Path(directory) / f"{dist.get_rank()}.tmp").write_text(json.dumps(times))
    os.rename(f"{directory}/{dist.get_rank()}.tmp", f"{directory}/{dist.get_rank()}.json")


def train(worker):
    from stepmark.integrations.torch import init_process_group

    init_process_group(worker)
    state = create_state(int(worker.args[0]))
    setup_end_time = time.time()
    for step in worker.steps(state, range(2), save_variables=False):
        if step:
            report_restore(state, os.environ["REPORT_DIRECTORY"], setup_end_time)
            time.sleep(600)
        for parameter in state["model"].parameters():
            parameter.grad = torch.zeros_like(parameter)
        state["optimizer"].step()
        state["optimizer"].zero_grad()
        for local, values in iterate_shards(state):
            local.copy_(values)
        worker.finish()


def load_dcp(rank, world_size, layer_count, source, directory):
    store = f"file://{directory}/store"
    dist.init_process_group("gloo", store, world_size=int(world_size), rank=int(rank))
    state = create_state(int(layer_count))
    dist.barrier()
    setup_end_time = time.time()
    model_state, optimizer_state = get_state_dict(*state.values())  # It allocates Adam's state.
    dist.barrier()
    load_start_time = time.time()
    dcp.load({"model": model_state, "optimizer": optimizer_state}, checkpoint_id=source)
    set_state_dict(*state.values(), model_state_dict=model_state, optim_state_dict=optimizer_state)
    report_restore(state, directory, setup_end_time, load_start_time)


def evict_files(directory):
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def time_commands(name, commands, rank_count, directory):
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    environment = os.environ | {"REPORT_DIRECTORY": str(directory), "OMP_NUM_THREADS": "1"}
    environment["GLOO_SOCKET_IFNAME"] = "lo"
    start_time = time.time()
    with (directory.parent / f"{name}.log").open("wb") as log:
        processes = [subprocess.Popen(c, env=environment, stdout=log, stderr=log) for c in commands]
    try:
        while len(paths := list(directory.glob("*.json"))) < rank_count:
            assert not any(process.poll() for process in processes), f"{name} failed"
            assert time.time() < start_time + 200, f"{name} timed out"
            time.sleep(0.2)
    finally:
        for process in processes:
            process.kill()
            process.wait()
    setup_end, load_start, end = map(
        max, zip(*(json.loads(path.read_text()) for path in paths), strict=True)
    )
    load = os.getloadavg()[0]
    print(
        f"{name}: {end - start_time:.2f} s, {end - setup_end:.2f} s after set-up, "
        f"{end - load_start:.2f} s without get_state_dict, load {load:.0f}"
    )


def main(root, old_count=16, new_count=12, megabytes=400, repeats=3):
    layer_count = str(round(old_count * megabytes * 1e6 / (12 * WIDTH * ROW_COUNT)))
    stepmark = [sys.executable, "-m", "stepmark"]

    def create_command(directory, count, *options):
        options = ["--dir", directory, f"--workers={count}", "--storage-nodes=8", *options]
        return [*stepmark, "run", f"{__file__}:train", *options, "--", layer_count]

    saved, copy, export, reports = (root / name for name in ("saved", "copy", "dcp", "reports"))
    if not export.exists():
        subprocess.run(create_command(saved, old_count, "--no-trial-restore"), check=True)
        start_time = time.time()
        subprocess.run([*stepmark, "export", export, "--format=dcp", "--dir", saved], check=True)
        print(f"export: {time.time() - start_time:.1f} s")
    resume = ["--continue-after=1", "--no-trial-restore", "--allow-change=code"]
    for _ in range(repeats):
        for name, count in (("cold restore", old_count), ("resize", new_count)):
            shutil.copytree(saved, copy)
            evict_files(copy)
            options = [*resume, *["--allow-change=workers"] * (count != old_count)]
            time_commands(name, [create_command(copy, count, *options)], count, reports)
            time.sleep(2)  # The killed launcher's children exit.
            shutil.rmtree(copy)
        evict_files(export)
        arguments = [str(new_count), layer_count, export, reports]
        commands = [
            [sys.executable, __file__, "--dcp", str(r), *arguments] for r in range(new_count)
        ]
        time_commands("DCP", commands, new_count, reports)


if __name__ == "__main__":
    if sys.argv[1] == "--dcp":
        load_dcp(*sys.argv[2:])
    else:
        main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
