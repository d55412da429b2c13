"""Checks that the arguments of --allow-change accept exactly what has changed."""

from collections.abc import Mapping
from importlib.machinery import PathFinder
from typing import Any

from stepmark.data.rules import applied_rules
from stepmark.errors import MismatchError, UsageError
from stepmark.protocol.text import join_names
from stepmark.state.compat.evidence import RELEASE_CHANGE
from stepmark.worker.session import Session

CONSENT_KEY = "<consent>"
"""In a snapshot's cursor field, the arguments that concern a later launch too."""
DATASET_CHANGE = "dataset"
_KNOWN_NAMES = (
    *("args", "code", "python", "numpy", "scipy", "torch", "jax", "dependencies", "arithmetic"),
    *("OMP_NUM_THREADS", "MKL_NUM_THREADS", "OPENBLAS_NUM_THREADS", "PYTHONHASHSEED"),
    *("dataset", "seed", "global_batch_size", "stream_count", "batch_size", "shuffle"),
    *("shuffle_blocks", "skip_steps", "sampler_version", "rules_version", "order", "phases"),
    *("loader", "num_workers", "dataset_lengths", "steps_per_epoch", "accumulation_steps"),
    *("state", "replay", "setup", "release", "workers"),
)


class ChangeConsent:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._saved_names: set[str] = set()
        self._accepts_defects = RELEASE_CHANGE in session.accepted_changes

    def restore_record(self, saved_cursor: Mapping[str, Any]) -> None:
        self._saved_names.update(saved_cursor.get(CONSENT_KEY, ()))
        self._accepts_defects |= RELEASE_CHANGE in self._saved_names

    def encode_record(self) -> dict[str, list[str]]:
        """Return the entry for a snapshot's cursor field."""
        names = [RELEASE_CHANGE] if self._accepts_defects else []
        if DATASET_CHANGE in self._session.config.job.allowed_changes:
            names.append(DATASET_CHANGE)
        return {CONSENT_KEY: names} if names else {}

    def check_names(self) -> None:
        """A collective after the restore. Only some ranks may have had a library."""
        session = self._session
        if not (names := [n for n in session.accepted_changes if not _is_known_name(n)]):
            return
        libraries = session.program.list_saved_libraries()
        own = [n for n in names if n in libraries or (n.isidentifier() and PathFinder.find_spec(n))]
        if unknown := sorted(set(names).difference(*session.run_all_gather(own))):
            raise UsageError(
                f"--allow-change {unknown[0]} names no setting and no library; the settings are "
                f"{', '.join(_KNOWN_NAMES)}, state:KEY, dataset@STEP and workers@STEP"
            )

    def check_dataset(self, saved: Mapping[str, str], current: Mapping[str, str]) -> None:
        """Call it after the restore, with the input's fingerprints."""
        if saved.get(DATASET_CHANGE) not in (None, current.get(DATASET_CHANGE)):
            self.check_dataset_consent()

    def check_dataset_consent(self) -> None:
        """Call it for a dataset that has changed. A scheduler repeats options."""
        session = self._session
        permission = f"{DATASET_CHANGE}@{session.assignment.start_step}"
        is_repeated = DATASET_CHANGE in self._saved_names.intersection(session.accepted_changes)
        if is_repeated and permission not in session.accepted_changes:
            raise MismatchError(
                "the dataset has changed since the checkpoint, whose launch already had "
                f"--allow-change {DATASET_CHANGE}, so this command may be stale. To accept this "
                f"change too, pass --allow-change {permission}"
            )

    def check_defects(self) -> None:
        """Call it before a snapshot. A job may first meet an earlier release's defect in a step."""
        defects = [defect for (_, is_applied), defect in applied_rules.items() if not is_applied]
        if defects and not self._accepts_defects:
            raise MismatchError(
                "this job keeps the input rules of the release that began it, under which "
                f"{join_names(defects)}. Start a new job, or continue with that defect and "
                f"--allow-change {RELEASE_CHANGE}"
            )


def _is_known_name(name: str) -> bool:
    setting, _, step = name.partition("@")
    has_step = setting in (DATASET_CHANGE, "workers") and step.isdecimal()
    return has_step or name in _KNOWN_NAMES or name.startswith("state:")
