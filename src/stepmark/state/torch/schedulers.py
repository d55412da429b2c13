"""Applies a new base learning rate or schedule to the rates that a scheduler has set."""

import bisect
import copy
import inspect
import re
import sys
from collections.abc import Iterable
from typing import Any

from stepmark.encoding import is_library_instance
from stepmark.errors import MismatchError
from stepmark.state.codec.containers import find_class
from stepmark.state.codec.generators import get_global_states, set_global_states
from stepmark.state.digests import compute_state_digests
from stepmark.state.snapshot.settings import Conflict
from stepmark.state.torch.sharding import is_zero_optimizer

_RATE_PATH = re.compile(r"(.*?)(<attributes>)?/(param_groups\[\d+\]/lr|_last_lr\[\d+\])")
_LAMBDA_CLASS = "torch.optim.lr_scheduler:LambdaLR"


class LambdaSchedules:
    """Create it before any restore, with the state's initial `objects` by origin."""

    def __init__(self, objects: dict[str, Any]) -> None:
        lambda_class = find_class(_LAMBDA_CLASS)
        self._initial_calls = {
            id(value): (max(value.last_epoch, 0), list(map(float, value._last_lr)))
            for value in objects.values()
            if type(value) is lambda_class
        }

    def replace_zero_rates(self, objects: dict[str, Any]) -> None:
        """Continue each schedule that ended at rate 0. Call it after a changed program's restore.

        Any other saved rate stays, as in PyTorch: a function may have side effects, and the loop
        may have stopped stepping its scheduler.
        """
        for origin, scheduler in objects.items():
            if id(scheduler) not in self._initial_calls or any(scheduler._last_lr):
                continue
            initial_epoch, initial_rates = self._initial_calls.pop(id(scheduler))
            outer = _find_outer_scheduler(scheduler, objects)
            if outer is None or scheduler.last_epoch <= initial_epoch:
                continue
            input_ids = {id(v) for f in scheduler.lr_lambdas for v in _list_direct_inputs(f)}
            if not input_ids.isdisjoint(map(id, objects.values())):
                continue
            # Another result for the initial epoch shows that steps change the function's inputs.
            if list(map(float, _probe_rates(scheduler, initial_epoch))) != initial_rates:
                continue
            rates = _probe_rates(scheduler, scheduler.last_epoch)
            if any(rate > 0 for rate in rates):
                assign_rates(scheduler, rates)
                outer._last_lr = rates
                print(
                    f"the changed arguments or code give the LambdaLR at state key {origin!r} the "
                    f"rates {list(map(float, rates))} instead of the saved 0",
                    file=sys.stderr,
                )


def resolve_conflicts(conflicts: list[Conflict], objects: dict[str, Any]) -> None:
    """Recompute the rates of each LambdaLR among `conflicts`, and refuse any other conflict.

    Call it after the restore, with the state's `objects` by key path. Other schedulers compute a
    rate from the previous one, or from metrics, so it does not follow from the step alone.
    """
    schedulers = {}
    for conflict in conflicts:
        if not (match := _RATE_PATH.fullmatch(conflict.path)):
            raise conflict.create_error()
        if (scheduler := _find_lambda_scheduler(objects.get(match[1]), objects)) is None:
            raise MismatchError(
                f"the changed arguments or code give state key {conflict.path!r} another initial "
                "learning rate, but steps have changed that rate. Keep the earlier one, and scale "
                "it for each update: multiply each group's lr before optimizer.step(), and assign "
                "the previous value after it"
            )
        schedulers[id(scheduler)] = scheduler
    for scheduler in schedulers.values():
        rates = _compute_rates(scheduler.base_lrs, scheduler.lr_lambdas, scheduler.last_epoch)
        assign_rates(scheduler, rates)


def _compute_rates(base_rates: list[Any], functions: Iterable[Any], epoch: int) -> list[Any]:
    return [base * function(epoch) for base, function in zip(base_rates, functions, strict=True)]


def _list_direct_inputs(function: Any) -> list[Any]:
    """Return the instance of a method, and the closure variables and globals that it names."""
    try:
        variables = inspect.getclosurevars(function)
    except (TypeError, ValueError):  # `function` is another callable, or has an empty cell.
        return []
    instances = [function.__self__] if inspect.ismethod(function) else []
    return [*instances, *variables.nonlocals.values(), *variables.globals.values()]


def _probe_rates(scheduler: Any, epoch: int) -> list[Any]:
    """Return no rates if a function fails outside a step, or draws from a global generator."""
    states = get_global_states()
    try:
        # A callable object may count its calls in an attribute.
        rates = _compute_rates(scheduler.base_lrs, map(copy.copy, scheduler.lr_lambdas), epoch)
    except Exception:
        rates = []
    if compute_state_digests(get_global_states()) == compute_state_digests(states):
        return rates
    set_global_states(states)
    return []


def assign_rates(scheduler: Any, rates: list[Any]) -> None:
    scheduler._last_lr = rates
    for group, rate in zip(scheduler.optimizer.param_groups, rates, strict=True):
        if is_library_instance(group["lr"], "torch", "Tensor"):
            group["lr"].fill_(float(rate))
        else:
            group["lr"] = rate


def _find_outer_scheduler(scheduler: Any, objects: dict[str, Any]) -> Any:
    """Return `scheduler` or its SequentialLR, or None if other code has set the current rates."""
    others = [value for value in list_schedulers(scheduler, objects) if value is not scheduler]
    if not _has_set_rates(scheduler, objects):
        return None
    for outer in others:
        if type(outer) is find_class("torch.optim.lr_scheduler:SequentialLR"):
            index = bisect.bisect_right(outer._milestones, outer.last_epoch)
            if outer._schedulers[index] is scheduler:
                return outer
    return None if others else scheduler


def _find_lambda_scheduler(owner: Any, objects: dict[str, Any]) -> Any:
    """Return the only scheduler of the optimizer, if it is a LambdaLR that has set its rates."""
    schedulers = list_schedulers(owner, objects)
    is_single = list(map(type, schedulers)) == [find_class(_LAMBDA_CLASS)]
    return schedulers[0] if is_single and _has_set_rates(schedulers[0], objects) else None


def _has_set_rates(scheduler: Any, objects: dict[str, Any]) -> bool:
    groups = _find_scheduled_optimizer(scheduler, objects).param_groups
    return bool([group["lr"] for group in groups] == scheduler.get_last_lr())


def list_schedulers(owner: Any, objects: dict[str, Any]) -> list[Any]:
    optimizer = _find_scheduled_optimizer(owner, objects)
    base_class = find_class("torch.optim.lr_scheduler:LRScheduler")
    schedulers = {
        id(value): value
        for value in objects.values()
        if base_class in type(value).__mro__
        and _find_scheduled_optimizer(value, objects) is optimizer
    }
    return list(schedulers.values())


def _find_scheduled_optimizer(owner: Any, objects: dict[str, Any]) -> Any:
    """Look through schedulers, and through wrappers such as Accelerate's.

    ZeRO copies its own rates to its local optimizer before each update.
    """
    if not hasattr(owner, "param_groups"):
        owner = getattr(owner, "scheduler", owner)
    for _ in range(2):  # A scheduler's optimizer may be a wrapper.
        owner = getattr(owner, "optimizer", owner)
    parents = (v for v in objects.values() if is_zero_optimizer(v) and v.optim is owner)
    return next(parents, owner)
