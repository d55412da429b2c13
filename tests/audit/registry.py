"""The registered checks. Each is a generator of violations."""

import functools

from tests.audit.timeline import split_periods

CHECKS = {}


def register_check(function):
    CHECKS[function.__name__.removeprefix("check_")] = function
    return function


def register_period_check(function):
    """The function checks each period between rewinds by itself."""

    @functools.wraps(function)
    def check_periods(scenario, history, model):
        for rewind, events in split_periods(history):
            yield from function(scenario, events, model, rewind)

    return register_check(check_periods)
