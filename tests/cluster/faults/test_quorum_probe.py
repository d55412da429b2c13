import signal


def test_status_claims_a_quorum_only_if_one_has_answered_since_the_request(scenario):
    scenario.launch_and_commit(storage_nodes=3, failure_timeout=60)
    scenario.wait_for_status(lambda status: status.has_quorum)
    scenario.signal_nodes(["storage-0", "storage-1"], signal.SIGSTOP)
    assert not scenario.get_status().has_quorum
