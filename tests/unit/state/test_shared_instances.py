"""A restore never changes the instances of a constant. Changed code may not move objects."""

import dataclasses
import tracemalloc
from collections import Counter

import numpy as np
import pytest

from stepmark.errors import MismatchError
from tests.unit.state.helpers import LocalWorker, check_job, list_lost_names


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


@pytest.mark.parametrize("catalog", CATALOGS)
def test_constant_whose_members_are_in_a_collection_of_the_state_is_named(catalog):
    assert list_lost_names(run_tour, CATALOGS[catalog], []) == ["cities", "cities<identity>"]
    assert list_lost_names(run_tour, CATALOGS[catalog], ["cities"]) == ["cities<identity>"]


def test_frozen_constant_that_the_state_refers_to_is_named():
    def train(worker):
        warm_up, main = Phase(0.1), Phase(1.0)
        for _ in worker.steps(state := {"phase": None, "total": 0}):
            state["total"] += state["phase"] is main
            state["phase"] = main if state["phase"] else warm_up

    assert list_lost_names(train) == ["main", "warm_up"]


def test_member_beyond_the_sample_is_found_also_as_a_key():
    def train(worker):
        catalog = {"names": ["a"], "cities": [City(index) for index in range(200)]}
        for step in worker.steps(state := {}, process_local=["catalog"]):
            state[catalog["cities"][-1] if step == 3 else City(step)] = step

    assert LocalWorker(6, [3]).run_job(train) is None
    assert list_lost_names(train) == ["catalog<identity>"]


def test_copies_are_accepted_once_their_identity_is_listed():
    def train(worker):
        cities = CATALOGS["list"](worker)
        for step in worker.steps(state := [], process_local=["cities", "cities<identity>"]):
            state.append(cities[step])
        return [city.name for city in state]

    check_job(train)


def test_constant_in_the_state_keeps_the_identity_of_its_members():
    def train(worker):
        cities = CATALOGS["list"](worker)
        for _ in worker.steps(state := {"cities": cities, "tour": []}):
            state["tour"].append(next(city for city in cities if city not in state["tour"]))
        return [city.name for city in state["tour"]]

    check_job(train)


def test_new_instances_in_a_listed_variable_are_not_named():
    def train(worker):
        city, recent, templates = City(-1), [], [Episode()]
        for step in worker.steps(state := [], process_local=["city", "recent", "templates"]):
            recent[:] = [city := City(step)]
            state += [city, templates[0]]
        return len(state)

    check_job(train)


@pytest.mark.parametrize("is_rebound", [False, True])
def test_listed_variable_whose_instances_each_step_replaces_is_no_constant(is_rebound):
    def train(worker):
        candidates = [City(index) for index in range(3)]
        for step in worker.steps(state := [], process_local=["candidates"]):
            if is_rebound:
                candidates = []
            candidates[:] = (City(step + index) for index in range(3))
            state.append(candidates[-1])
        return [city.name for city in state]

    check_job(train)


def test_restore_does_not_overwrite_another_member_of_a_constant():
    def train(worker):
        names = "abcdef" if worker.generation % 2 else "fedcba"
        tasks = {name: City({"data": name}) for name in names}
        for step in worker.steps(state := {"history": ""}, process_local=["tasks"]):
            state["current"] = tasks["abcdef"[step]]
            state["history"] += state["current"].name["data"]
        return state["history"]

    check_job(train)


def test_restore_does_not_detach_the_fields_of_a_constant():
    def train(worker):
        options = {}
        clients = [City(options), City(options)]
        for step in worker.steps(state := {"total": 0}, process_local=["options", "clients"]):
            options["rate"] = step
            state["last"] = clients[step % 2]
            state["total"] += state["last"].name["rate"]
        return state["total"]

    check_job(train)


def test_start_keeps_nothing_for_each_member_of_a_listed_constant():
    def train(worker):
        cities = [City([index]) for index in range(50_000)]
        tracemalloc.start()
        try:
            for _ in worker.steps({}, process_local=["cities"]):
                return tracemalloc.get_traced_memory()[1] / len(cities)
        finally:
            tracemalloc.stop()

    assert LocalWorker(1).run_job(train) < 300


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


def test_constant_with_cycles_is_named():
    def create_cities(_worker):
        cities = [City(index) for index in range(9)]
        for index, city in enumerate(cities):
            city.neighbors = [cities[index - 1], cities[index - 2]]
        return cities

    assert list_lost_names(run_tour, create_cities, ["cities"]) == ["cities<identity>"]


def test_constant_is_named_although_a_variable_for_its_member_is_rebound():
    def train(worker):
        cities = [City(index) for index in range(9)]
        city = cities[0]
        for _ in worker.steps(state := [], process_local=["cities", "city"]):
            city = next(each for each in cities if each not in state)
            state.append(city)

    assert list_lost_names(train) == ["cities<identity>"]


def test_change_of_a_shared_instance_is_named():
    def train(worker):
        cities = [City(0)]
        for _ in worker.steps(state := {}):
            state["city"] = cities[0]
            state["city"].name += 1

    assert list_lost_names(train) == ["cities"]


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
    assert resume_changed_job(sum_gains_and_losses, [before], [after], ["state"]) == (6, -6)


def test_replacement_of_a_seed_needs_a_confirmation():
    def train(worker, seed):
        for _ in worker.steps(state := {"options": {"data_seed": seed}}):
            pass
        return state["options"]["data_seed"]

    assert resume_changed_job(train, [11], [11]) == 11
    with pytest.raises(MismatchError, match=r"'options/data_seed'.*--allow-change state"):
        resume_changed_job(train, [11], [12])
    assert resume_changed_job(train, [11], [12], ["state:options/data_seed"]) == 12


@pytest.mark.parametrize("create_item", [lambda n: [n], lambda n: {"n": [n]}, np.arange, City])
def test_object_of_a_listed_constant_keeps_its_identity(create_item):
    def train(worker):
        catalog = {"items": City([create_item(index) for index in range(3)])}
        for step in worker.steps(state := {"matches": []}, process_local=["catalog"]):
            items = catalog["items"].name
            state["matches"].append([item is state.get("best") for item in items])
            state["best"] = items[step // 2 % 3]
        return state["matches"]

    check_job(train)


def test_object_of_a_listed_variable_that_a_step_has_changed_is_restored_as_a_copy():
    def train(worker):
        routes = [[0], [1]]
        for step in worker.steps(state := {}, process_local=["routes"]):
            state.setdefault("best", routes[1]).append(step)
        return state["best"], routes

    assert LocalWorker(3, [2]).run_job(train) == ([1, 0, 1, 2], [[0], [1]])


@pytest.mark.parametrize("key", ["counts", "items", "weights"])
def test_part_of_an_object_of_a_listed_variable_stays_shared_within_the_state(key):
    def train(worker):
        tasks = [{"counts": Counter({0: 0}), "items": [0], "weights": np.zeros(2)}]
        for step in worker.steps(state := {}, process_local=["tasks"]):
            if step == 0:
                state["task"], part = tasks[0], tasks[0][key]
                state["part"] = part[:1] if key == "weights" else part
            state["part"][0] += step > 2
        return state["task"][key][0]

    check_job(train)
