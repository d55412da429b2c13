"""Applies a new length to the schedulers that compute each rate from the previous one."""

import bisect
import copy
import math
from collections import Counter
from numbers import Real
from typing import Any

from stepmark.state.codec.containers import find_class
from stepmark.state.codec.scalars import decode_scalar
from stepmark.state.snapshot.outlines import Digest, Outline, Outliner, hash_scalar, index_entries
from stepmark.state.torch.schedulers import assign_rates, list_schedulers

SavedSchedules = dict[int, dict[str, Any]]
"""By the id of a scheduler that the program has changed, its saved numeric fields."""
_MODULE_NAME = "torch.optim.lr_scheduler"
_LENGTH_NAMES = ("T_max", "total_iters", "milestones", "_milestones")


def read_saved_schedules(
    changed_dicts: list[tuple[dict[Any, Any], Outline]], outliner: Outliner, objects: dict[str, Any]
) -> SavedSchedules:
    """Call it before the restore, while each state_dict shares its lists with its scheduler."""
    schedules: SavedSchedules = {}
    for scheduler in objects.values():
        if type(scheduler).__module__ != _MODULE_NAME:
            continue
        list_name = "_milestones" if _is_sequential(scheduler) else "base_lrs"
        for state_dict, outline in changed_dicts:
            if list_name in state_dict and state_dict[list_name] is vars(scheduler).get(list_name):
                entries = {key: item for key, (_, item) in index_entries(outline).items()}
                fields = {
                    n: _read_numbers(entries.get(hash_scalar(n)), outliner) for n in state_dict
                }
                schedules[id(scheduler)] = {n: v for n, v in fields.items() if v is not None}
    return schedules


def apply_schedule_lengths(schedules: SavedSchedules, objects: dict[str, Any]) -> None:
    """After the restore, assign the rates that the new schedules have at the current step.

    A rate stays if the saved schedule does not reproduce it, because other code has modified it.
    """
    roots = {}
    for scheduler in objects.values() if schedules else ():
        fields = schedules.get(id(scheduler), {})
        if any(fields[n] != getattr(scheduler, n) for n in _LENGTH_NAMES if n in fields):
            related = list_schedulers(scheduler, objects)
            root = next(filter(_is_sequential, related), scheduler)
            if all(other is root or other in getattr(root, "_schedulers", ()) for other in related):
                roots[id(root)] = root
    for root in roots.values():
        saved = _copy_saved_scheduler(
            _find_active_scheduler(_copy_saved_scheduler(root, schedules))[0], schedules
        )
        active, epoch = _find_active_scheduler(root)
        saved_rates = saved._last_lr if _is_lambda(saved) else _compute_closed_form(saved)
        if not _reproduces_rates(saved, saved_rates):
            continue
        if _is_lambda(active):
            # `LambdaSchedules` replaces these rates if they are 0.
            active.last_epoch, active._last_lr = epoch, root._last_lr
        if not _has_closed_form(active):
            continue
        active.last_epoch = epoch
        rates = active._get_closed_form_lr()
        # The loop may stop stepping a warm-up at its end, so a lower rate would be permanent.
        is_at_end = active is root and abs(epoch - getattr(saved, "total_iters", math.inf)) <= 1
        # The closed form rounds differently, so an unchanged rate keeps its saved bits.
        if rates != saved_rates and not (is_at_end and rates < saved_rates):
            assign_rates(active, rates)
            root._last_lr = rates


def _read_numbers(value: Any, outliner: Outliner) -> Any:
    """Return the number, or the list or Counter of numbers, that `value` outlines, or None."""
    if type(value) is Digest and value in outliner.numpy_scalars:
        return decode_scalar(outliner.numpy_scalars[value])
    if type(value) is not Outline:
        return value if type(value) in (int, float) else None
    keys = [_read_numbers(key, outliner) for key in value.keys]
    items = [_read_numbers(item, outliner) for item in value.items]
    if value.packed or not all(isinstance(item, Real) for item in keys + items):
        return None
    if value.kind == "Counter":
        return Counter(dict(zip(keys, items, strict=True)))
    return {"list": items, "tuple": tuple(items)}.get(value.kind)


def _copy_saved_scheduler(scheduler: Any, schedules: SavedSchedules) -> Any:
    saved = copy.copy(scheduler)
    vars(saved).update(schedules.get(id(scheduler), {}))
    return saved


def _find_active_scheduler(root: Any) -> tuple[Any, int]:
    """Return `root` or the current member of that SequentialLR, and its epoch."""
    if not _is_sequential(root):
        return root, root.last_epoch
    index = bisect.bisect_right(root._milestones, root.last_epoch)
    return root._schedulers[index], root.last_epoch - [0, *root._milestones][index]


def _compute_closed_form(scheduler: Any) -> list[Any]:
    return scheduler._get_closed_form_lr() if _has_closed_form(scheduler) else []


def _reproduces_rates(scheduler: Any, rates: list[Any]) -> bool:
    groups = scheduler.optimizer.param_groups
    return len(groups) == len(rates) and all(
        math.isclose(group["lr"], rate, rel_tol=1e-4, abs_tol=1e-9 * float(base_rate))
        for group, rate, base_rate in zip(groups, rates, scheduler.base_lrs, strict=True)
    )


def _has_closed_form(scheduler: Any) -> bool:
    """The closed forms divide by the length."""
    return (
        type(scheduler).__module__ == _MODULE_NAME
        and hasattr(scheduler, "_get_closed_form_lr")
        and 0 not in map(vars(scheduler).get, _LENGTH_NAMES)
    )


def _is_sequential(scheduler: Any) -> bool:
    return type(scheduler) is find_class(f"{_MODULE_NAME}:SequentialLR")


def _is_lambda(scheduler: Any) -> bool:
    return type(scheduler) is find_class(f"{_MODULE_NAME}:LambdaLR")
