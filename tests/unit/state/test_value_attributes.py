"""The attributes that steps set on a tensor or a generator of the state are saved with it."""

import random

import pytest

from tests.unit.state.helpers import check_job
from tests.unit.state.test_attribute_changes import Holder

torch = pytest.importorskip("torch")


@pytest.fixture(params=["generator", "tensor", "distributed tensor"])
def create_value(request):
    if request.param != "distributed tensor":
        yield lambda: random.Random(0) if request.param == "generator" else torch.zeros(2)
        return
    from torch.distributed.tensor import DeviceMesh, DTensor, Replicate

    distributed = torch.distributed
    distributed.init_process_group("gloo", store=distributed.HashStore(), rank=0, world_size=1)
    mesh = DeviceMesh("cpu", [0])
    yield lambda: DTensor.from_local(torch.zeros(2), mesh, [Replicate()])
    distributed.destroy_process_group()


@pytest.mark.parametrize("create_owner", [None, Holder, torch.nn.Identity])
@pytest.mark.parametrize("is_initial", [False, True])
def test_assigned_and_deleted_attribute_is_restored(create_value, create_owner, is_initial):
    def train(worker):
        state = [value := create_value()]
        if create_owner:
            state = [create_owner()]
            state[0].value = value
        if is_initial:
            value.use_count = 10
        for step in worker.steps(state, process_local=["create_value"]):
            if is_initial and step == 4:
                del value.use_count
            else:
                value.use_count = getattr(value, "use_count", 0) + 1
        return value.use_count

    check_job(train)
