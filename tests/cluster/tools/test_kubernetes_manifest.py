"""The container command of deploy/kubernetes.yaml, and the documented creation of a job."""

import os
import subprocess
from pathlib import Path

import pytest

from tests.cluster.acceptance.machines import Machines
from tests.cluster.harness import read_command_output, wait_until

yaml = pytest.importorskip("yaml")
MANIFEST = Path(__file__).parents[3] / "deploy" / "kubernetes.yaml"


def test_only_the_first_start_after_the_permission_may_create_the_job(tmp_path):
    *_, stateful_set = yaml.safe_load_all(MANIFEST.read_text().replace("/var/lib/stepmark", "."))
    [container] = stateful_set["spec"]["template"]["spec"]["containers"]
    (tmp_path / "stepmark").write_text('#!/bin/sh\necho "$@"\n')
    (tmp_path / "stepmark").chmod(0o700)

    def start_container():
        command = container["command"] + container["args"]
        environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
        return subprocess.check_output(command, cwd=tmp_path, env=environment, text=True).split()

    assert "--create" not in start_container()
    (tmp_path / "create").touch()
    assert start_container() == ["node", "--create", *container["args"]]
    assert "--create" not in start_container()


@pytest.mark.parametrize("name", ["kubernetes.yaml", "kubernetes-preemptible.yaml"])
def test_pods_have_valid_options_and_find_each_other_through_the_service(name):
    service, *_, stateful_set = yaml.safe_load_all(MANIFEST.with_name(name).read_text())
    [container] = stateful_set["spec"]["template"]["spec"]["containers"]
    options = dict(argument.partition("=")[::2] for argument in container["args"][1:])
    help_text = read_command_output("node", "--help").decode()
    assert [option for option in options if f"{option} " not in help_text] == []
    assert options["--join"].split(",")[3:] == [service["metadata"]["name"]]
    resources = container["resources"]
    assert resources["limits"]["memory"] == resources["requests"]["memory"]


def test_nodes_that_have_refused_empty_storage_can_create_the_job_after_a_restart(tmp_path):
    machines = Machines(tmp_path)
    try:
        machines.start(range(3), "--keep-serving")
        wait_until(lambda: machines.read_logs().count("failed: none of") == 3, machines.read_logs)
        assert all(process.poll() is None for process in machines.processes.values())
    finally:
        machines.kill()
    machines.start(range(3), "--create")
    machines.wait(0)
