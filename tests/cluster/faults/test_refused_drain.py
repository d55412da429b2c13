from tests.cluster.harness import run_command


def test_drain_from_three_to_two_of_five_storage_nodes_is_refused(scenario):
    scenario.launch_and_commit(storage_nodes=5)
    for name in ("storage-4", "storage-3"):
        run_command("drain", name, "--dir", scenario.run_dir)
    result = run_command("drain", "storage-2", "--dir", scenario.run_dir, check=False)
    assert result.returncode == 2
    assert b"2 storage failure domains remain and the job needs 3" in result.stderr
    scenario.wait_for_commits()
    assert scenario.get_status().redundancy == 1  # Two of three voters must remain.
    scenario.stop_and_check(redundancy=2)
    assert scenario.run_verify_command()[1]["redundancy"] == 1
