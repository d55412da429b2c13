"""A data loader in `process_local` draws as it does without a resume, or is named."""

import random
from itertools import chain, islice, repeat
from types import SimpleNamespace

import numpy as np
import pytest

from stepmark.state.variables.declarations import describe_remedy
from stepmark.worker.torch_settings import disable_persistent_workers
from tests.unit.state.helpers import LocalWorker, LostVariablesError, list_lost_names

torch = pytest.importorskip("torch")
StatefulDataLoader = pytest.importorskip("torchdata.stateful_dataloader").StatefulDataLoader
RECORDS = list(range(4))
STEP_COUNT = 5
PERSISTENT_NAMES = ["loader", "loader<processes>"]


def create_persistent_loader():
    return torch.utils.data.DataLoader(RECORDS, 2, num_workers=1, persistent_workers=True)


def create_inspected_loader():
    loader = StatefulDataLoader(RECORDS, 2)
    loader.state_dict()
    return loader


def create_prepared_loader():
    """Accelerator.prepare calls this function."""
    prepare = pytest.importorskip("accelerate.data_loader").prepare_data_loader
    options = {"num_processes": 1, "process_index": 0, "dispatch_batches": False}
    return prepare(torch.utils.data.DataLoader(RECORDS, 2), use_stateful_dataloader=True, **options)


def create_loaded_loader(**options):
    """Only its first pass begins in the middle."""
    earlier, loader = (StatefulDataLoader(RECORDS, 2, **options) for _ in range(2))
    next(iter(earlier))
    loader.load_state_dict(earlier.state_dict())
    stop_processes(earlier)
    return loader


def create_plain_loader():
    return torch.utils.data.DataLoader(RECORDS, 2, shuffle=True)


def stop_processes(loader):
    """The garbage collector would wait 5 s for each."""
    if loader.persistent_workers and loader._iterator:
        loader._iterator._shutdown_workers()


def train(worker, create_loader, options):
    evaluation, state = SimpleNamespace(loaders={"validation": create_loader()}), {"values": []}
    evaluation.seen_ids, evaluation.parent = {1}, evaluation
    try:
        for step in worker.steps(state, **options):
            if step % 2:
                state["values"].append(int(sum(map(sum, evaluation.loaders["validation"]))))
            state["values"].append(torch.rand(()).item())
    finally:
        stop_processes(evaluation.loaders["validation"])
    return state["values"]


@pytest.mark.parametrize(
    "options",
    [
        {"process_local": ["evaluation", "evaluation.loaders.0<processes>"]},
        {"save_variables": False},
    ],
)
@pytest.mark.parametrize(
    "create_loader",
    [
        create_persistent_loader,
        create_inspected_loader,
        create_prepared_loader,
        create_plain_loader,
        create_loaded_loader,
    ],
)
def test_resume_has_the_draws_of_an_uninterrupted_run(create_loader, options):
    expected = LocalWorker(STEP_COUNT).run_job(train, create_loader, options)
    for kill_steps in ([1], [2, 3]):
        worker = LocalWorker(STEP_COUNT, kill_steps)
        assert worker.run_job(train, create_loader, options) == expected


def create_shuffled_loader(kind, **options):
    if kind == "stateful":
        return StatefulDataLoader(range(16), 4, shuffle=True, **options)
    generator = torch.Generator().manual_seed(1) if kind == "seeded" else None
    loader = torch.utils.data.DataLoader(range(16), 4, True, generator=generator, **options)
    if kind == "seeded":
        return loader
    return pytest.importorskip("accelerate.data_loader").prepare_data_loader(
        loader,
        num_processes=2,
        process_index=0,
        use_seedable_sampler=kind == "prepared_seedable",
        use_stateful_dataloader=kind != "prepared",
    )


@pytest.mark.parametrize("options", [{}, {"num_workers": 1, "persistent_workers": True}])
@pytest.mark.parametrize(
    "kind", ["seeded", "stateful", "prepared", "prepared_stateful", "prepared_seedable"]
)
def test_shuffled_loader_is_named_before_its_first_pass(kind, options):
    def validate(worker):
        state, loader = {"orders": []}, create_shuffled_loader(kind, **options)
        try:
            for step in worker.steps(state, process_local=["loader"]):
                if step in (1, 2, 4):
                    state["orders"] += [[batch.tolist() for batch in loader], torch.rand(()).item()]
        finally:
            stop_processes(loader)
        return state["orders"]

    expected = ["loader<order>", "loader<processes>"] if options else ["loader<order>"]
    worker = LocalWorker(1, [2])  # It takes one snapshot, and does not resume.
    worker.run_job(validate)
    assert worker.loop_state.changed_names == list_lost_names(validate, kill_step=3) == expected


@pytest.mark.parametrize("loader_class", [torch.utils.data.DataLoader, StatefulDataLoader])
def test_shuffled_loader_with_a_generator_of_the_state_has_the_plain_orders(loader_class):
    def create_loader():
        return loader_class(range(16), 16, True, generator=torch.Generator().manual_seed(1))

    def validate(worker):
        loader = create_loader()
        state = {"generator": loader.generator, "orders": []}
        for _ in worker.steps(state, process_local=["loader"]):
            state["orders"] += [batch.tolist() for batch in loader]
        return state["orders"]

    expected = [batch.tolist() for batch in chain(*repeat(create_loader(), STEP_COUNT))]
    assert LocalWorker(STEP_COUNT, [1, 3, 4]).run_job(validate) == expected


class RandomComponent:
    """A dataset, a sampler or a collator."""

    def __init__(self, rng):
        self.rng = rng

    def __len__(self):
        return 1

    def __iter__(self):
        return iter([self[0]])

    def __getitem__(self, _):
        if isinstance(self.rng, torch.Generator):
            return torch.randint(1000, (), generator=self.rng).item()
        return int(1000 * self.rng.random())

    __call__ = __getitem__


@pytest.mark.parametrize("argument", ["dataset", "sampler", "collate_fn"])
@pytest.mark.parametrize(
    "create_rng", [random.Random, np.random.default_rng, lambda _: torch.Generator()]
)
def test_generator_of_a_component_is_named_unless_it_is_in_the_state(argument, create_rng):
    def create_loader(rng):
        options = {"dataset": range(1000), "sampler": [0], argument: RandomComponent(rng)}
        return torch.utils.data.DataLoader(**options)

    def validate(worker, is_saved):
        state = {"values": [], "rng": create_rng(1)}
        loader = create_loader(state["rng"] if is_saved else create_rng(1))
        for _ in worker.steps(state, process_local=["loader"]):
            state["values"] += map(int, loader)
        return state["values"]

    assert list_lost_names(validate, False) == ["loader<order>"]
    expected = list(map(int, chain(*repeat(create_loader(create_rng(1)), STEP_COUNT))))
    assert LocalWorker(STEP_COUNT, [1, 3]).run_job(validate, True) == expected


def test_snapshot_that_lacks_the_name_is_refused_before_a_step():
    """Those of release 0.4.0 lack it too."""

    def validate(worker):
        loader = create_shuffled_loader("seeded")
        names = ["loader", "loader<order>"] if worker.generation == 1 else ["loader"]
        for _ in worker.steps({}, process_local=names):
            list(loader)

    with pytest.raises(LostVariablesError, match=r"^loader<order>$"):
        LocalWorker(2, [1]).run_job(validate)


def test_job_can_position_a_seeded_loader_itself():
    def train(worker):
        state, loader, batches = {"batches": []}, create_shuffled_loader("seeded"), None
        for step in worker.steps(state, process_local=["loader", "loader<order>", "batches"]):
            batches = batches or islice(chain.from_iterable(repeat(loader)), step, None)
            state["batches"].append(next(batches).tolist())
        return state["batches"]

    assert LocalWorker(12, [2, 7]).run_job(train) == LocalWorker(12).run_job(train)


def draw_number(_):
    return torch.rand(()).item()


def test_persistent_processes_are_named_and_others_have_the_plain_draws():
    def create_loader(is_persistent):
        options = {"num_workers": 1, "persistent_workers": is_persistent}
        return torch.utils.data.DataLoader(RECORDS, 2, collate_fn=draw_number, **options)

    def validate(worker, is_persistent):
        state, loader = {"values": []}, create_loader(is_persistent)
        for step in worker.steps(state, process_local=["loader"]):
            state["values"] += loader if step else []
        return state["values"]

    names = list_lost_names(validate, True, kill_step=1)
    assert names == ["loader<processes>"]
    remedy = describe_remedy(names, ["loader"])
    assert "persistent_workers=False" in remedy
    assert 'process_local=["loader", "loader<processes>"]' in remedy
    torch.manual_seed(0)
    expected = list(chain(*repeat(create_loader(False), 2)))
    assert LocalWorker(3, [2]).run_job(validate, False) == expected


def test_resume_leaves_a_generator_of_the_state():
    def validate(worker):
        state = {"generator": torch.Generator().manual_seed(0), "orders": []}
        options = {"generator": state["generator"], "num_workers": 1, "persistent_workers": True}
        loader = torch.utils.data.DataLoader(range(16), 16, shuffle=True, **options)
        try:
            for _ in worker.steps(state, process_local=PERSISTENT_NAMES):
                state["orders"] += [batch.tolist() for batch in loader]
        finally:
            stop_processes(loader)
        return state["orders"]

    assert LocalWorker(3, [1]).run_job(validate) == LocalWorker(3).run_job(validate)


class EpochSampler:
    def __init__(self, state):
        self.state = state

    def __len__(self):
        return 8

    def __iter__(self):
        self.state["epoch"] += 1
        return iter(self.state["rng"].permutation(8).tolist())


@pytest.mark.parametrize("batch_size", [None, 4])
@pytest.mark.parametrize(
    ("loader_class", "is_loaded"),
    [(torch.utils.data.DataLoader, False), (StatefulDataLoader, False), (StatefulDataLoader, True)],
)
def test_resume_does_not_iterate_over_the_sampler(loader_class, is_loaded, batch_size):
    def validate(worker):
        state = {"rng": np.random.default_rng(0), "epoch": 0, "orders": []}
        options = {"sampler": EpochSampler(state), "num_workers": 1, "persistent_workers": True}
        loader = loader_class(range(8), batch_size, **options)
        if is_loaded:
            saved = loader.state_dict()
            stop_processes(loader)
            loader.load_state_dict(saved)
        try:
            for _ in worker.steps(state, process_local=[*PERSISTENT_NAMES, "options", "saved"]):
                state["orders"].append([np.asarray(batch).tolist() for batch in loader])
        finally:
            stop_processes(loader)
        return state["orders"], state["epoch"], torch.rand(()).item()

    assert LocalWorker(3, [1]).run_job(validate) == LocalWorker(3).run_job(validate)


@pytest.mark.parametrize("is_kept", [True, False])
@pytest.mark.parametrize("loader_class", [torch.utils.data.DataLoader, StatefulDataLoader])
def test_persistent_loader_that_a_step_creates_draws_alike_in_each_pass(loader_class, is_kept):
    def validate(worker):
        state, loader = {"values": []}, None
        with disable_persistent_workers():
            for _ in worker.steps(state, process_local=["loader"]):
                if loader is None or not is_kept:
                    loader = loader_class(RECORDS, 2, num_workers=1, persistent_workers=True)
                state["values"] += [int(sum(map(sum, loader))), torch.rand(()).item()]
        return state["values"]

    assert LocalWorker(3, [1]).run_job(validate) == LocalWorker(3).run_job(validate)
    assert create_persistent_loader().persistent_workers
