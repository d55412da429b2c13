"""Refuses a changed schedule, because the saved learning rates derive from the earlier one."""

from typing import Any

from stepmark.encoding import is_library_instance
from stepmark.errors import MismatchError
from stepmark.state.snapshot.paths import is_subpath

SCHEDULER_KEY = "_last_lr"
"""It is in the state_dict of each of PyTorch's schedulers, whichever object wraps that."""
_SCHEDULED_GROUP_KEYS = (
    *("lr", "initial_lr", "max_lr", "min_lr", "swa_lr"),
    *("base_momentum", "max_momentum"),
)


def is_schedule_entry(container: Any, key: object) -> bool:
    """Whether it belongs to a scheduler's state_dict, or to the schedule of a parameter group."""
    if not isinstance(container, dict) or type(key) is not str:
        return False
    is_scheduled_group = "params" in container and "initial_lr" in container
    return SCHEDULER_KEY in container or (is_scheduled_group and key in _SCHEDULED_GROUP_KEYS)


def check_schedule_path(path: str, schedule_paths: list[str]) -> None:
    """Refuse a change at `path`. The callable of a LambdaLR may hold unrelated arguments."""
    if "/lr_lambdas[" in path or not any(is_subpath(path, other) for other in schedule_paths):
        return
    raise MismatchError(
        f"the changed arguments or code alter the scheduler setting {path!r}, but the saved "
        "learning rates derive from its earlier value. Create the optimizer and the scheduler as "
        "before, and assign the new setting and each group's lr inside the loop, as in "
        "`if batch.step == 5000: ...`"
    )


def check_zero_rates(objects: dict[str, Any]) -> None:
    """Call it after a changed program's restore. The function of a LambdaLR is not compared."""
    for origin, value in objects.items():
        groups = (
            value.param_groups if is_library_instance(value, "torch.optim", "Optimizer") else ()
        )
        rates = [group["lr"] for group in groups if "initial_lr" in group]
        if rates and not any(rates):
            raise MismatchError(
                f"the optimizer at state key {origin!r} has the saved learning rate 0, which "
                "applies until the next scheduler.step(), even if the changed arguments or code "
                "extend the schedule. Assign each group's lr inside the loop if it should not, and "
                "add --allow-change state"
            )
