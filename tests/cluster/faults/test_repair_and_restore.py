import os
import signal

from stepmark.protocol.config import OUTPUT_SEGMENT_BYTES
from tests.cluster.faults.scenario import (
    SHORT_TIMEOUT_SECONDS,
    flip_bit,
    get_worker_pid,
    list_snapshot_buffers,
    truncate_file,
)
from tests.cluster.harness import run_command, signal_node, wait_until


def commit_one_checkpoint(scenario, **options):
    """Start a job that takes no further checkpoint, and return the manifest."""
    scenario.launch(checkpoint_steps=None, checkpoint_seconds=3600, **options)
    scenario.wait_for_status(lambda s: s.state == "running")
    run_command("checkpoint", "--dir", scenario.run_dir)
    return wait_until(lambda: scenario.read_record().get_newest_checkpoint())


def test_scrub_finds_damage_that_nobody_reads(scenario):
    checkpoint = commit_one_checkpoint(scenario, scrub_seconds=0.1)
    flip_bit(scenario.list_fragment_paths(checkpoint.parts[0].base)[4])
    flip_bit(scenario.list_fragment_paths(scenario.read_record().outputs[1][0].stored)[2], 0)
    scenario.wait_for_event("rewrite", kind="part", rank=0)
    scenario.wait_for_event("rewrite", kind="output", rank=1)
    scenario.wait_for_redundancy(2)
    assert scenario.check_output() == checkpoint.step


def test_verify_reports_damage_and_starts_its_repair(scenario):
    checkpoint = commit_one_checkpoint(scenario)
    part_paths = scenario.list_fragment_paths(checkpoint.parts[0].base)
    output_paths = scenario.list_fragment_paths(scenario.read_record().outputs[1][0].stored)
    flip_bit(part_paths[0])
    truncate_file(part_paths[3])
    flip_bit(output_paths[0], 0)
    output_paths[1].unlink()
    exit_code, report = scenario.run_verify_command()
    assert (exit_code, report["redundancy"], len(report["problems"])) == (0, 0, 4)
    scenario.wait_for_event("rewrite", kind="part", rank=0)
    scenario.wait_for_redundancy(2)
    assert scenario.check_output() == checkpoint.step


def test_output_is_compacted_and_retired_fragments_are_deleted(scenario):
    scenario.configure_job(
        output_bytes=OUTPUT_SEGMENT_BYTES, state_bytes=1 << 14, max_uncommitted_steps=16
    )
    scenario.launch(workers=1, checkpoint_steps=1, storage_nodes=3)
    scenario.wait_for_event("rewrite", kind="output", sources=8)
    scenario.stop_and_check(redundancy=1)
    record = scenario.read_record()
    assert record.outputs[0][0].size >= 8 * OUTPUT_SEGMENT_BYTES
    expected = {path for o in record.iterate_objects() for path in scenario.list_fragment_paths(o)}
    scenario.launch(checkpoint_steps=1_000_000).wait_for_status(lambda s: s.state == "running")
    generation = record.version.generation
    wait_until(
        lambda: expected >= set(scenario.run_dir.glob(f"storage-*/fragments/g{generation}-*")),
        scenario.read_log,
    )


def test_checkpoint_damaged_beyond_repair_stops_the_job_until_a_rollback(scenario):
    scenario.launch_and_commit()
    scenario.stop_and_check()
    older, newest = scenario.read_record().checkpoints
    for path in scenario.list_fragment_paths(newest.parts[1].base)[1:4]:
        flip_bit(path)
    exit_code, report = scenario.run_verify_command()
    assert (exit_code, report["unreadable_objects"]) == (1, 1)
    log = scenario.launch().wait(1).read_log()
    assert f"checkpoint of step {newest.step}: the part of rank 1" in log
    assert "damaged beyond repair" in log
    run_command("rollback", "--dir", scenario.run_dir, "--step", older.step)
    assert scenario.check_output() == older.step
    scenario.launch_and_commit()
    assert scenario.read_events("running")[-1]["step"] == older.step
    scenario.stop_and_check(redundancy=2)


def test_restore_waits_for_unreachable_holders_and_names_them(scenario):
    scenario.configure_job(state_bytes=1 << 14)
    checkpoint = commit_one_checkpoint(
        scenario, storage_nodes=7, failure_timeout=SHORT_TIMEOUT_SECONDS
    )
    names = [path.parts[-3] for path in scenario.list_fragment_paths(checkpoint.parts[1].base)]
    paused = scenario.signal_nodes(names, signal.SIGSTOP)
    scenario.kill_node(rank=1)
    status = scenario.wait_for_status(lambda s: "unavailable storage nodes" in s.message)
    assert status.state == "waiting"
    assert all(name in status.message for name in names)
    signal_node(paused[0], signal.SIGCONT)
    status = scenario.wait_for_status(lambda s: s.state == "running")
    running = scenario.wait_for_event("running", generation=status.generation)
    assert running["step"] == checkpoint.step
    scenario.stop_and_check()


def test_corrupt_local_snapshot_is_replaced_by_a_download(scenario):
    checkpoint = commit_one_checkpoint(scenario, storage_nodes=3)
    survivor = scenario.find_node(rank=0)
    paths = [path for path in list_snapshot_buffers(survivor) if path.stat().st_size]
    assert paths
    for path in paths:
        flip_bit(path, 50_000)
    os.kill(get_worker_pid(scenario.find_node(rank=1)), signal.SIGKILL)
    wait_until(lambda: len(scenario.read_events("running")) == 2, scenario.read_log)
    scenario.wait_for_status(lambda s: s.state == "running" and s.step > checkpoint.step + 2)
    assert scenario.find_node(rank=0).pid == survivor.pid
    assert scenario.stop_and_check() > checkpoint.step
