"""A resume repeats a step's change of PyTorch's float32 precision."""

import pytest

from tests.unit.state.helpers import LocalWorker

torch = pytest.importorskip("torch")
mkldnn = torch.backends.mkldnn


def reset_precisions():
    torch.set_float32_matmul_precision("highest")
    for owner in (torch.backends, mkldnn.matmul, mkldnn.conv, torch.backends.cuda.matmul):
        owner.fp32_precision = "none"


@pytest.mark.parametrize(
    "change_precision",
    [
        lambda: torch.set_float32_matmul_precision("medium"),
        lambda: setattr(torch.backends, "fp32_precision", "bf16"),
        lambda: setattr(mkldnn.matmul, "fp32_precision", "bf16"),
        lambda: setattr(mkldnn.conv, "fp32_precision", "bf16"),
    ],
)
def test_resume_has_the_precision_that_a_step_has_set(request, change_precision):
    def run_job(worker):
        reset_precisions()
        for step in worker.steps({}):
            if step == 1:
                change_precision()
        return [owner.fp32_precision for owner in (mkldnn.matmul, mkldnn.conv, mkldnn.rnn)]

    request.addfinalizer(reset_precisions)
    expected = LocalWorker(6).run_job(run_job)
    assert "bf16" in expected
    assert LocalWorker(6, kill_steps=[4]).run_job(run_job) == expected
