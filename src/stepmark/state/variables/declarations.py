"""The argument `process_local` of Worker.steps, and the advice that refers to it."""

import json
from collections.abc import Collection, Iterable
from typing import NamedTuple

LOADER_SUFFIX = "<position>"
"""Ends the name for what the state_dict of a library's data loader in the state may omit."""
IDENTITY_SUFFIX = "<identity>"
"""Ends the name for the identity of a variable's instances that the state refers to."""


class Declarations(NamedTuple):
    names: Collection[str] = ()
    covers_all: bool = False

    def covers_name(self, name: str) -> bool:
        """Whether a new process may start the variable afresh. "self" covers "self.total"."""
        return self.covers_all or any(f"{name}.".startswith(f"{own}.") for own in self.names)


def format_declaration(names: Iterable[str], declared: Iterable[str] = ()) -> str:
    listed = json.dumps(list(dict.fromkeys([*declared, *names])), ensure_ascii=False)
    return f"worker.steps(..., process_local={listed})"


def describe_remedy(names: Iterable[str], declared: Iterable[str] = ()) -> str:
    """`declared` has the names that the job lists already, which the new list must keep."""
    names = list(names)
    advice = "Use batch.step in place of enumerate. " if "enumerate" in names else ""
    if any("<attributes>" in name for name in names):
        advice += "Restore a named attribute in its object's load_state_dict or set_extra_state. "
    if any(name.endswith(LOADER_SUFFIX) for name in names):
        advice += (
            "The state_dict of a data loader in `state` may omit a shuffle buffer or a generator. "
            "Only that of a TorchLoader which is passed to worker.steps is verified. List another "
            "loader if its state_dict is complete. "
        )
    if any(name.endswith(IDENTITY_SUFFIX) for name in names):
        advice += (
            f"`state` holds instances of the variable before {IDENTITY_SUFFIX}, and a restore "
            "gives it copies. List that name only if the job never compares them with the "
            "originals, as `in`, `==`, `is` and a lookup in a dict do. "
        )
    return (
        f"{advice}Move each variable into `state`, or list it if a new process may start it "
        f"afresh: {format_declaration(names, declared)}"
    )
