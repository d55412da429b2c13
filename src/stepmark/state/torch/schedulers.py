"""Applies a new base learning rate to an optimizer whose scheduler has changed the rate."""

import re
from typing import Any

from stepmark.errors import MismatchError
from stepmark.state.codec.containers import find_class
from stepmark.state.snapshot.settings import Conflict
from stepmark.state.torch.sharding import is_zero_optimizer

_RATE_PATH = re.compile(r"(.*?)(<attributes>)?/(param_groups\[\d+\]/lr|_last_lr\[\d+\])")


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
        schedules = zip(scheduler.base_lrs, scheduler.lr_lambdas, strict=True)
        scheduler._last_lr = [base * schedule(scheduler.last_epoch) for base, schedule in schedules]
        for group, rate in zip(scheduler.optimizer.param_groups, scheduler._last_lr, strict=True):
            group["lr"] = rate


def _find_lambda_scheduler(owner: Any, objects: dict[str, Any]) -> Any:
    """Return the only scheduler of the optimizer, if it is a LambdaLR that has set its rates."""
    optimizer = _find_scheduled_optimizer(owner, objects)
    base_class = find_class("torch.optim.lr_scheduler:LRScheduler")
    schedulers = {
        id(value): value
        for value in objects.values()
        if base_class in type(value).__mro__
        and _find_scheduled_optimizer(value, objects) is optimizer
    }
    if list(map(type, schedulers.values())) != [find_class("torch.optim.lr_scheduler:LambdaLR")]:
        return None
    (scheduler,) = schedulers.values()
    rates = [group["lr"] for group in optimizer.param_groups]
    return scheduler if rates == scheduler.get_last_lr() else None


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
