"""Keeps the identity of the containers that an optimizer's `load_state_dict` replaces.

A wrapper, such as Lookahead, shares `state`, `param_groups` or the group dicts with its optimizers.
"""

from collections.abc import Callable, Container
from typing import Any


class OptimizerContainers:
    """The `state`, `param_groups` and group dicts that `optimizer` has now.

    Properties are ignored: they return the containers of an inner optimizer.
    """

    def __init__(self, optimizer: Any) -> None:
        self._fields = vars(optimizer)
        self._state = get_field(optimizer, "state")
        self.param_groups = get_field(optimizer, "param_groups")
        self._groups = list(self.param_groups or ())
        forwarded = {"state": self._state, "param_groups": self.param_groups}
        self._forwarded = {n: v for n, v in forwarded.items() if n not in self._fields}
        self._class, self._step = type(optimizer), vars(type(optimizer)).get("step")

    def restore_groups(self, kept_ids: Container[int] = ()) -> None:
        """Refill and rebind the recorded groups, unless `kept_ids` has the id of a current one."""
        loaded = self._fields.get("param_groups")
        if not (isinstance(loaded, list) and isinstance(self.param_groups, list)):
            return
        if loaded is not self.param_groups and id(loaded) in kept_ids:
            return
        groups = list(loaded)
        for index, (group, current) in enumerate(zip(self._groups, loaded, strict=False)):
            if id(current) not in kept_ids:
                groups[index] = _refill_group(group, current)
        self.param_groups[:] = groups
        self._fields["param_groups"] = self.param_groups

    def restore_state(
        self, kept_ids: Container[int], may_overwrite: Callable[[Any, Any], bool]
    ) -> None:
        """Refill and rebind the recorded `state`, unless `kept_ids` has the current one's id."""
        loaded = self._fields.get("state")
        are_dicts = isinstance(loaded, dict) and isinstance(self._state, dict)
        if are_dicts and id(loaded) not in kept_ids and may_overwrite(self._state, loaded):
            self._fields["state"] = _refill_dict(self._state, loaded)

    def remove_added_fields(self) -> None:
        """A field would hide a later replacement of the container that `__getattr__` returns.

        A load also makes `step` run the hooks, if the class skips `Optimizer.__init__`.
        """
        if self._step is not None and vars(self._class).get("step") is not self._step:
            self._class.step = self._step
        elif self._step is None and "step" in vars(self._class):
            del self._class.step
        for name, container in self._forwarded.items():
            if container is not None and self._fields.get(name) is container:
                del self._fields[name]


def get_field(optimizer: Any, name: str) -> Any:
    """A wrapper's `__getattr__` counts, because the field that a load adds would shadow it."""
    if hasattr(type(optimizer), name):
        return vars(optimizer).get(name)
    return getattr(optimizer, name, None)


def _refill_group(target: Any, source: Any) -> Any:
    """`state_dict` moves the key "params" to the end, and a state digest covers the key order."""
    keys = list(source)
    if "params" in target and "params" in source:
        keys.remove("params")
        keys.insert(list(target).index("params"), "params")
    return _refill_dict(target, {key: source[key] for key in keys})


def _refill_dict(target: Any, source: Any) -> Any:
    if target is not source:
        target.clear()
        target.update(source)
    return target
