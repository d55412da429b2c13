"""The failure domains of two `node` commands on one machine."""

import secrets
import shutil
import subprocess
import sys
from contextlib import ExitStack

import pytest

from stepmark.errors import UsageError
from stepmark.launch import plan
from stepmark.protocol.config import JobConfig
from stepmark.storage.kernel_id import read_kernel_id
from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import create_listener

KERNEL_ID_SCRIPT = "from stepmark.storage.kernel_id import *; print(read_kernel_id(True))"


@pytest.fixture
def token():
    return secrets.token_hex(32)


@pytest.fixture
def resources():
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def start_command(tmp_path, monkeypatch, token, resources):
    """Return a function that plans a command, and returns the domains of its nodes."""
    monkeypatch.setattr(plan, "create_listener", lambda *_: create_listener("127.0.0.1", 0))

    def plan_command(host, port, domain=None, job_name="default", resources=resources):
        token_file = tmp_path / "token"
        token_file.touch(0o600)
        token_file.write_text(token)
        credentials = Credentials(token, job_name)
        options = plan.MachineOptions(
            (("127.0.0.1", 7450),), token_file, credentials, host, port, failure_domain=domain
        )
        launch_plan = plan.plan_machine(resources, tmp_path / str(port), JobConfig(), options)
        return {node.failure_domain for node in launch_plan.nodes}

    return plan_command


@pytest.mark.parametrize(
    ("hosts", "option", "expected"),
    [
        (["127.0.0.9"] * 2, None, {"127.0.0.9"}),
        (["127.0.0.9"] * 2, "rack-a", {"rack-a"}),
        (["127.0.0.1"] * 2, None, {"127.0.0.1:7450", "127.0.0.1:7460"}),
        (["127.0.0.9", "127.0.0.10"], "rack-a", {"rack-a"}),
        (["127.0.0.9", "127.0.0.10"], None, {"127.0.0.9", "127.0.0.10"}),
        (["192.0.2.1"] * 2, None, {"192.0.2.1"}),
    ],
)
def test_commands_on_one_host_share_a_domain(start_command, hosts, option, expected):
    assert start_command(hosts[0], 7450, option) | start_command(hosts[1], 7460, option) == expected


@pytest.mark.parametrize(("option", "domain"), [(None, "192.0.2.1"), ("zone/a", "zone/a")])
def test_second_host_name_is_refused_until_it_names_the_domain(start_command, option, domain):
    start_command("192.0.2.1", 7450, option)
    with pytest.raises(UsageError, match=f"Pass --failure-domain {domain}$"), ExitStack() as stack:
        start_command("192.0.2.2", 7460, resources=stack)
    assert start_command("192.0.2.2", 7460, domain) == {domain}


def test_command_that_has_ended_is_ignored(start_command):
    with ExitStack() as stack:
        start_command("192.0.2.1", 7450, resources=stack)
    assert start_command("192.0.2.2", 7460) == {"192.0.2.2"}


def test_command_of_another_job_is_ignored(start_command):
    start_command("192.0.2.1", 7450, job_name="other")
    assert start_command("192.0.2.2", 7460) == {"192.0.2.2"}


def test_command_in_another_container_has_the_same_kernel_id():
    prefix = ["unshare", "--net", "--uts"]
    if not shutil.which("unshare") or subprocess.run([*prefix, "true"], check=False).returncode:
        pytest.skip("needs the permission to create a network namespace")
    output = subprocess.check_output([*prefix, sys.executable, "-c", KERNEL_ID_SCRIPT], text=True)
    kernel_id = read_kernel_id(has_default_domain=True)
    assert output == f"{kernel_id}\n" and kernel_id.clock_offset is not None
    assert read_kernel_id(has_default_domain=False).clock_offset is None
