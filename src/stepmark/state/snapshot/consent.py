"""The arguments of --allow-change that concern the state."""

import re
import shlex
from collections.abc import Collection

from stepmark.errors import MismatchError
from stepmark.state.snapshot.paths import is_subpath

STATE_CHANGE = "state"
"""Accepts saved values that may not suit a changed program. It replaces none."""
SETUP_CHANGE = "setup"
"""Lets the code between Worker.steps and the first batch change the restored state."""
_KEY_PREFIX = f"{STATE_CHANGE}:"
_MAX_LISTED_KEYS = 8


class Consent:
    def __init__(self, accepted_changes: Collection[str]) -> None:
        self.keeps_saved_values = STATE_CHANGE in accepted_changes
        self.accepts_setup = SETUP_CHANGE in accepted_changes
        self.accepts_program = not {"args", "code"}.isdisjoint(accepted_changes)
        self._keys = [c[len(_KEY_PREFIX) :] for c in accepted_changes if c.startswith(_KEY_PREFIX)]

    def check_replacements(self, paths: Collection[str]) -> None:
        """Refuse to replace the saved values at `paths`, unless `state:KEY` covers each."""
        if refused := self._select_refused(paths):
            raise MismatchError(
                f"the changed arguments or code start state key {format_keys(refused)} at another "
                "value. If each start draws it anew, as for a seed or a run id, set it to the "
                "saved value, which stepmark.load_state returns. To replace the saved value, add "
                + _format_options(refused)
            )

    def check_renames(self, paths: Collection[str]) -> None:
        """Refuse to give up the saved values at `paths` for new keys, unless `state:KEY` does."""
        if refused := self._select_refused(paths):
            raise MismatchError(
                f"the changed arguments or code lack state key {format_keys(refused)}, and have a "
                "new key beside it, which would keep its initial value. Keep the earlier name. If "
                f"the new key should not get the saved value, add {_format_options(refused)}"
            )

    def check_removals(self, paths: Collection[str]) -> None:
        """Refuse to discard the saved objects at `paths`, unless `state` or `state:KEY` does."""
        if not self.keeps_saved_values and (refused := self._select_refused(paths)):
            raise MismatchError(
                f"the changed arguments or code lack the object of state key {format_keys(refused)}"
                ". If it has a new key, keep the earlier one. To discard its saved state, add "
                + _format_options(refused)
            )

    def _select_refused(self, paths: Collection[str]) -> list[str]:
        return [
            path
            for path in dict.fromkeys(paths)
            if not any(is_subpath(path, key) if key else not path for key in self._keys)
        ]


def _format_options(paths: list[str]) -> str:
    top_keys = (re.sub(r"(?<=.)[/\[<].*", "", path) for path in paths)
    keys = dict.fromkeys(top_keys if paths[_MAX_LISTED_KEYS:] else paths)
    return " ".join(f"--allow-change {shlex.quote(_KEY_PREFIX + key)}" for key in keys)


def format_keys(keys: list[str]) -> str:
    names = ", ".join(map(repr, keys[:_MAX_LISTED_KEYS]))
    return names + (" and more" if keys[_MAX_LISTED_KEYS:] else "")
