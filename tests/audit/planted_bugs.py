"""Plants each bug in a copy of HEAD, and runs a schedule that must expose it.

python -m tests.audit.planted_bugs [NAME ...]
"""

import os
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from tests.audit.__main__ import freeze_source, run_seed
from tests.audit.scenario import Episode, Scenario, create_workload

OPTIONS = ("--failure-timeout", "2", "--scrub-seconds", "1", "--checkpoint-steps", "5")
UNCHECKED = ("--no-replay-check", *OPTIONS)
"""The replay check would stop the job before the audit's own check could fail."""
LOCAL_SNAPSHOTS = (*OPTIONS[:-1], "30", "--snapshot-seconds", "0.1")
LARGE_STATE = {
    "world_size": 2,  # The background copy needs two cores for each rank.
    "state_bytes": (80_000_000, 300_000),  # The copy must outlast the start of a step.
    "frozen_fractions": (0.0, 0.0),
    "step_seconds": 0.3,
    "early_write_probability": 0.4,
}


class PlantedBug(NamedTuple):
    path: str
    original: str
    replacement: str
    expected_check: str
    scenario: Scenario


def create_directed_scenario(
    faults, damage=None, is_local=True, final_faults=(), options=OPTIONS, world_size=3, **workload
):
    """Each fault is an episode of its own."""
    episodes = tuple(Episode(0.12, (fault,), damage) for fault in faults)
    workload = replace(create_workload(2, world_size=world_size), **workload)
    return Scenario(2, workload, is_local, options, episodes, final_faults)


KILLS = create_directed_scenario(["kill_worker"] * 4, options=LOCAL_SNAPSHOTS, step_seconds=0.17)
EARLY_WRITES = create_directed_scenario([], options=(*UNCHECKED[:-1], "2"), **LARGE_STATE)
CORRUPT_BASES = replace(
    create_directed_scenario(
        ["checkpoint"] * 3,
        "corrupt_parts_before_checkpoint",
        state_bytes=(4_000_000,) * 3,
        frozen_fractions=(0.9,) * 3,
        replica_bytes=10_000_000,
        step_seconds=0.1,
    ),
    options=("--failure-timeout", "2", "--checkpoint-steps", "2"),
)
CORRUPT_SOURCES = replace(
    create_directed_scenario(
        ["pin"] * 2,
        "corrupt_gated_source",
        is_local=False,
        options=(*OPTIONS[:-1], "12", "--data-fragments", "1"),
        state_bytes=(6_000_000,) * 3,
        frozen_fractions=(0.0,) * 3,
        step_seconds=0.15,
    ),
    gated_bytes_per_second=12e6,
)
MILESTONES = create_directed_scenario(
    [], options=(*OPTIONS, "--milestone-steps", "16"), step_seconds=0.1
)
ARCHIVE_COPIES = replace(MILESTONES, archive_seconds=0.1)
BUGS = {
    "archived_output_reordered": PlantedBug(
        "coordinator/archive/checkpoint_copy.py",
        "segments = list_segments(record, item)",
        "segments = list_segments(record, item); segments[1:] = segments[:0:-1]",
        "archives_match_model",
        replace(create_directed_scenario([], output_bytes=(300_000,) * 3), archive_seconds=60),
    ),
    "milestone_files_pruned": PlantedBug(
        "parts/archive_update.py",
        "name, record.iterate_objects()",
        "name, record.replace_index(checkpoints=record.checkpoints[-2:]).iterate_objects()",
        "archives_readable",
        ARCHIVE_COPIES,
    ),
    "stale_writer_prunes": PlantedBug(
        "parts/archive_update.py",
        "self._check_not_fenced(sizes)\n"
        "        obsolete = self._list_older_files(sizes, RECORD_NAME)",
        "obsolete = [n for n in sizes if 'rd.' in n and parse_copy_id(n) != self._id]",
        "archive_files_kept",
        replace(
            create_directed_scenario(["pause_writer_after_record"] * 3, is_local=False),
            archive_seconds=0.1,
        ),
    ),
    "archive_never_pruned": PlantedBug(
        "parts/archive_update.py",
        "self._delete_files(obsolete)",
        "pass",
        "archives_pruned",
        ARCHIVE_COPIES,
    ),
    "final_archive_not_awaited": PlantedBug(
        "coordinator/archive/schedule.py",
        "not record.archive.is_final",
        "not record.outcome",
        "archives_current",
        ARCHIVE_COPIES,
    ),
    "milestone_retired": PlantedBug(
        "coordinator/checkpoint/retention.py",
        " or c.is_milestone or ",
        " or ",
        "milestones_kept",
        MILESTONES,
    ),
    "milestone_overtaken": PlantedBug(
        "coordinator/checkpoint/local_sets.py",
        "local.step <= milestone",
        "True",
        "milestones_not_skipped",
        create_directed_scenario(
            ["kill_worker"] * 6,
            options=(*LOCAL_SNAPSHOTS, "--milestone-steps", "6", "--upload-mb-per-second", "2"),
            step_seconds=0.12,
        ),
    ),
    "timeline_lost_with_leader": PlantedBug(
        "coordinator/events.py",
        "LiveTimeline(encoded)",
        "LiveTimeline()",
        "failures_counted",
        create_directed_scenario(["kill_worker", "kill_leader"] * 2, step_seconds=0.1),
    ),
    "recovery_time_from_launch": PlantedBug(
        "protocol/timeline_builder.py",
        '"recovery_seconds", time - state.boundary_time',
        '"recovery_seconds", time',
        "lost_time_bounded",
        KILLS,
    ),
    "unverified_base": PlantedBug(
        "coordinator/checkpoint/confirmation.py",
        "dict.fromkeys(objects)",
        "o for o in objects if o.key[:2] == self._id",
        "objects_verified",
        CORRUPT_BASES,
    ),
    "unread_fragments": PlantedBug(
        "storage/fragment_store.py",
        "if not check_data:",
        "if True:",
        "objects_verified",
        CORRUPT_BASES,
    ),
    "unverified_share": PlantedBug(
        "coordinator/checkpoint/confirmation.py",
        "dict.fromkeys(objects)",
        "o for o in objects if o.key.kind != 'share'",
        "objects_verified",
        CORRUPT_BASES,
    ),
    "shared_base": PlantedBug(
        "quorum/record.py",
        "[-1 - MAX_BASE_CHECKPOINTS : -1]\n\n"
        "    def find_reusable_objects(self) -> set[StoredObject]:\n",
        "[-1:]\n\n    def find_reusable_objects(self):\n"
        "        return {o for newest in self.checkpoints[-1:] for o in newest.list_objects()}\n",
        "objects_verified",
        CORRUPT_BASES,
    ),
    "untracked_write": PlantedBug(
        "worker/background_copy.py",
        "None if is_read and not written else WRITE_ERROR",
        "self._written_indexes.clear()",
        "states_match_model",
        EARLY_WRITES,
    ),
    "invalid_snapshot_uploaded": PlantedBug(
        "agent/transfers.py",
        "if action.snapshot.error:",
        "if False:",
        "invalid_snapshots_aborted",
        EARLY_WRITES,
    ),
    "repair_drops_pages": PlantedBug(
        "agent/workspaces.py",
        "mmap.mmap(file.fileno(), size)",
        "mmap.mmap(file.fileno(), size, mmap.MAP_PRIVATE)",
        "unattended",
        create_directed_scenario(["pin", "pin"], "flip_fragment_bits", **LARGE_STATE),
    ),
    "commit_without_majority": PlantedBug(
        "quorum/record.py",
        "electorate.has_quorum(",
        "(record.checkpoints and confirmed_by_node) or electorate.has_quorum(",
        "commits_durable",
        KILLS,
    ),
    "local_set_ignored": PlantedBug(
        "coordinator/checkpoint/local_sets.py",
        "if complete and can_store:",
        "if False:",
        "local_sets_used",
        KILLS,
    ),
    "corrupt_local_set_committed": PlantedBug(
        "agent/transfers.py",
        "transfer).seal == action.seal",
        "transfer).seal is not None",
        "unattended",
        create_directed_scenario(["pin"] * 4, "corrupt_snapshot_buffers", options=LOCAL_SNAPSHOTS),
    ),
    "commit_before_next_step": PlantedBug(
        "coordinator/checkpoint/attempt.py",
        "if has_next_step and not",
        "if False and not",
        "manifests_verified",
        create_directed_scenario([], step_seconds=0.5),
    ),
    "trial_repeated": PlantedBug(
        "coordinator/scheduling/trial.py",
        "self.is_needed = record.launch.trial_step is None",
        "self.is_needed = True",
        "trial_once",
        create_directed_scenario(
            [], options=(*OPTIONS, "--trial-restore-seconds", "2"), step_seconds=0.2
        ),
    ),
    "generator_not_restored": PlantedBug(
        "state/codec/generators.py",
        "generator.setstate(items[0])",
        "pass",
        "variables_restored",
        KILLS,
    ),
    "token_offset_not_restored": PlantedBug(
        "data/order/packing.py",
        'cursor.get("token", 0)',
        "0",
        "exactly_once",
        create_directed_scenario(["kill_worker"] * 2, options=UNCHECKED, composition="packed"),
    ),
    "mix_position_not_restored": PlantedBug(
        "data/order/mixing.py",
        "offset=int(counts[index, context.rank])",
        "offset=0",
        "exactly_once",
        create_directed_scenario(["kill_worker"] * 2, options=UNCHECKED, composition="mixed"),
    ),
    "no_default_encryption": PlantedBug(
        "transport/handshake.py",
        "if self.is_network_trusted else NOISE_MODE",
        "",
        "refusals_hold",
        create_directed_scenario(["connect_with_wrong_credentials"] * 12, is_local=False),
    ),
    "random_hash_seed": PlantedBug(
        "agent/worker_process.py",
        "PYTHONHASHSEED",
        "UNUSED",
        "hashes_equal",
        create_directed_scenario([]),
    ),
    "attributes_not_restored": PlantedBug(
        "state/torch/attributes.py",
        '(fields["_buffers"] if key in fields.get("_buffers", ()) else fields)[key] = value',
        "pass",
        "states_match_model",
        create_directed_scenario(["kill_worker"] * 2, options=UNCHECKED, framework="torch"),
    ),
    "loader_keys_not_restored": PlantedBug(
        "integrations/torch/batch_reader.py",
        "dict(saved.epoch_keys)",
        "{}",
        "states_match_model",
        create_directed_scenario(
            ["kill_worker"] * 3, options=UNCHECKED, framework="ddp", draws_in_loader=True
        ),
    ),
    "address_not_checked": PlantedBug(
        "transport/handshake.py",
        r'(stated := (yield b"", ADDRESS_BYTES).rstrip(b"\0")) != expected:',
        r'not (stated := (expected := (yield b"", ADDRESS_BYTES).rstrip(b"\0"))):',
        "refusals_hold",
        replace(
            create_directed_scenario(["connect_with_wrong_credentials"] * 5, is_local=False),
            is_network_trusted=True,
        ),
    ),
    "stop_without_checkpoint": PlantedBug(
        "coordinator/leader.py",
        "self._must_stop and (is_held or not group.is_running)",
        "self._must_stop",
        "planned_stops_exact",
        create_directed_scenario(["stop"] * 3, step_seconds=0.3),
    ),
    "no_presence_check": PlantedBug(
        "coordinator/checkpoint/confirmation.py",
        "if self._is_read_back_expired:",
        "return True\n        if False:",
        "fragments_confirmed",
        create_directed_scenario([]),
    ),
    "changed_source_stored": PlantedBug(
        "parts/upload.py",
        "!= stored.digest",
        "is None",
        "readable",
        CORRUPT_SOURCES,
    ),
    "allowed_change_never_expires": PlantedBug(
        "coordinator/scheduling/launches.py",
        "() if record.get_launch_checkpoint() else ",
        "",
        "unattended",
        create_directed_scenario(["change_arguments_twice"], is_local=False),
    ),
    "recovery_ignores_lost_variable": PlantedBug(
        "worker/lost_variables.py",
        "if assignment.start_step is None:",
        "if assignment.start_step is None or assignment.is_recovery:",
        "unattended",
        create_directed_scenario(["lose_variable"], options=(*OPTIONS, "--no-trial-restore")),
    ),
    "lower_parity": PlantedBug(
        "coordinator/checkpoint/candidates.py",
        "self._tolerance.parity_count,\n            local.node_id",
        "1,\n            local.node_id",
        "parity_kept",
        create_directed_scenario([]),
    ),
    "relay_hides_stopped_agent": PlantedBug(
        "relay/machine.py",
        "            report, age_seconds = process.report, now - process.report_time\n",
        "            from msgspec.structs import replace\n"
        "            if now - process.report_time > self._config.retry_seconds:\n"
        "                counter = process.report.counter + 1\n"
        "                process.report = replace(process.report, counter=counter)\n"
        "            report, age_seconds = process.report, 0.0\n",
        "unattended",
        create_directed_scenario(
            ["suspend_agent_until_detected", "pause_relay", "kill_relay"], is_local=False
        ),
    ),
    "paused_machine_waits": PlantedBug(
        "launch/pause_monitor.py",
        "if self._resume_time is None:",
        "if True:",
        "unattended",
        create_directed_scenario([], is_local=False, final_faults=("pause_machine_until_end",)),
    ),
}


def is_bug_detected(name):
    bug = BUGS[name]
    with tempfile.TemporaryDirectory(prefix="audit-bug-") as directory_name:
        directory = Path(directory_name)
        freeze_source("HEAD", directory)
        path = directory / "src" / "stepmark" / bug.path
        if bug.original not in (text := path.read_text()):
            raise ValueError(f"{bug.path} does not contain {bug.original!r}")
        path.write_text(text.replace(bug.original, bug.replacement))
        scenario_path = directory / f"{name}.json"
        scenario_path.write_bytes(msgspec.json.encode(bug.scenario))
        return bug.expected_check in run_seed(directory, directory, {}, scenario_path)["violations"]


def main():
    names = sys.argv[1:] or list(BUGS)
    with ThreadPoolExecutor(1 + len(os.sched_getaffinity(0)) // 8) as executor:
        results = dict(zip(names, executor.map(is_bug_detected, names), strict=True))
    undetected_names = [name for name, is_detected in results.items() if not is_detected]
    print(
        f"{len(names) - len(undetected_names)} of {len(names)} detected; missed: {undetected_names}"
    )
    return 1 if undetected_names else 0


if __name__ == "__main__":
    sys.exit(main())
