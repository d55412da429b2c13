"""The sequence of a restore at another worker count.

Each new rank starts from the snapshot of old rank 0, replaces its DTensor shards, and removes the
values that the job's functions compute. The ordinary restore then applies that snapshot. The result
depends only on the checkpoint, the program and the new worker count.
"""

import functools
import sys
from collections.abc import Collection
from typing import TYPE_CHECKING, Any

from stepmark.errors import MismatchError, UsageError
from stepmark.state.codec.generators import get_global_states
from stepmark.state.resharding.assembly import Assembly
from stepmark.state.resharding.comparison import Pairing, compare_arrays
from stepmark.state.resharding.coverage import check_coverage
from stepmark.state.resharding.generators import (
    GENERATOR_KEYS,
    check_generator_sharing,
    digest_generators,
    reseed_generators,
)
from stepmark.state.resharding.module_flags import ModuleFlags
from stepmark.state.resharding.old_values import OldValues
from stepmark.state.resharding.optimizer_bindings import (
    ReboundOptimizers,
    describe_rebindings,
    list_initial_bindings,
    list_rebound_optimizers,
    list_saved_bindings,
)
from stepmark.state.resharding.parts import OldParts, OldSnapshot
from stepmark.state.resharding.rank_values import assign_value, find_live_entry, remove_values
from stepmark.state.resharding.request import ResizeContext
from stepmark.state.snapshot.format import Structure
from stepmark.state.snapshot.origins import Origins
from stepmark.state.snapshot.paths import ATTRIBUTES, is_subpath

if TYPE_CHECKING:
    from stepmark.state.resharding.gradients import GradientGuard


class Resize:
    """Every new rank creates one, which is a collective. A refusal is raised on all of them.

    Attributes:
        cursors: The cursor of each old rank.
        resharded_keys: The key paths of the saved values that the job's functions replace.
        has_gradients: Whether the old ranks had gradients at those key paths.
    """

    def __init__(
        self,
        parts: OldParts,
        context: ResizeContext,
        origins: Origins,
        process_local: Collection[str],
    ) -> None:
        self._parts, self._context, self._origins = parts, context, origins
        self._process_local, functions = process_local, (context.reshard or {}).items()
        self._functions = {key: value for key, value in functions if key not in GENERATOR_KEYS}
        self._seed_functions = {key: value for key, value in functions if key in GENERATOR_KEYS}
        self._pairings: dict[int, tuple[OldSnapshot, Pairing]] = {}
        self._module_flags: dict[int, ModuleFlags] = {}
        report: dict[str, Any] = {"generators": digest_generators(get_global_states())}
        report["bindings"] = list_initial_bindings(self._functions, origins.objects)
        try:
            self._plan_snapshot()
            old_ranks = range(context.rank, parts.rank_count, context.world_size)
            report["old_ranks"] = list(map(self._check_old_rank, old_ranks))
        except (MismatchError, UsageError) as error:
            report["refusal"] = str(error)
        reports = context.all_gather(report)
        self._raise_refusal(next((r["refusal"] for r in reports if "refusal" in r), None))
        self._new_generators = [report["generators"] for report in reports]
        summaries = [
            reports[rank % context.world_size]["old_ranks"][rank // context.world_size]
            for rank in range(parts.rank_count)
        ]
        self._old_generators = [summary["generators"] for summary in summaries]
        self._raise_refusal(
            check_generator_sharing(
                self._old_generators, self._new_generators, self._seed_functions
            )
        )
        rebindings = describe_rebindings(
            [summary["bindings"] for summary in summaries],
            [report["bindings"] for report in reports],
            (origin for summary in summaries for origin in summary["rebound_optimizers"]),
        )
        self._rebindings = {o: text for o, text in rebindings.items() if not self._is_declared(o)}
        paths = {path for summary in summaries for path in summary["changed_attributes"]}
        self._changed_attributes = [path for path in paths if not self._is_declared(path)]
        self._has_dropped_changes = bool(rebindings or paths)  # It is equal on all ranks.
        self.cursors: list[object] = [summary["cursor"] for summary in summaries]
        self.resharded_keys = list(self._kept_origins)
        kinds = (item for summary in summaries for item in summary["gradient_kinds"].items())
        self._gradient_kinds = dict(sorted(kinds))  # Each origin keeps its largest.
        self.has_gradients = any(self._gradient_kinds.values())
        structure = self._template.structure
        # The numbers belong to old rank 0, and a link may be that of a removed node.
        structure.step_numbers, structure.step_values, structure.constant_links = {}, {}, {}
        structure.changed_names = sorted({n for s in summaries for n in s["changed_names"]})
        for summary in summaries:
            structure.mapped_writes |= summary["mapped_writes"]
            structure.missing_gradients |= summary["missing_gradients"]
            self._module_flags[0].remove_modes(summary["differing_modes"])

    def read_snapshot(self) -> memoryview:
        """Return the snapshot of this rank, without the values at `resharded_keys`."""
        return self._assembly.read_snapshot(self._new_nodes)

    def finish_restore(self, state: object, guard: "GradientGuard | None") -> None:
        """Call it once `state` has the snapshot's values. It runs the job's functions in order."""
        reseed_generators(
            self._old_generators, self._new_generators, self._context.rank, self._seed_functions
        )
        open_snapshot = functools.lru_cache(maxsize=2)(self._open_snapshot)
        structure = self._template.structure
        origins = structure.origins.items()
        restored = {o for index, o in origins if structure.nodes[index].kind != "reference"}
        objects = self._origins.objects  # An object may have another first key path here.
        restored |= {self._origins.find_path(objects[o]) or o for o in restored if o in objects}
        optimizers = ReboundOptimizers(self._rebindings, objects, state)
        for key, kept_origins in self._kept_origins.items():
            container, entry_key = find_live_entry(state, key)
            self._module_flags[0].apply_to(key, container[entry_key])
            old = OldValues(key, self._parts.rank_count, open_snapshot, self._origins.classes)
            assign_value(state, key, self._functions[key](old), self._origins, kept_origins)
            if guard:
                guard.add_value(key, container[entry_key], self._gradient_kinds, restored)
        if self._has_dropped_changes:
            self._check_dropped_changes(state, optimizers)

    def _check_dropped_changes(self, state: object, optimizers: ReboundOptimizers) -> None:
        """Refuse a change that no rank has restored. The initial value may be right for some."""
        from stepmark.state.resharding.dropped_attributes import check_changed_attributes

        paths = self._changed_attributes
        attributes = check_changed_attributes(paths, state, self._origins) if paths else {}
        reports = self._context.all_gather([optimizers.check_parameters(state), attributes])
        for refusals in zip(*reports, strict=True):
            entries = [entry for each in refusals for entry in each.items()]
            restored = {path for path, refusal in entries if refusal is None}
            self._raise_refusal(next((r for path, r in entries if path not in restored), None))

    def _is_declared(self, path: str) -> bool:
        """Whether `path` lies in an attribute that is in `process_local`."""
        names = (name for name in self._process_local if ATTRIBUTES in name)
        return any(is_subpath(f"state/{path}", name) for name in names)

    def _raise_refusal(self, refusal: str | None) -> None:
        if refusal:
            raise MismatchError(
                f"cannot change the worker count from {self._parts.rank_count} to "
                f"{self._context.world_size} at step {self._context.step}: {refusal}"
            )

    def _plan_snapshot(self) -> None:
        context, origins = self._context, self._origins
        self._template = template = self._open_snapshot(0)
        self._kept_origins = self._remove_values(template)
        self._broadcast_indexes = check_coverage(
            template, origins, context.replicated_keys, self._functions
        )
        self._pairings[0] = template, (pairing := Pairing(template, template, ()))
        self._assembly, self._new_nodes = Assembly(template), {}
        if pairing.dtensors or any(n.kind == "DeviceMesh" for n in template.structure.nodes):
            from stepmark.state.resharding import dtensors

            dtensors.check_placements(template, pairing)
            self._new_nodes = dtensors.reshard_dtensors(
                self._assembly, self._open_pairing, origins, context.rank
            )

    def _check_old_rank(self, rank: int) -> dict[str, Any]:
        """Compare its state with the values that the new ranks copy. Return what they all need."""
        template, (snapshot, pairing) = self._template, self._open_pairing(rank)
        structure = snapshot.structure
        if rank:
            compare_arrays(template, snapshot, pairing.arrays)
        if pairing.dtensors:
            from stepmark.state.resharding import dtensors

            dtensors.compare_replicas(rank, self._open_pairing)
        if differences := _list_code_changes(structure) ^ _list_code_changes(template.structure):
            raise MismatchError(
                f"the steps have changed the hooks or the setting of {min(dict(differences))!r} "
                f"differently on the old ranks 0 and {rank}; make that change on all ranks"
            )
        return {
            "cursor": snapshot.read_value(structure.cursor, self._origins.classes),
            "generators": digest_generators(snapshot.read_value(structure.global_generators)),
            "changed_names": structure.changed_names,
            "differing_modes": self._module_flags[0].compare_with(self._module_flags[rank]),
            "mapped_writes": structure.mapped_writes,
            "missing_gradients": structure.missing_gradients,
            **self._describe_removed_values(snapshot),
        }

    def _describe_removed_values(self, edited: OldSnapshot) -> dict[str, Any]:
        """Cover the nodes that `remove_values` has replaced in `edited`."""
        if not self._functions or "torch" not in sys.modules:
            fields = ("gradient_kinds", "bindings", "rebound_optimizers", "changed_attributes")
            return {field: {} for field in fields}
        from stepmark.state.resharding.dropped_attributes import list_changed_attributes
        from stepmark.state.resharding.gradients import classify_gradients

        snapshot = self._open_snapshot(edited.rank)
        pairs = enumerate(zip(snapshot.structure.nodes, edited.structure.nodes, strict=False))
        kinds = classify_gradients(snapshot, [i for i, (a, b) in pairs if a.kind != b.kind])
        objects = self._origins.objects
        bindings = list_saved_bindings(
            snapshot.structure, edited.structure, self._functions, objects
        )
        return {
            "gradient_kinds": kinds,
            "bindings": bindings,
            "rebound_optimizers": list_rebound_optimizers(snapshot.structure, edited.structure),
            "changed_attributes": list_changed_attributes(snapshot, edited.structure, objects),
        }

    def _remove_values(self, snapshot: OldSnapshot) -> dict[str, set[str]]:
        self._module_flags[snapshot.rank] = ModuleFlags(snapshot, self._functions)
        objects = self._origins.objects
        return remove_values(snapshot, self._functions, self._process_local, objects)

    def _open_snapshot(self, rank: int) -> OldSnapshot:
        return OldSnapshot(self._parts, rank, self._context.check_structure)

    def _open_pairing(self, rank: int) -> tuple[OldSnapshot, Pairing]:
        if rank not in self._pairings:
            snapshot = self._open_snapshot(rank)
            self._remove_values(snapshot)
            pairing = Pairing(self._template, snapshot, self._broadcast_indexes)
            self._pairings[rank] = snapshot, pairing
        return self._pairings[rank]


def _list_code_changes(structure: Structure) -> set[tuple[str, object]]:
    """Return each name with its change. The ids of added hooks depend on the process."""
    layouts = {
        (path, (name, *((entry.index, *entry.source, *entry.options) for entry in entries)))
        for path, layout in structure.hook_layouts.items()
        for name, entries in layout.items()
    }
    return {*structure.callables.items(), *structure.library_settings.items(), *layouts}
