"""A resumed process compiles the same kernels as the first one, although it sees fewer shapes."""

import os
import signal
from pathlib import Path

import pytest

torch = pytest.importorskip("torch")

COMPILE_TIMEOUT_SECONDS = 600


def train(worker):
    torch.manual_seed(0)
    torch.set_num_threads(2)
    layers = torch.nn.Linear(64, 256), torch.nn.GELU(), torch.nn.LayerNorm(256)
    model = torch.nn.Sequential(*layers, torch.nn.Linear(256, 64))
    compute_loss = torch.compile(lambda values: model(values).softmax(-1).square().mean())
    for step in worker.steps({"model": model}, range(12), process_local=["compute_loss"]):
        if step == 7 and Path(worker.args[0]).exists():
            os.unlink(worker.args[0])
            os.kill(os.getpid(), signal.SIGKILL)
        model.zero_grad()
        (loss := compute_loss(torch.randn([37, 300][step] if step < 2 else 5000, 64))).backward()
        sums = [parameter.grad.double().abs().sum().item() for parameter in model.parameters()]
        worker.emit(f"{loss.item()} {sums}\n".encode())


@pytest.mark.expensive
@pytest.mark.timeout(2 * COMPILE_TIMEOUT_SECONDS)
def test_varying_shapes_give_the_same_bits_after_a_recovery(create_cluster, tmp_path):
    clusters, kill_path = [create_cluster("clean"), create_cluster()], tmp_path / "kill"
    for cluster in clusters:
        cluster.start(f"{__name__}:train", kill_path, workers=1, milestone_steps=5)
        cluster.wait(timeout=COMPILE_TIMEOUT_SECONDS)
        kill_path.touch()
    assert clusters[1].read_events("running")[-1]["step"] >= 2
    assert len(clusters[1].read_events("failure")) == 1
    assert clusters[1].read_output() == clusters[0].read_output()
