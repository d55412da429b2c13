"""A quick subset of the seed sweep, and proof that its checks can fail."""

import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from tests.simulation import test_adoption_scenarios as adoptions
from tests.simulation import test_checkpoint_scenarios as checkpoints
from tests.simulation import test_damage_scenarios as damage
from tests.simulation import test_election_scenarios as elections
from tests.simulation import test_late_damage_scenarios as late_damage
from tests.simulation import test_launch_scenarios as launches
from tests.simulation import test_local_snapshot_scenarios as local_sets
from tests.simulation import test_manifest_scenarios as manifests
from tests.simulation import test_overlap_scenarios as overlap
from tests.simulation import test_reclaim_scenarios as reclaims
from tests.simulation import test_relay_scenarios as relays
from tests.simulation import test_restart_scenarios as restarts
from tests.simulation import test_sharing_scenarios as sharing
from tests.simulation.checker import Violation
from tests.simulation.disk_faults import DISK_FAULT_KINDS
from tests.simulation.machine_faults import MACHINE_FAULT_KINDS
from tests.simulation.manifest_faults import MANIFEST_FAULT_KINDS
from tests.simulation.planted_bugs import PLANTED_BUGS, omit_process_ids
from tests.simulation.random_faults import (
    ADOPTION_SEEDS,
    ARCHIVE_SEEDS,
    BAD_MACHINE_SEEDS,
    DISK_FAULT_SEEDS,
    DOMAIN_SEEDS,
    FAULT_KINDS,
    FIRST_TWO_LEVEL_SEED,
    GATED_SEEDS,
    LATE_DAMAGE_SEEDS,
    LOSS_SEEDS,
    MANIFEST_SEEDS,
    MOVING_SEEDS,
    NOTICE_SEEDS,
    PACKING_SEEDS,
    SHARING_SEEDS,
    SLOW_UPLOAD_SEEDS,
    VARIABLE_SEEDS,
)
from tests.simulation.sweep import run_seed

SEEDS_PER_TEST = 60
DETECTING_SCENARIOS = {
    "ignored_relay_status": (
        reclaims.test_commands_stay_while_a_slow_leader_moves_data,
        "notice_exit",
    ),
    "early_release": (
        reclaims.test_served_job_is_evacuated_before_the_commands_exit,
        "notice_exit",
    ),
    "commit_on_signalled": (
        reclaims.test_upload_does_not_commit_on_signalled_machines,
        "notice_commit",
    ),
    "serial_evacuation": (
        reclaims.test_evacuation_does_not_wait_for_the_setup,
        "notice_deadline",
    ),
    "endless_drain": (reclaims.test_evacuation_does_not_wait_for_the_setup, "notice_wait"),
    "clamped_redundancy": (
        reclaims.test_commands_stay_while_a_slow_leader_moves_data,
        "notice_status",
    ),
    "unverified_adoption": (
        lambda: adoptions.test_corrupt_fragment_is_found_and_replaced(2),
        "durable",
    ),
    "unacknowledged_adoption": (
        adoptions.test_part_that_was_not_acknowledged_is_not_adopted,
        "durable",
    ),
    "stale_adoption": (adoptions.test_attempt_is_not_adopted_after_a_later_generation, "adoption"),
    "adoption_without_output": (adoptions.test_milestone_is_retained, "output"),
    "degraded_adoption": (
        lambda: adoptions.test_objects_on_the_lost_machines_regain_full_redundancy((3,)),
        "durable",
    ),
    "collected_adoption": (adoptions.test_milestone_is_retained, "collection"),
    "hidden_stopped_agent": (
        relays.test_stopped_agent_is_replaced_while_its_machine_goes_on_reporting,
        "liveness",
    ),
    "prefetch_cursor": (
        checkpoints.test_restore_applies_the_batches_that_were_only_prefetched,
        "exactly_once",
    ),
    "missing_part": (checkpoints.test_511_of_512_durable_parts_are_not_a_checkpoint, "complete"),
    "no_fencing": (
        checkpoints.test_paused_agent_that_wakes_after_a_restart_cannot_write_its_old_part,
        "fencing",
    ),
    "no_write_back": (
        elections.test_manifest_on_a_minority_is_written_back_before_it_is_restored,
        "durable",
    ),
    "early_acknowledgement": (
        elections.test_commit_survives_a_power_loss_right_after_it_is_reported,
        "durable",
    ),
    "voting_empty_disk": (elections.test_empty_disks_do_not_vote, "newest"),
    "no_unconfirmed_rule": (
        elections.test_old_disk_image_cannot_hide_a_commit_from_an_election,
        "newest",
    ),
    "no_probe_round": (
        elections.test_promise_that_an_old_disk_image_forgot_is_not_counted,
        "newest",
    ),
    "no_holder_confirmation": (
        lambda: (
            checkpoints.test_holder_that_fails_while_the_last_rank_uploads_aborts_the_checkpoint(
                "wipe"
            )
        ),
        "durable",
    ),
    "unverified_base": (lambda: damage.test_corrupt_base_is_uploaded_again(3, "stop"), "durable"),
    "unread_fragments": (damage.test_disk_that_corrupts_every_write_is_avoided, "durable"),
    "lasting_read_back": (
        lambda: late_damage.test_stop_finds_damage_during_a_long_step("corrupt_fragments", 60.0),
        "durable",
    ),
    "lasting_presence": (
        late_damage.test_presence_expires_while_another_write_is_pending,
        "durable",
    ),
    "unchecked_presence": (
        late_damage.test_presence_expires_while_another_write_is_pending,
        "durable",
    ),
    "unchecked_upload": (lambda: late_damage.test_changed_buffer_aborts_the_attempt(0), "complete"),
    "shared_base": (damage.test_checkpoints_alternate_between_two_bases, "independent"),
    "unchecked_output": (damage.test_lost_output_stops_the_job_until_it_is_accepted, "durable"),
    "unsynced_witness": (
        restarts.test_bare_majority_reports_no_commit_that_every_witness_lacks,
        "newest",
    ),
    "any_witness": (
        lambda: restarts.test_commit_that_only_one_witness_holds_is_waited_for(3),
        "newest",
    ),
    "unconfirmed_shutdown": (
        lambda: restarts.test_crash_without_a_witness_needs_an_operator_also_after_a_later_shutdown(
            3
        ),
        "newest",
    ),
    "incomplete_set": (
        lambda: local_sets.test_set_with_one_rank_missing_is_not_committed(3, 1),
        "complete",
    ),
    "mixed_steps": (local_sets.test_snapshots_of_different_steps_are_not_mixed, "complete"),
    "any_generation": (local_sets.test_abandoned_set_is_not_eligible_after_a_fallback, "fencing"),
    "unchecked_seal": (
        local_sets.test_fenced_worker_that_writes_to_a_buffer_invalidates_the_set,
        "complete",
    ),
    "reused_upload_buffer": (
        lambda: overlap.test_failure_during_an_upload_commits_the_newest_set("worker", 3, 3),
        "buffer",
    ),
    "commit_as_newest_set": (
        lambda: overlap.test_job_without_failures_commits_every_upload(2),
        "buffer",
    ),
    "differing_common_block": (sharing.test_common_content_is_stored_once, "complete"),
    "share_without_upload": (sharing.test_common_content_is_stored_once, "durable"),
    "collected_share": (sharing.test_common_content_is_stored_once, "collection"),
    "lasting_allowed_change": (
        launches.test_allowed_change_lasts_until_the_first_commit_of_its_launch,
        "launch",
    ),
    "lasting_request": (
        lambda: launches.test_request_ends_with_its_launch_in_a_paused_coordinator("stop", "none"),
        "liveness",
    ),
    "absent_as_wiped": (restarts.test_image_of_a_shutdown_cannot_hide_a_later_run, "newest"),
    "manifest_on_minority": (
        manifests.test_six_of_twelve_storage_nodes_commit_no_checkpoint_although_they_have_every_vote,
        "majority",
    ),
    "manifest_in_one_domain": (
        manifests.test_majority_in_one_domain_commits_no_checkpoint,
        "majority",
    ),
    "unreplicated_membership": (
        manifests.test_new_nodes_are_listed_once_a_majority_of_the_new_list_has_every_manifest,
        "majority",
    ),
    "deletion_without_manifest": (
        manifests.test_node_without_the_manifests_deletes_nothing,
        "collection",
    ),
    "unprotected_staged_files": (
        manifests.test_node_that_applies_a_commit_late_keeps_newer_files,
        "collection",
    ),
}


@pytest.mark.parametrize("first_seed", range(0, 4 * SEEDS_PER_TEST, SEEDS_PER_TEST))
def test_job_keeps_every_promise_and_finishes_under_random_faults(first_seed):
    results = [run_seed(seed) for seed in range(first_seed, first_seed + SEEDS_PER_TEST)]
    assert {result.seed: result.error for result in results if result.error} == {}
    counts = Counter(event.name for result in results for event in result.events)
    effects = ("disk_wiped", "disk_rolled_back", "host_destroyed", "abort", "rewrite", "membership")
    effects += ("early_cancel", "early_download")
    assert [name for name in (*FAULT_KINDS, *effects) if not counts[name]] == []


@pytest.mark.parametrize("offset", range(0, 3 * SEEDS_PER_TEST, SEEDS_PER_TEST))
def test_job_with_local_snapshots_keeps_every_promise_under_random_faults(offset):
    results = [run_seed(FIRST_TWO_LEVEL_SEED + offset + index) for index in range(SEEDS_PER_TEST)]
    assert {result.seed: result.error for result in results if result.error} == {}
    events = [event for result in results for event in result.events]
    assert any(event.fields.get("on_demand") for event in events)
    assert any(event.name == "trial" for event in events)


@pytest.mark.parametrize("seed", [404_045, 303_001_950])
def test_file_of_a_former_holder_does_not_permit_another_wipe(seed):
    assert run_seed(seed).error is None


def test_job_whose_ranks_move_keeps_every_promise_under_random_faults():
    results = [run_seed(seed) for seed in MOVING_SEEDS[:SEEDS_PER_TEST]]
    assert {result.seed: result.error for result in results if result.error} == {}
    assert sum(event.name == "move" for result in results for event in result.events) >= 20


def test_job_with_common_content_keeps_every_promise_under_random_faults():
    results = [run_seed(seed) for seed in SHARING_SEEDS[:SEEDS_PER_TEST]]
    assert {result.seed: result.error for result in results if result.error} == {}
    fields = [event.fields for result in results for event in result.events]
    assert any(event.get("on_demand") for event in fields)
    assert any(event.get("kind") == "share" for event in fields)


def test_job_with_unsaved_variables_finishes_once_declared_under_random_faults():
    results = [run_seed(seed) for seed in VARIABLE_SEEDS[: SEEDS_PER_TEST // 2]]
    assert {result.seed: result.error for result in results if result.error} == {}
    messages = [e.fields["message"] for r in results for e in r.events if e.name == "declaration"]
    assert messages and all("no checkpoint holds" in message for message in messages)


def test_job_finishes_despite_bad_machines_store_outages_and_bursts_of_failures():
    results = [run_seed(seed) for seed in BAD_MACHINE_SEEDS[: SEEDS_PER_TEST // 3]]
    assert {result.seed: result.error for result in results if result.error} == {}
    names = {event.name for result in results for event in result.events}
    assert names >= {*MACHINE_FAULT_KINDS, "quarantine"}


def test_job_commits_no_damage_that_follows_a_snapshot_under_random_faults():
    results = [run_seed(seed) for seed in LATE_DAMAGE_SEEDS[: SEEDS_PER_TEST // 2]]
    assert {result.seed: result.error for result in results if result.error} == {}
    names = {event.name for result in results for event in result.events}
    assert {"buffer_corrupted", "read_fragments_damaged", "stop_in_long_step"} <= names


def test_job_survives_simultaneous_losses_under_random_faults():
    results = [run_seed(seed) for seed in LOSS_SEEDS[: SEEDS_PER_TEST // 4]]
    assert {result.seed: result.error for result in results if result.error} == {}
    losses = [e.fields["loss_count"] for r in results for e in r.events if e.name == "machine_lost"]
    assert losses.count(3) >= len(results) // 2


def test_job_with_gated_uploads_keeps_every_promise_under_random_faults():
    results = [run_seed(seed) for seed in GATED_SEEDS[: SEEDS_PER_TEST // 3]]
    assert {result.seed: result.error for result in results if result.error} == {}
    assert all(any(event.name == "gating" for event in result.events) for result in results)


def test_job_with_local_snapshots_during_uploads_keeps_every_promise_under_random_faults():
    results = [run_seed(seed) for seed in SLOW_UPLOAD_SEEDS[: SEEDS_PER_TEST // 2]]
    assert {result.seed: result.error for result in results if result.error} == {}
    events = [event for result in results for event in result.events]
    assert sum(event.fields.get("during_upload", False) for event in events) >= len(results)
    assert any(event.name == "trial" for event in events)


def test_job_finishes_interrupted_checkpoints_under_random_faults():
    results = [run_seed(seed) for seed in ADOPTION_SEEDS[: SEEDS_PER_TEST // 3]]
    assert {result.seed: result.error for result in results if result.error} == {}
    events = [event for result in results for event in result.events]
    assert sum(event.fields.get("adopted", False) for event in events) >= len(results) // 4


def test_job_keeps_its_milestones_and_a_complete_archive_under_random_faults():
    results = [run_seed(seed) for seed in ARCHIVE_SEEDS[: SEEDS_PER_TEST // 2]]
    assert {result.seed: result.error for result in results if result.error} == {}
    names = {event.name for result in results for event in result.events}
    assert {"archive", "archive_failed", "milestone_retry"} <= names


def test_job_keeps_every_promise_while_disks_fail_reads_hang_and_fill_up():
    results = [run_seed(seed) for seed in DISK_FAULT_SEEDS[: SEEDS_PER_TEST // 2]]
    assert {result.seed: result.error for result in results if result.error} == {}
    names = {event.name for result in results for event in result.events}
    assert {*DISK_FAULT_KINDS, "rewrite", "rewrite_failed"} <= names


def test_job_in_uneven_domains_survives_a_copied_disk_and_the_losses_that_it_reports():
    results = [run_seed(seed) for seed in DOMAIN_SEEDS[: SEEDS_PER_TEST // 2]]
    assert {result.seed: result.error for result in results if result.error} == {}
    events = [event for result in results for event in result.events]
    assert any(event.name == "copied_disk_mounted" for event in events)
    assert {len(e.fields["domains"]) for e in events if e.name == "domains_lost"} == {1, 2}


def test_job_survives_the_machines_that_lose_their_disks_after_a_notice():
    results = [run_seed(seed) for seed in NOTICE_SEEDS[: SEEDS_PER_TEST // 2]]
    assert {result.seed: result.error for result in results if result.error} == {}
    events = [event for result in results for event in result.events]
    assert {"drain", "relaunch"} <= {event.name for event in events}
    assert {event.fields["has_exited"] for event in events if event.name == "reclaimed"} == {True}


def test_job_keeps_every_promise_while_manifest_files_are_withheld_and_damaged():
    results = [run_seed(seed) for seed in MANIFEST_SEEDS[: SEEDS_PER_TEST // 3]]
    assert {result.seed: result.error for result in results if result.error} == {}
    assert set(MANIFEST_FAULT_KINDS) <= {e.name for result in results for e in result.events}


def test_job_with_extra_agents_keeps_every_promise_under_random_faults():
    results = [run_seed(seed) for seed in PACKING_SEEDS[: SEEDS_PER_TEST // 2]]
    assert {result.seed: result.error for result in results if result.error} == {}
    assert any(event.name == "extra_agent" for result in results for event in result.events)


def test_leader_outlasts_the_loss_of_every_agent_during_a_recovery_commit():
    assert not run_seed(5_000_091).error


def test_empty_disks_do_not_decide_which_history_is_the_jobs():
    assert run_seed(43_001_995).error is None


def test_write_back_of_a_leader_that_lost_its_quorum_does_not_reach_a_copy():
    assert run_seed(43_100_611).error is None


def test_majority_is_not_reported_lost_while_a_witness_with_newer_voters_is_unreachable():
    assert run_seed(19_000_941).error is None


@pytest.mark.parametrize("bug", PLANTED_BUGS)
def test_planted_bug_is_caught_by_its_scenario(bug):
    scenario, check = DETECTING_SCENARIOS[bug]
    with PLANTED_BUGS[bug](), pytest.raises(Violation) as raised:
        scenario()
    assert raised.value.check == check


@pytest.mark.parametrize("bug", ["voting_empty_disk", "no_unconfirmed_rule", "no_probe_round"])
def test_scenario_passes_without_the_process_ids_that_would_hide_its_planted_bug(bug):
    scenario, _ = DETECTING_SCENARIOS[bug]
    with omit_process_ids():
        scenario()


def test_failing_seed_replays_exactly_in_other_processes():
    failures = (run_seed(seed, "no_fencing") for seed in range(200))
    result = next(result for result in failures if result.error)
    for hash_seed in ("1", "2"):
        options = ["--replay", str(result.seed), "--plant", "no_fencing"]
        replay = subprocess.run(
            [sys.executable, "-m", "tests.simulation.sweep", *options],
            cwd=Path(__file__).parents[2],
            env={**os.environ, "PYTHONHASHSEED": hash_seed},
            capture_output=True,
            text=True,
        )
        assert replay.returncode == 1
        assert replay.stdout.endswith(f"{result.error}\ndigest {result.compute_digest()}\n")
