"""Which rounds of a gated attempt's confirmation may wait for the holders' gates."""

import pytest

from stepmark.coordinator.checkpoint.upload_mode import UploadModes
from stepmark.protocol.control import Command
from tests.simulation.late_damage import call_during_upload
from tests.simulation.scenario_steps import start_cluster
from tests.simulation.storage_node import StorageNode


@pytest.fixture
def requests(monkeypatch):
    def choose_gated_rate(modes, _model):
        modes.step_seconds = 1.0
        return 1e6

    def record_request(node, request, sender, verify=StorageNode._verify):
        requests.append(request)
        verify(node, request, sender)

    requests = []
    monkeypatch.setattr(UploadModes, "choose_gated_rate", choose_gated_rate)
    monkeypatch.setattr(StorageNode, "_verify", record_request)
    return requests


def test_only_the_first_round_waits_for_gates(requests):
    start_cluster()
    assert {(r.round_number, r.wait_seconds > 0) for r in requests} == {(1, True), (2, False)}


def test_stop_during_the_upload_leaves_the_read_back_ungated(requests):
    def stop_job(_buffer_index):
        requests.clear()
        cluster.send_command(Command("stop"))

    cluster = start_cluster(upload_seconds=2.0, step_count=200)
    call_during_upload(cluster.list_nodes("agent")[0], stop_job)
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert len({request.attempt for request in requests}) == 2
    assert not any(request.wait_seconds for request in requests)
