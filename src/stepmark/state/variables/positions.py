"""Tells from the job's variables that changed code has reordered the objects of the state."""

import re
from collections.abc import Iterable

from stepmark.errors import MismatchError
from stepmark.state.snapshot.format import Structure
from stepmark.state.snapshot.origins import Origins
from stepmark.state.variables.scopes import Variable


def find_variable_origins(variables: Iterable[Variable], origins: Origins) -> dict[str, str]:
    """Return the origin of each variable that holds an initial object at a numbered position."""
    found = ((name, origins.find_path(value)) for _, name, value in variables)
    return {name: origin for name, origin in found if origin and re.search(r"\d", origin)}


def check_positions(structure: Structure, initial: dict[str, str], origins: Origins) -> None:
    """Refuse to fill a variable's object with the values of the one that had its position.

    Args:
        initial: The result of `find_variable_origins` in this process.
    """
    saved, objects = structure.variable_origins, origins.objects
    sources = {
        origins.find_path(objects.get(origin)): origin for origin in structure.origins.values()
    }
    for name in sorted(saved.keys() & initial.keys()):
        source, expected = sources.get(initial[name]), saved[name]
        if source in (None, expected) or re.split(r"\d+", source) != re.split(r"\d+", expected):
            continue
        # After the last item was removed, the variable of a `for` loop holds the one before it.
        if expected in objects or source in saved.values():
            raise MismatchError(
                f"the changed arguments or code move {name} from state key {expected!r} to "
                f"{initial[name]!r}, so it would get the values of another object. Keep the "
                "earlier order, and add new items at the end. If only the variable has changed, "
                "resume with --allow-change state"
            )
