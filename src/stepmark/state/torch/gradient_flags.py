"""Which tensors a changed program trains. A restore sets the saved flags and parameter groups."""

from collections.abc import Iterable
from typing import Any

from stepmark.encoding import is_library_instance
from stepmark.errors import MismatchError
from stepmark.state.snapshot.consent import Consent
from stepmark.state.snapshot.format import Structure
from stepmark.state.snapshot.paths import is_subpath


class GradientFlags:
    """Create it before any restore, with the state's initial `objects` by origin."""

    def __init__(self, objects: dict[str, Any]) -> None:
        self._flags: dict[str, bool] = {
            origin: value.requires_grad
            for origin, value in objects.items()
            if is_library_instance(value, "torch", "Tensor")
        }
        origins: dict[int, list[str]] = {}
        for origin in self._flags:
            origins.setdefault(id(objects[origin]), []).append(origin)
        # By the origin of an optimizer, those of the parameters in each of its groups.
        self._groups = {
            origin: [
                [name for parameter in group["params"] for name in origins.get(id(parameter), ())]
                for group in value.param_groups
            ]
            for origin, value in objects.items()
            if is_library_instance(value, "torch.optim", "Optimizer")
        }

    def describe_initial_values(self, structure: Structure) -> None:
        indexes = {origin: index for index, origin in structure.origins.items()}
        structure.trainable_nodes = [i for origin, i in indexes.items() if self._flags.get(origin)]
        structure.parameter_groups = {
            indexes[origin]: [[indexes[o] for o in group if o in indexes] for group in groups]
            for origin, groups in self._groups.items()
            if origin in indexes
        }

    def apply_changes(
        self, structure: Structure, objects: dict[str, Any], consent: Consent
    ) -> None:
        """Call it after the restore for a changed program."""
        is_confirmed = consent.keeps_saved_values
        trainable_nodes, names = set(structure.trainable_nodes or ()), []
        for index, origin in structure.origins.items():
            flag = self._flags.get(origin)
            if flag is None or (tensor := objects[origin]).requires_grad == flag:
                continue
            if structure.trainable_nodes is None:
                if not is_confirmed:
                    raise MismatchError(
                        f"state key {origin!r} starts with requires_grad={flag}, unlike in the "
                        "checkpoint of an earlier release, which does not show whether a step "
                        "changed that. To keep the saved flag, pass --allow-change state. To "
                        "change it, first commit a checkpoint with the earlier flag"
                    )
            elif flag != (index in trainable_nodes):
                tensor.requires_grad, tensor.grad = flag, None  # An optimizer would still apply it.
                names.append(f"{origin}<requires_grad>")
        if not is_confirmed:
            self._check_groups(structure, objects)
        consent.check_replacements(names)

    def _check_groups(self, structure: Structure, objects: dict[str, Any]) -> None:
        """An optimizer's state and schedulers belong to its saved groups, so those must stay."""
        matches = [
            id(objects.get(origin))
            for index, origin in structure.origins.items()
            if structure.nodes[index].kind == "parameter"
        ]
        has_unmatched_parameter = id(None) in matches or len(set(matches)) < len(matches)
        for index, origin in structure.origins.items():
            if (groups := self._groups.get(origin)) is None:
                continue
            new = _list_trained_ids(map(objects.get, group) for group in groups)
            restored = _list_trained_ids(group["params"] for group in objects[origin].param_groups)
            if structure.nodes[index].kind == "reference":
                is_kept = True  # It is in `reshard`, so only its function has changed the groups.
            elif (saved_groups := structure.parameter_groups.get(index)) is None:
                is_kept = new == restored[: len(new)]  # Steps may have added the others.
            else:
                names = ([structure.origins.get(i, "") for i in group] for group in saved_groups)
                earlier = _list_trained_ids(map(objects.get, group) for group in names)
                is_kept = new in (earlier, restored)
            # If the optimizer precedes the model in the state, its order identifies the parameters.
            is_positional = any(is_subpath(name, origin) for group in groups for name in group)
            if not is_kept or (is_positional and has_unmatched_parameter):
                raise MismatchError(
                    f"the changed arguments or code give the optimizer at state key {origin!r} "
                    "other parameter groups, which the restore would discard. Create it as before, "
                    "and call add_param_group inside the loop, as in `if batch.step == 5000: ...`. "
                    "To keep the saved groups, pass --allow-change state"
                )


def _list_trained_ids(groups: Iterable[Iterable[Any]]) -> list[tuple[int, set[int]]]:
    """Keep each group's index, by which changed settings reach it."""
    ids = ({id(p) for p in group if getattr(p, "requires_grad", False)} for group in groups)
    return [(index, members) for index, members in enumerate(ids) if members]
