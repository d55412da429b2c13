"""Refuses a resume whose exactness depends on what state formats 1 to 3 did not store."""

import math
import re
from typing import Any

from stepmark.errors import MismatchError
from stepmark.state.snapshot.consent import format_keys
from stepmark.state.snapshot.format import Array, Structure
from stepmark.state.snapshot.paths import get_first_paths, index_paths

RELEASE_CHANGE = "release"
"""The argument of --allow-change that lifts this refusal."""
_FLOATING_DTYPE = re.compile(r"float|complex|^[<>=|]?[fc]\d")


def list_created_arrays(structure: Structure) -> list[str]:
    """Return the key paths of the floating-point arrays that are not in an initial one's memory."""
    arrays = {index: node for index, node in enumerate(structure.nodes) if type(node) is Array}
    initial_regions = {
        node.region
        for i, node in arrays.items()
        if i in structure.origins
        if not node.has_new_memory
    }
    paths = index_paths(structure.nodes, structure.state, structure.attributes, open_objects=True)
    return [
        path
        for index, path in sorted(get_first_paths(paths).items())
        if (node := arrays.get(index)) and node.region not in initial_regions
        if math.prod(node.shape) > 1 and _FLOATING_DTYPE.search(node.dtype)
    ]


def check_evidence(loaders: dict[str, Any], unverified_arrays: list[str]) -> None:
    """`loaders` are those in process_local. No repeated step compares `unverified_arrays`."""
    reasons = []
    if names := [name for name, loader in loaders.items() if _depends_on_passes(loader)]:
        reasons.append(
            f"the earlier passes of the data loader {format_keys(names)}, which decide its next "
            "draws. Repeat those passes before worker.steps()"
        )
    if unverified_arrays:
        reasons.append(
            f"the memory alignment of state key {format_keys(unverified_arrays)}, and no repeated "
            "step verifies it. If one is a slice of a larger array, its products may round "
            "differently"
        )
    if reasons:
        raise MismatchError(
            f"this checkpoint of a release before 0.4.0 lacks {'. It also lacks '.join(reasons)}. "
            f"Finish the job with that release, or resume with --allow-change {RELEASE_CHANGE}"
        )


def _depends_on_passes(loader: Any) -> bool:
    """A loader whose state_dict was called, as in Accelerate's `prepare`, has an iterator."""
    samplers = [loader.sampler, loader.batch_sampler]
    owners = [loader, *samplers, *(getattr(sampler, "sampler", None) for sampler in samplers)]
    has_generator = any(getattr(owner, "generator", None) is not None for owner in owners)
    return has_generator or loader.persistent_workers or loader._iterator is not None
