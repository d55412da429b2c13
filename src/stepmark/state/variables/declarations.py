"""The argument `process_local` of Worker.steps, and the advice that refers to it."""

import json
from collections.abc import Collection, Iterable
from typing import NamedTuple

LOADER_SUFFIX = "<position>"
"""Ends the name for what the state_dict of a library's data loader in the state may omit."""
IDENTITY_SUFFIX = "<identity>"
"""Ends the name for the identity of a variable's instances that the state refers to."""
RESET_SUFFIX, HOOKS_SUFFIX, CONTAINERS_SUFFIX = "<reset>", "<hooks>", "<containers>"
LAYOUT_SUFFIX, VIEWS_SUFFIX, WRITES_SUFFIX = "<layout>", "<views>", "<writes>"
ORDER_SUFFIX, PROCESSES_SUFFIX, PASS_SUFFIX = "<order>", "<processes>", "<partial pass>"
LOOPS_NAME = "<current loop>"
"""The name for which of several `for` statements takes the batches."""
COMPREHENSION_NAME = "<comprehension>"
"""The name for the result of a comprehension that takes the batches."""
_SUFFIX_ADVICE = {
    LOOPS_NAME: "Several loops share the batches, and the resume has entered another one than the "
    'checkpoint was in. Guard the earlier loop, as in `if state["phase"] == "warm-up"`, or list '
    "<current loop> if the loops do the same.",
    ORDER_SUFFIX: "The data loader before <order>, or its sampler, dataset or collator, has an "
    "unsaved generator or count of passes. Do not shuffle it, or give them only generators that "
    "are in `state`. List that name only if no result depends on its order or draws.",
    PROCESSES_SUFFIX: "The data loader before <processes> keeps its processes, whose generators "
    "are not saved. Pass persistent_workers=False, or list that name if its dataset and collator "
    "draw no random numbers.",
    PASS_SUFFIX: "After a resume, the next pass over the data loader before <partial pass> begins "
    "at its saved position. List that name only if it should; otherwise take the loader out of "
    "`state`.",
    LOADER_SUFFIX: "The state_dict of a data loader in `state` may omit a shuffle buffer or a "
    "generator. Only that of a TorchLoader which is passed to worker.steps is verified. List "
    "another loader if its state_dict is complete.",
    IDENTITY_SUFFIX: "`state` holds instances of the variable before <identity>, and a restore "
    "gives it copies. List that name only if the job never compares them with the originals, as "
    "`in`, `==`, `is` and a lookup in a dict do.",
    RESET_SUFFIX: "Code between worker.steps and the first batch changes the attribute before "
    "<reset>, and so overwrites its restored value. Move that code before worker.steps.",
    HOOKS_SUFFIX: "A step gives the object before <hooks> a hook or function whose data is not "
    "saved. Add it before the loop, or list that name if each step adds it anew.",
    CONTAINERS_SUFFIX: "The optimizer before <containers> no longer shares its `state` or groups "
    "with another. List that name only if its own state_dict holds them.",
    WRITES_SUFFIX: "A step writes to the mapped file of the variable before <writes>, which keeps "
    "the writes of steps that run again. List that name only if a step assigns to it and never "
    "uses its earlier contents, as `+=` does; otherwise keep the array in `state`.",
    LAYOUT_SUFFIX: "The entry before <layout> shares memory with an unsaved pandas value, so a "
    "write after a restore can change the order of its sums. Copy one of them with .copy(), or "
    "list that name if the job writes to neither.",
    VIEWS_SUFFIX: "A restore separates the overlapping StringDType slices of the entry before "
    "<views>. Put their whole array into `state`, or list that name if the job only reads them.",
}


class Declarations(NamedTuple):
    names: Collection[str] = ()
    covers_all: bool = False

    def covers_name(self, name: str) -> bool:
        """Whether a new process may start the variable afresh. "self" covers "self.total"."""
        if self.covers_all or name in self.names:
            return True
        name = name.removesuffix(WRITES_SUFFIX)
        if name in self.names:
            return True
        return not name.endswith(">") and any(name.startswith(f"{own}.") for own in self.names)


def format_declaration(names: Iterable[str], declared: Iterable[str] = ()) -> str:
    listed = json.dumps(list(dict.fromkeys([*declared, *names])), ensure_ascii=False)
    return f"worker.steps(..., process_local={listed})"


def describe_remedy(names: Iterable[str], declared: Iterable[str] = ()) -> str:
    """`declared` has the names that the job lists already, which the new list must keep."""
    names = list(names)
    advice = "Use batch.step in place of enumerate. " if "enumerate" in names else ""
    if any("<attributes>" in name and not name.endswith(">") for name in names):
        advice += "Restore a named attribute in its object's load_state_dict or set_extra_state. "
    for suffix, text in _SUFFIX_ADVICE.items():
        if any(name.endswith(suffix) for name in names):
            advice += f"{text} "
    return (
        f"{advice}Move each variable into `state`, or list it if a new process may start it "
        f"afresh: {format_declaration(names, declared)}"
    )
