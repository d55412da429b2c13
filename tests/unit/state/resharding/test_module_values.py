"""What a module or optimizer holds beside the values that DDP or a function provides."""

import pytest
import torch
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel
from torch.nn.utils import prune

from stepmark.errors import MismatchError
from tests.unit.state.resharding.test_torch_values import create_mesh, resize_ranks, save_ranks

WRAPPERS = {
    "ddp": lambda m, _: DistributedDataParallel(m, init_sync=False, forward_sync_buffers=False),
    "fsdp": lambda module, world_size: fully_shard(module, mesh=create_mesh((world_size,))),
}


def copy_first(*_):
    return {"model": lambda old: old[0]}


def unwrap_model(state):
    return getattr(state["model"], "module", state["model"])


def create_layer():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(2, 2), nn.Dropout())


def create_annealed_state(*_):
    model = create_layer()
    model.register_buffer("temperature", torch.tensor(1.0), persistent=False)
    model.register_buffer("constant", torch.ones(2), persistent=False)
    return {"model": model}


@pytest.mark.parametrize("is_rebound", [False, True])
def test_changed_buffer_outside_the_state_dict_is_named_copied_or_reset(is_rebound):
    def anneal(state, *_):
        model = state["model"]
        model.temperature = model.temperature / 2 if is_rebound else model.temperature.div_(2)

    def read_temperatures(**options):
        states = resize_ranks(
            parts, 3, create_annealed_state, create_functions=copy_first, **options
        )
        return [dict(state["model"].named_buffers())["temperature"].item() for state in states]

    parts, name = (
        save_ranks(2, create_annealed_state, anneal),
        "state/model<attributes>/temperature",
    )
    with pytest.raises(MismatchError, match=rf'a value for \["{name}"\]'):
        read_temperatures()
    assert read_temperatures(replicated_keys=["model"]) == [0.5] * 3
    assert read_temperatures(process_local=[name]) == [1.0] * 3


def test_buffer_outside_the_state_dict_must_be_equal_on_the_old_ranks():
    parts = save_ranks(
        2, create_annealed_state, lambda s, rank, _: s["model"].temperature.add_(rank)
    )
    with pytest.raises(MismatchError, match="temperature' differs between the old ranks"):
        resize_ranks(parts, 3, create_annealed_state, create_functions=copy_first)


def test_flags_of_a_module_in_reshard_are_kept():
    def freeze(state, rank, _):
        state["model"][0].bias.requires_grad = False
        state["model"][1].eval()
        state["model"][0].train(rank == 1)

    parts = save_ranks(2, create_annealed_state, freeze)
    for state in resize_ranks(parts, 3, create_annealed_state, create_functions=copy_first):
        assert [p.requires_grad for p in state["model"].parameters()] == [True, False]
        assert [layer.training for layer in state["model"]] == [True, False]


def test_gradient_flags_that_differ_are_refused():
    parts = save_ranks(2, create_annealed_state, lambda s, r, _: s["model"].requires_grad_(r == 0))
    with pytest.raises(MismatchError, match=r"requires_grad of '0\.bias'"):
        resize_ranks(parts, 3, create_annealed_state, create_functions=copy_first)


@pytest.mark.parametrize("wrapper", WRAPPERS)
@pytest.mark.parametrize("old_count", [1, 2])
@pytest.mark.parametrize("holder", ["number", "tensor", "buffer", "list", "dict"])
def test_count_inside_a_parallel_model_is_not_copied_unasked(wrapper, old_count, holder):
    def create_state(_, world_size):
        model = create_layer()
        model.number, model.tensor, model.list, model.dict = 0, torch.zeros(1), [], {"seen": 0}
        model.register_buffer("buffer", torch.zeros(1))
        model.views = {"weight": model[0].weight, "mask": torch.ones(2), "size": 2}
        return {"model": WRAPPERS[wrapper](model, world_size)}

    def count_records(state, *_):
        model = unwrap_model(state)
        if holder == "dict":
            model.dict["seen"] += 6
        else:
            setattr(model, holder, getattr(model, holder) + ([6] if holder == "list" else 6))

    def read_counts(**options):
        def read_count(state, *_):
            value = getattr(unwrap_model(state), holder)
            return torch.as_tensor(value["seen"] if holder == "dict" else value).sum().item()

        return resize_ranks(parts, 3, create_state, read_result=read_count, **options)

    parts = save_ranks(old_count, create_state, count_records)
    name = f"state/model<attributes>/{'module.' * (wrapper == 'ddp')}{holder}"
    with pytest.raises(MismatchError, match=rf'a value for \["{name}"\]'):
        read_counts()
    assert read_counts(replicated_keys=["model"]) == [6] * 3
    assert read_counts(process_local=[name]) == [0] * 3


def test_constant_of_each_rank_is_not_copied_from_a_single_rank():
    def create_state(rank, world_size):
        model = create_layer()
        model.labels = torch.arange(2) + 2 * rank
        return {"model": WRAPPERS["ddp"](model, world_size)}

    parts, name = save_ranks(1, create_state, lambda *_: None), "module.labels"
    with pytest.raises(MismatchError, match=name):
        resize_ranks(parts, 2, create_state)
    states = resize_ranks(parts, 2, create_state, process_local=[f"state/model<attributes>/{name}"])
    assert [unwrap_model(state).labels.tolist() for state in states] == [[0, 1], [2, 3]]


def test_function_divides_the_sums_of_a_persistent_metric():
    torchmetrics = pytest.importorskip("torchmetrics")

    def create_state(_, world_size):
        model = create_layer()
        model.total = torchmetrics.SumMetric()
        model.total.persistent(True)
        return {"model": WRAPPERS["ddp"](model, world_size)}

    def create_functions(rank, _):
        def merge_sums(old, key="module.total.sum_value"):
            return old[0] | {key: sum(part[key] for part in old) * (rank == 0)}

        return {"model": merge_sums}

    parts = save_ranks(2, create_state, lambda s, rank, _: unwrap_model(s).total.update(6 + rank))
    options = {"replicated_keys": ["model"], "create_functions": create_functions}
    states = resize_ranks(parts, 3, create_state, **options)
    assert [unwrap_model(state).total.sum_value.item() for state in states] == [13, 0, 0]


class OptimizerHolder:
    def __init__(self, optimizer):
        self.optimizer = optimizer

    def state_dict(self):
        return {"optimizer": self.optimizer.state_dict()}

    def load_state_dict(self, state_dict):
        self.optimizer.load_state_dict(state_dict["optimizer"])


@pytest.mark.parametrize("wrap", [lambda optimizer: optimizer, OptimizerHolder])
def test_optimizer_in_reshard_keeps_its_dtypes_and_groups(wrap):
    def create_state(*_):
        model = create_layer().bfloat16()
        optimizers.append(optimizer := torch.optim.SGD(model.parameters(), lr=0.1))
        groups.append(optimizer.param_groups[0])
        return {"model": model, "optimizer": wrap(optimizer)}

    def run_step(state, *_):
        optimizers[-1].state[state["model"][0].bias]["master"] = torch.full([2], 1.001)
        groups[-1]["lr"] = 0.5

    def check_rank(state, *_):
        master = optimizers[-1].state[state["model"][0].bias]["master"]
        assert torch.equal(master, torch.full([2], 1.001))
        assert optimizers[-1].param_groups[0] is groups[-1]
        assert groups[-1]["lr"] == 0.5

    optimizers, groups = [], []
    resize_ranks(
        save_ranks(1, create_state, run_step),
        2,
        create_state,
        replicated_keys=["model"],
        create_functions=lambda *_: {"optimizer": lambda old: old[0]},
        read_result=check_rank,
    )


@pytest.mark.filterwarnings("ignore::FutureWarning")
@pytest.mark.parametrize(
    "add_hook",
    [nn.utils.weight_norm, nn.utils.spectral_norm, lambda m: prune.identity(m, "weight")],
)
def test_weight_that_a_hook_computes_needs_no_declaration(add_hook):
    def create_state(*_):
        return {"model": DistributedDataParallel(add_hook(create_layer()[0]), init_sync=False)}

    def run_step(state, *_):
        for parameter in state["model"].parameters():
            parameter.data += 1
        unwrap_model(state)(torch.ones(2))

    resize_ranks(save_ranks(2, create_state, run_step), 3, create_state)


def test_attribute_whose_initial_value_has_a_gradient_function_is_named():
    def create_state(_, world_size):
        model = create_layer()
        model.penalty = model[0].weight.sum()
        return {"model": WRAPPERS["ddp"](model, world_size)}

    parts = save_ranks(
        2, create_state, lambda s, *_: vars(unwrap_model(s)).update(penalty=torch.ones(()))
    )
    with pytest.raises(MismatchError, match=r"a value for .*module\.penalty"):
        resize_ranks(parts, 3, create_state)


class UnpicklableIdentity(nn.Identity):
    def __getstate__(self):
        raise TypeError


@pytest.mark.parametrize("added_class", [None, nn.Tanh, UnpicklableIdentity])
def test_module_in_reshard_is_refused_if_steps_have_changed_its_submodules(added_class):
    def create_state(*_):
        return {"model": create_layer()}

    def change_model(state, *_):
        state["model"].append(added_class()) if added_class else state["model"].pop(1)

    parts = save_ranks(2, create_state, change_model)
    with pytest.raises(MismatchError, match="removed submodules in state key 'model'"):
        resize_ranks(parts, 3, create_state, create_functions=copy_first)
    if added_class is not UnpicklableIdentity:
        states = resize_ranks(parts, 3, create_state, replicated_keys=["model"])
        assert [len(state["model"]) for state in states] == [3 if added_class else 1] * 3


def test_hooks_that_steps_repeat_must_be_equal_on_the_old_ranks():
    def double_output(module, inputs, output):
        return 2 * output

    def create_state(*_):
        (model := nn.Identity()).register_forward_hook(double_output)
        return {"model": model}

    def resize_model(hooked_ranks):
        def add_hook(state, rank, _):
            if rank in hooked_ranks:
                state["model"].register_forward_hook(double_output)

        parts = save_ranks(2, create_state, add_hook)
        states = resize_ranks(parts, 3, create_state, replicated_keys=["model"])
        return [state["model"](1) for state in states]

    assert resize_model([0, 1]) == [4] * 3
    with pytest.raises(MismatchError, match="hooks or the setting of 'model' differently"):
        resize_model([1])


@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_parallel_model_must_be_declared_if_steps_have_added_a_submodule(wrapper):
    def create_state(_rank, world_size):
        return {"model": WRAPPERS[wrapper](create_layer(), world_size)}

    def add_counter(state, *_):
        unwrap_model(state).append(nn.Identity())[-1].record_count = 24

    parts = save_ranks(2, create_state, add_counter)
    with pytest.raises(MismatchError, match=r'added submodules.*replicated_keys=\["model"\]'):
        resize_ranks(parts, 3, create_state)
    states = resize_ranks(parts, 3, create_state, replicated_keys=["model"])
    assert [unwrap_model(state)[-1].record_count for state in states] == [24] * 3


def create_tied_state(*_):
    model = nn.Sequential(*(nn.PReLU(init=index) for index in range(4)))
    model[3].weight = model[2].weight
    return {"model": model}


def tie_weights(model):
    model[1].weight = model[0].weight


def untie_weights(model):
    model[3].weight = nn.Parameter(torch.ones(1))


def exchange_layers(model):
    model[0], model[1] = model[1], model[0]


@pytest.mark.parametrize("change_model", [tie_weights, untie_weights, exchange_layers])
def test_module_in_reshard_is_refused_if_steps_have_rebound_its_parameters(change_model):
    parts = save_ranks(2, create_tied_state, lambda state, *_: change_model(state["model"]))
    with pytest.raises(MismatchError, match="tied, untied or moved the parameter"):
        resize_ranks(parts, 1, create_tied_state, create_functions=copy_first)
    resize_ranks(parts, 1, create_tied_state, replicated_keys=["model"])


def create_optimized_state(*_):
    state = create_tied_state()
    return state | {"optimizer": torch.optim.SGD(state["model"].parameters())}


def resize_with_new_layer(optimizer_index, resharded_keys, replicated_keys=(), keeps_layer=False):
    """The optimizer gets the new weight at `optimizer_index`. With None, it keeps the old one."""

    def replace_layer(state, *_):
        if keeps_layer:
            state["model"][0].weight = nn.Parameter(torch.zeros(1))
        else:
            state["model"][0] = nn.PReLU(init=0)
        nn.init.constant_(state["model"][0].weight, 7)
        if optimizer_index is not None:
            parameters = state["optimizer"].param_groups[0]["params"]
            del parameters[0]
            parameters.insert(optimizer_index, state["model"][0].weight)

    [state] = resize_ranks(
        save_ranks(2, create_optimized_state, replace_layer),
        1,
        create_optimized_state,
        create_functions=lambda *_: dict.fromkeys(resharded_keys, lambda old: old[0]),
        replicated_keys=replicated_keys,
    )
    weight = state["model"][0].weight
    assert weight.item() == 7
    return [parameter is weight for parameter in state["optimizer"].param_groups[0]["params"]]


@pytest.mark.parametrize("keeps_layer", [False, True])
def test_module_in_reshard_may_have_a_new_parameter(keeps_layer):
    keys = ["model", "optimizer"]
    assert resize_with_new_layer(0, keys, [], keeps_layer) == [True, False, False]
    assert resize_with_new_layer(None, [], keys, keeps_layer) == [False] * 3


@pytest.mark.parametrize("keeps_layer", [False, True])
@pytest.mark.parametrize(
    ("optimizer_index", "resharded_keys", "replicated_keys"),
    [
        (None, ["model", "optimizer"], []),
        (2, ["model", "optimizer"], []),
        (None, ["model"], ["optimizer"]),
        (0, ["model"], ["optimizer"]),
        (0, ["optimizer"], ["model"]),
    ],
)
def test_new_parameter_is_refused_if_the_optimizer_would_get_another(
    optimizer_index, resharded_keys, replicated_keys, keeps_layer
):
    with pytest.raises(MismatchError, match="have replaced a parameter in state key"):
        resize_with_new_layer(optimizer_index, resharded_keys, replicated_keys, keeps_layer)


def create_partitioned_state(rank, world_size):
    model = nn.Sequential(*(nn.PReLU() for _ in range(6)))
    parameters = list(model.parameters())[rank::world_size][:2]
    return {"optimizer": torch.optim.SGD(parameters), "model": model}


def copy_both(*_):
    return dict.fromkeys(["model", "optimizer"], lambda old: old[0])


@pytest.mark.parametrize(("old_count", "new_count"), [(2, 1), (2, 3), (1, 2)])
def test_optimizer_in_reshard_may_have_the_parameters_of_its_rank(old_count, new_count):
    parts = save_ranks(old_count, create_partitioned_state, lambda *_: None)
    resize_ranks(parts, new_count, create_partitioned_state, create_functions=copy_both)


@pytest.mark.parametrize(("old_count", "new_count"), [(2, 1), (2, 3), (1, 2), (3, 2)])
def test_copied_model_keeps_its_parameters_after_an_optimizer_of_the_rank(old_count, new_count):
    def fill_weights(state, *_):
        for index, layer in enumerate(state["model"]):
            nn.init.constant_(layer.weight, index).grad = torch.tensor([float(index)])

    def check_rank(state, rank, world_size):
        weights = [layer.weight for layer in state["model"]]
        assert [(w.item(), w.grad.item()) for w in weights] == [(i, i) for i in range(6)]
        parameters = state["optimizer"].param_groups[0]["params"]
        assert list(map(id, parameters)) == list(map(id, weights[rank::world_size][:2]))

    resize_ranks(
        save_ranks(old_count, create_partitioned_state, fill_weights),
        new_count,
        create_partitioned_state,
        create_functions=lambda *_: {"optimizer": lambda old: old[0]},
        replicated_keys=["model"],
        read_result=check_rank,
    )


def select_other_parameters(state, *_):
    state["optimizer"].param_groups[0]["params"] = list(state["model"].parameters())[2:4]


@pytest.mark.parametrize(
    "change_state", [select_other_parameters, lambda state, *_: exchange_layers(state["model"])]
)
def test_optimizer_in_reshard_is_refused_if_steps_have_given_it_other_parameters(change_state):
    def create_state(*_):
        return create_partitioned_state(0, 1)

    parts = save_ranks(2, create_state, change_state)
    with pytest.raises(MismatchError, match=r"where the new ranks have 'model/0\.weight'"):
        resize_ranks(parts, 3, create_state, create_functions=copy_both)
    resize_ranks(parts, 3, create_state, replicated_keys=["model", "optimizer"])


def test_optimizer_of_the_rank_is_refused_if_steps_have_given_it_other_parameters():
    parts = save_ranks(2, create_partitioned_state, select_other_parameters)
    with pytest.raises(MismatchError):
        resize_ranks(parts, 3, create_partitioned_state, create_functions=copy_both)


@pytest.mark.parametrize("has_own_key", [False, True])
def test_optimizer_in_an_attribute_of_a_module_in_reshard_is_named(has_own_key):
    def create_state(*_):
        model = nn.PReLU()
        model.optimizer = torch.optim.SGD(model.parameters(), momentum=0.5)
        return {"model": model} | ({"optimizer": model.optimizer} if has_own_key else {})

    def run_step(state, *_):
        state["model"](-torch.ones(1)).backward()
        state["model"].optimizer.step()
        state["model"].zero_grad()

    def count_buffers(**options):
        [state] = resize_ranks(parts, 1, create_state, **options)
        return len(state["model"].optimizer.state)

    parts, path = save_ranks(2, create_state, run_step), "state/model<attributes>/optimizer"
    if has_own_key:
        assert count_buffers(create_functions=copy_both) == 1
        return
    with pytest.raises(MismatchError, match=f'lacks tensors in "{path}"'):
        count_buffers(create_functions=copy_first)
    assert count_buffers(create_functions=copy_first, process_local=[path]) == 0
    assert count_buffers(replicated_keys=["model"]) == 1


def create_averaged_state(*_):
    model = nn.PReLU()
    model.averages = [(model.weight, torch.zeros(1))]
    model.optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
    return {"model": model}


def test_tensor_beside_a_parameter_in_an_attribute_is_named_if_steps_have_changed_it():
    def resize_model(change_model):
        parts = save_ranks(2, create_averaged_state, lambda state, *_: change_model(state["model"]))
        resize_ranks(parts, 1, create_averaged_state, create_functions=copy_first)

    resize_model(lambda model: nn.init.ones_(model.weight))
    with pytest.raises(MismatchError, match='lacks tensors in "state/model<attributes>/averages"'):
        resize_model(lambda model: model.averages[0][1].add_(1))


def test_number_beside_a_parameter_in_an_attribute_is_named():
    def halve_rate(state, *_):
        state["model"].optimizer.param_groups[0]["lr"] /= 2

    parts = save_ranks(2, create_averaged_state, halve_rate)
    with pytest.raises(MismatchError):
        resize_ranks(parts, 1, create_averaged_state, create_functions=copy_first)


@pytest.mark.xfail(strict=True, raises=MismatchError, reason="reshard_refuses_rank_constant")
def test_constant_tensor_beside_a_parameter_may_depend_on_the_rank():
    def create_state(rank, world_size):
        model = nn.PReLU()
        model.offsets = [(model.weight, torch.tensor([rank, world_size]))]
        return {"model": model}

    parts = save_ranks(2, create_state, lambda state, *_: nn.init.ones_(state["model"].weight))
    [state] = resize_ranks(parts, 1, create_state, create_functions=copy_first)
    assert state["model"].offsets[0][1].tolist() == [0, 1]
