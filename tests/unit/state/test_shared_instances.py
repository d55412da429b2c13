"""The state may come to refer to a constant's instances. Changed code may not move its objects."""

import dataclasses

import numpy as np
import pytest

from stepmark.errors import MismatchError
from tests.unit.state.helpers import LocalWorker, LostVariablesError, check_job, list_lost_names


class City:
    def __init__(self, name):
        self.name = name


@dataclasses.dataclass(frozen=True, slots=True)
class Phase:
    rate: float


def run_tour(worker, create_cities, names):
    cities = create_cities(worker)
    for _ in worker.steps(state := {"tour": []}, process_local=names):
        state["tour"].append(next(c for c in sort_cities(cities) if c not in state["tour"]))
    return [sort_cities(cities).index(city) for city in state["tour"]]


def sort_cities(cities):
    return sorted(cities, key=lambda city: city.name)


def resume_changed_job(job, before, after, accepted_changes=()):
    (first := LocalWorker(3, [-1], program="before")).run_job(job, *before)
    second = LocalWorker(6, program="after", accepted_changes=accepted_changes)
    second.snapshot = first.snapshot
    return second.run_job(job, *after)


CATALOGS = {
    "list": lambda _: [City(index) for index in range(9)],
    "equal fields": lambda _: [City("") for _ in range(9)],
    "set": lambda _: {City(index) for index in range(9)},
    "keys": lambda _: {City(index): index for index in range(9)},
    "other order": lambda worker: [City((index + worker.generation) % 9) for index in range(9)],
}


@pytest.mark.parametrize("names", [[], ["cities"]])
@pytest.mark.parametrize("catalog", CATALOGS)
def test_state_refers_to_the_members_of_a_constant_again(catalog, names):
    check_job(run_tour, CATALOGS[catalog], names)


def test_constant_with_mutable_fields_is_named_and_then_resumes_once_declared():
    def create_cities(_worker):
        return [City([index]) for index in range(9)]

    assert list_lost_names(run_tour, create_cities, []) == ["cities"]
    result = resume_changed_job(run_tour, (create_cities, []), (create_cities, ["cities"]))
    assert result == list(range(6))


def test_frozen_instance_of_a_constant_keeps_its_identity():
    def train(worker):
        warm_up, main = Phase(0.1), Phase(1.0)
        for _ in worker.steps(state := {"phase": None, "total": 0}):
            state["total"] += state["phase"] is main
            state["phase"] = main if state["phase"] else warm_up
        return state["total"]

    check_job(train)


@dataclasses.dataclass
class Episode:
    rewards: list = dataclasses.field(default_factory=list)


def collect_by_rebinding(worker):
    episode = Episode()
    for step in worker.steps(state := [], process_local=["episode"]):
        episode.rewards.append(step)
        state.append(episode)
        episode = Episode()
    return state


def collect_with_second_reference(worker):
    first_episode = episode = Episode()
    for step in worker.steps(state := [], process_local=["episode", "first_episode"]):
        episode.rewards.append(step)
        state.append(episode)
        episode = Episode()
    return state, type(first_episode)


def collect_from_container(worker):
    pending = {"episodes": [Episode()]}
    for step in worker.steps(state := [], process_local=["pending"]):
        pending["episodes"][0].rewards.append(step)
        state.append(pending["episodes"][0])
        pending["episodes"].insert(0, Episode())
    return state


def collect_nested_instance(worker):
    owner = City(Episode())
    for step in worker.steps(state := [], process_local=["owner"]):
        owner.name.rewards.append(step)
        state.append(owner.name)
        owner = City(Episode())
    return state


@pytest.mark.parametrize(
    "job",
    [
        collect_by_rebinding,
        collect_with_second_reference,
        collect_from_container,
        collect_nested_instance,
    ],
)
def test_instance_that_the_loop_moves_into_the_state_is_not_aliased(job):
    check_job(job)


def test_instances_with_cycles_keep_their_identity():
    def create_cities(_worker):
        cities = [City(index) for index in range(9)]
        for index, city in enumerate(cities):
            city.neighbors = [cities[index - 1], cities[index - 2]]
        return cities

    check_job(run_tour, create_cities, ["cities"])


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="listed_constant_copied")
def test_member_of_a_constant_keeps_its_identity_after_its_variable_is_rebound():
    def train(worker):
        cities = [City(index) for index in range(9)]
        city = cities[0]
        for _ in worker.steps(state := [], process_local=["cities", "city"]):
            city = next(each for each in cities if each not in state)
            state.append(city)
        return [each.name for each in state]

    check_job(train)


def test_change_of_a_shared_instance_is_named():
    def train(worker):
        cities = [City(0)]
        for _ in worker.steps(state := {}):
            state["city"] = cities[0]
            state["city"].name += 1

    assert list_lost_names(train) == ["cities"]


def test_constant_that_lacks_a_shared_instance_is_named():
    with pytest.raises(LostVariablesError, match="cities"):
        resume_changed_job(run_tour, (CATALOGS["list"], []), (CATALOGS["equal fields"], []))


def test_order_of_equal_instances_needs_a_confirmation_after_a_change():
    arguments = CATALOGS["equal fields"], ["cities"]
    with pytest.raises(MismatchError, match=r"9 instances in cities.*--allow-change state"):
        resume_changed_job(run_tour, arguments, arguments)
    assert resume_changed_job(run_tour, arguments, arguments, ["state"]) == list(range(6))


def sum_gains_and_losses(worker, order):
    gains, losses = np.zeros(1), np.zeros(1)
    totals = [{"g": gains, "l": losses}.get(letter, np.zeros(1)) for letter in order]
    for total in totals:
        total.fill(0)
    for _ in worker.steps(totals):
        gains += "g" in order
        losses -= "l" in order
    return gains[0], losses[0]


@pytest.mark.parametrize("order", ["lg", "ngl", "l"])
def test_reordered_list_is_refused(order):
    with pytest.raises(MismatchError, match=r"move (gains|losses) from state key '\[\d\]' to"):
        resume_changed_job(sum_gains_and_losses, ["gl"], [order])


@pytest.mark.parametrize(("before", "after"), [("gl", "gl"), ("gl", "gln"), ("glnn", "gln")])
def test_list_may_change_at_its_end(before, after):
    assert resume_changed_job(sum_gains_and_losses, [before], [after]) == (6, -6)


def test_replacement_of_a_seed_needs_a_confirmation():
    def train(worker, seed):
        for _ in worker.steps(state := {"options": {"data_seed": seed}}):
            pass
        return state["options"]["data_seed"]

    assert resume_changed_job(train, [11], [11]) == 11
    with pytest.raises(MismatchError, match=r"'options/data_seed'.*--allow-change state"):
        resume_changed_job(train, [11], [12])
    assert resume_changed_job(train, [11], [12], ["state"]) == 12
