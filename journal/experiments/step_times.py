"""Times DDP and FSDP2 steps under Stepmark and under torchrun with Gloo, in alternating runs.

python journal/experiments/step_times.py [--repeats 3] [STRATEGY:MODEL:RANKS ...]

Both run the same function with one thread for each rank. A figure is the mean time from one step to
the next after the warm-up, so it includes Stepmark's loop and replay check. The models have random
weights, and `distilgpt2` has the configuration of that model. Snapshots are left out.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard
from transformers import GPT2Config, GPT2LMHeadModel

# The configuration, the batch's shape, and the counts of warm-up steps and of timed steps.
# The warm-up outlasts the imports of the standby processes.
MODELS = {
    "distilgpt2": ({"n_layer": 6}, (2, 128), 2, 5),
    "small": ({"n_layer": 4, "n_embd": 128, "n_head": 4, "vocab_size": 2048}, (8, 64), 40, 50),
}
CASES = [f"{s}:{model}:{ranks}" for model in MODELS for s in ("ddp", "fsdp") for ranks in (3, 4)]


def run_steps(iterate_steps):
    strategy, name, _ = os.environ["STEP_TIMES_CASE"].split(":")
    config, batch_shape, warmup_count, timed_count = MODELS[name]
    torch.manual_seed(0)
    model = GPT2LMHeadModel(GPT2Config(**config, use_cache=False, bos_token_id=0, eos_token_id=0))
    if strategy == "ddp":
        model = torch.nn.parallel.DistributedDataParallel(model)
    else:
        for module in (*model.transformer.h, model):
            fully_shard(module)
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-4)
    torch.manual_seed(dist.get_rank())
    start_times = []
    state = {"model": model, "optimizer": optimizer}
    for step in iterate_steps(state, range(warmup_count + timed_count + 1)):
        start_times.append(time.perf_counter())
        if step == warmup_count + timed_count:
            continue  # This step only ends the last interval.
        tokens = torch.randint(2048, batch_shape)
        model(tokens, labels=tokens).loss.backward()
        optimizer.step()
        optimizer.zero_grad()
    if dist.get_rank() == 0:
        seconds = (start_times[-1] - start_times[warmup_count]) / timed_count
        Path(os.environ["STEP_TIMES_RESULT"]).write_text(str(seconds))


def train(worker):
    from stepmark.integrations.torch import init_process_group

    init_process_group(worker)
    run_steps(worker.steps)


def measure_step(case, launcher):
    rank_count = case.rpartition(":")[2]
    with tempfile.TemporaryDirectory() as directory:
        if launcher == "stepmark":
            command = ["stepmark", "run", f"{__file__}:train", f"--workers={rank_count}"]
            command += [f"--dir={directory}/run", "--checkpoint-seconds=3600"]
            command += ["--no-local-snapshots", "--no-trial-restore"]
        else:
            command = ["torch.distributed.run", f"--nproc-per-node={rank_count}", "--standalone"]
            command += ["--local-addr=127.0.0.1", __file__]
        result_path = Path(directory, "seconds")
        environment = {"STEP_TIMES_CASE": case, "STEP_TIMES_RESULT": str(result_path)}
        environment |= {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo"}
        process = subprocess.run(
            [sys.executable, "-m", *command], env=os.environ | environment, capture_output=True
        )
        if process.returncode:
            sys.exit(process.stderr.decode())
        return float(result_path.read_text())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=CASES)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    print("case: Stepmark ms / Gloo ms = ratio, for each pair of runs")
    for case in arguments.cases:
        pairs = [
            [1e3 * measure_step(case, launcher) for launcher in ("stepmark", "torchrun")]
            for _ in range(arguments.repeats)
        ]
        print(f"{case}:", ", ".join(f"{a:.0f}/{b:.0f} = {a / b:.2f}" for a, b in pairs), flush=True)


if __name__ == "__main__" and "STEP_TIMES_CASE" in os.environ:
    dist.init_process_group("gloo")
    run_steps(lambda _state, steps: steps)
    dist.destroy_process_group()
elif __name__ == "__main__":
    main()
