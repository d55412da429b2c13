"""Jobs with a long set-up that does not depend on the rank, for prestart.py.

$SETUP_SECONDS is slept. Steps sleep 0.1 s while the file
$STEP_LOG.slow exists. $JOB_KIND is numpy, ddp, compile or warm-compile.
"""

import argparse
import hashlib
import os
import time

import numpy as np

JOB_KIND = os.environ["JOB_KIND"]
if JOB_KIND != "numpy":
    import torch

    from stepmark.integrations.torch import init_process_group


def run_setup():
    time.sleep(float(os.environ.get("SETUP_SECONDS", 0)))


def end_step(worker, step, result):
    if worker.rank == 0:
        worker.emit(f"{step} {hashlib.sha256(result).hexdigest()[:16]}\n".encode())
        if path := os.environ.get("STEP_LOG"):
            with open(path, "a") as file:
                file.write(f"{step} {time.time():.4f} {os.getpid()}\n")
    time.sleep(0.1 * os.path.exists(f"{os.environ.get('STEP_LOG')}.slow"))


def train_numpy(worker, options):
    run_setup()
    state = {"values": np.random.PCG64(worker.rank).random_raw(options.state_mb << 17)}
    for step in worker.steps(state, range(options.steps)):
        state["values"] *= 6364136223846793005
        total = worker.all_reduce(state["values"].sum(keepdims=True))
        state["values"] += total >> 17
        end_step(worker, step, total)


def train_ddp(worker, options):
    init_process_group(worker)
    run_setup()
    torch.manual_seed(0)
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(256, 256))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.9)
    torch.manual_seed(1 + worker.rank)
    for step in worker.steps({"model": model, "optimizer": optimizer}, range(options.steps)):
        optimizer.zero_grad()
        inputs = torch.randn(8, 256)
        (model(inputs) - inputs.roll(1, 1)).square().mean().backward()
        optimizer.step()
        end_step(worker, step, model.module.bias.detach().numpy())


def create_transformer():
    layers = (
        torch.nn.TransformerEncoderLayer(128, 4, 512, 0.0, batch_first=True) for _ in range(2)
    )
    return torch.nn.Sequential(*layers)


def fill_compile_cache():
    with torch.random.fork_rng():
        model = torch.compile(create_transformer(), dynamic=False)
        model(torch.randn(2, 16, 128)).sum().backward()
    torch.compiler.reset()


if JOB_KIND == "warm-compile":
    fill_compile_cache()


def train_compiled(worker, options):
    torch.manual_seed(0)
    model = create_transformer()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    compiled = torch.compile(model, dynamic=False)
    torch.manual_seed(1 + worker.rank)
    state = {"model": model, "optimizer": optimizer}
    for step in worker.steps(state, range(options.steps), process_local=["compiled"]):
        optimizer.zero_grad()
        inputs = torch.randn(2, 16, 128)
        (compiled(inputs) - inputs.roll(1, 2)).square().mean().backward()
        gradients = worker.all_reduce([parameter.grad for parameter in model.parameters()])
        for parameter, gradient in zip(model.parameters(), gradients, strict=True):
            parameter.grad = gradient
        optimizer.step()
        end_step(worker, step, gradients[-1].numpy())


def train(worker):
    parser = argparse.ArgumentParser()
    parser.add_argument("--steps", type=int, required=True)
    parser.add_argument("--state-mb", type=int, required=True)
    function = {"numpy": train_numpy, "ddp": train_ddp}.get(JOB_KIND, train_compiled)
    function(worker, parser.parse_args(worker.args))
