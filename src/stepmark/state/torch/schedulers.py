"""Applies a new base learning rate or schedule to the rates that a scheduler has set."""

import bisect
import re
from collections.abc import Container
from typing import Any

from stepmark.encoding import is_library_instance
from stepmark.errors import MismatchError
from stepmark.state.codec.containers import find_class
from stepmark.state.codec.generators import get_global_states, set_global_states
from stepmark.state.digests import compute_state_digests
from stepmark.state.snapshot.fingerprints import JobContext
from stepmark.state.snapshot.format import Structure
from stepmark.state.snapshot.settings import Conflict
from stepmark.state.torch.schedule_inputs import ScheduleInputs
from stepmark.state.torch.sharding import is_zero_optimizer

_RATE_PATH = re.compile(r"(.*?)(<attributes>)?/(param_groups\[\d+\]/lr|_last_lr\[\d+\])")
_LAMBDA_CLASS = "torch.optim.lr_scheduler:LambdaLR"


class LambdaSchedules:
    """Create it before any restore, with the state's initial `objects` by origin.

    Attributes:
        digests: By the origin of each LambdaLR, that of the initial inputs of its functions.
    """

    def __init__(self, objects: dict[str, Any], job: JobContext) -> None:
        self._job, lambda_class = job, find_class(_LAMBDA_CLASS)
        schedulers = {o: value for o, value in objects.items() if type(value) is lambda_class}
        self._base_rates = {o: list(map(float, value.base_lrs)) for o, value in schedulers.items()}
        self.digests = {
            origin: ScheduleInputs(value.lr_lambdas, (), job).digest
            for origin, value in schedulers.items()
        }

    def apply_changes(
        self,
        structure: Structure,
        objects: dict[str, Any],
        state_ids: Container[int],
        recomputed_ids: Container[int],
        is_confirmed: bool,
    ) -> None:
        """Recompute the rates after the restore for a changed program, unless that has done so.

        A function whose inputs the steps change cannot repeat its last call. A change of such a
        function is refused, or leaves the saved rates with `is_confirmed`.
        """
        # Until the first batch, the variables in derived_digests lack their values too.
        names = [*self._job.declarations.names, *(structure.derived_digests or ())]
        job = self._job._replace(declarations=self._job.declarations._replace(names=names))
        for origin, digest in self.digests.items():
            if id(scheduler := objects[origin]) in recomputed_ids:
                continue
            if (outer := _find_outer_scheduler(scheduler, objects)) is None:
                continue
            inputs = ScheduleInputs(scheduler.lr_lambdas, state_ids, job)
            is_changed = structure.schedule_digests.get(origin, digest) != digest
            is_constant = (
                not inputs.is_mutable
                and list(map(float, scheduler.base_lrs)) == self._base_rates[origin]
                and (outer is not scheduler or scheduler.last_epoch == scheduler._step_count - 1)
            )
            may_call = (is_changed or is_constant) and inputs.digest == digest
            if may_call and not inputs.is_opaque and (rates := _compute_pure_rates(scheduler)):
                if rates != scheduler._last_lr:
                    assign_rates(scheduler, rates)
                    outer._last_lr = rates
            elif is_changed and not is_confirmed:
                raise MismatchError(
                    f"the changed arguments or code give the LambdaLR at state key {origin!r} "
                    "another function. It reads values that steps change, so the resume cannot "
                    f"recompute the saved rates {scheduler._last_lr}. To keep them until the next "
                    "scheduler.step(), or to assign each group's lr inside the loop, pass "
                    "--allow-change state"
                )


def resolve_conflicts(conflicts: list[Conflict], objects: dict[str, Any]) -> set[int]:
    """Recompute each LambdaLR among `conflicts` and return their ids. Refuse any other conflict.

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
        assign_rates(scheduler, _compute_rates(scheduler))
    return set(schedulers)


def _compute_rates(scheduler: Any) -> list[Any]:
    schedules = zip(scheduler.base_lrs, scheduler.lr_lambdas, strict=True)
    return [base * schedule(scheduler.last_epoch) for base, schedule in schedules]


def _compute_pure_rates(scheduler: Any) -> list[Any] | None:
    """Return None if a function fails outside a step, or draws from a global generator."""
    states = get_global_states()
    try:
        rates = _compute_rates(scheduler)
    except Exception:
        rates = None
    if compute_state_digests(get_global_states()) == compute_state_digests(states):
        return rates
    set_global_states(states)
    return None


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
