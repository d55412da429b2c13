"""A DEAP-style genetic algorithm: an individual is a list subclass with a fitness attribute."""

import copy
import random
from operator import attrgetter
from pathlib import Path

from project.regression import emit_values


class Individual(list):
    fitness = None


def train(worker):
    random.seed(0)
    population = [Individual(random.choices([0, 1], k=24)) for _ in range(8)]
    state = {"population": population, "best": []}
    get_fitness = attrgetter("fitness")
    for step in worker.steps(state, range(32)):
        for individual in population:
            if individual.fitness is None:
                individual.fitness = sum(individual)
        state["best"].append(max(population, key=get_fitness))
        parents = [max(random.sample(population, 3), key=get_fitness) for _ in population]
        population[:] = map(copy.deepcopy, parents)
        for individual in population[::2]:
            individual[random.randrange(24)] ^= 1
            del individual.fitness
        emit_values(worker, step, state["best"][-1])
    Path("result.txt").write_text(str([individual.fitness for individual in state["best"]]))
