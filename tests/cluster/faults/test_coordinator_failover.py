import signal

from tests.cluster.faults.scenario import SHORT_TIMEOUT_SECONDS
from tests.cluster.harness import signal_node


def test_standby_replaces_each_killed_leader(scenario):
    status = scenario.launch_and_commit(coordinators=3, storage_nodes=3)
    for _ in range(3):
        generation, killed = status.generation, scenario.kill_node(leader=True)
        scenario.wait_for_status(lambda s, old=generation: s.generation > old)
        status = scenario.wait_for_commits()
        assert scenario.find_node(leader=True).pid != killed.pid
    scenario.stop_and_check()


def test_paused_leader_returns_as_a_standby(scenario):
    before = scenario.launch_and_commit(
        coordinators=2, storage_nodes=3, failure_timeout=SHORT_TIMEOUT_SECONDS
    )
    scenario.wait_for_status(lambda s: len(s.coordinators) == 2)
    paused = scenario.find_node(leader=True)
    signal_node(paused, signal.SIGSTOP)
    scenario.wait_for_status(lambda s: s.generation > before.generation)
    successor = scenario.wait_for_commits()
    signal_node(paused, signal.SIGCONT)
    scenario.find_node(pid=paused.pid, leader=False)
    assert scenario.wait_for_commits(5).generation == successor.generation
    commits = [(event["generation"], event["step"]) for event in scenario.read_events("commit")]
    assert [step for _, step in sorted(commits)] == sorted({step for _, step in commits})
    scenario.stop_and_check()


def test_single_coordinator_is_restarted_and_workers_keep_their_processes(scenario):
    before = scenario.launch_and_commit(storage_nodes=3)
    scenario.kill_node(leader=True)
    scenario.wait_for_status(lambda s: s.generation > before.generation)
    after = scenario.wait_for_commits()
    assert scenario.read_events("running")[-1]["step"] >= before.committed_step
    assert {(n.pid, n.rank) for n in after.nodes if n.role == "agent"} == {
        (n.pid, n.rank) for n in before.nodes if n.role == "agent"
    }
    scenario.stop_and_check()
