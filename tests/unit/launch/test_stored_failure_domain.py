"""The failure domain of a `node` command that omits --failure-domain in a used run directory."""

import json
import secrets
from contextlib import ExitStack

import pytest

from stepmark.launch import plan
from stepmark.protocol.config import JobConfig
from stepmark.reader.run_directory import write_job_id
from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import create_listener

HOST = "127.0.0.9"


@pytest.fixture
def plan_domain(tmp_path, monkeypatch):
    monkeypatch.setattr(plan, "create_listener", lambda host, _: create_listener(host, 0))
    token_file = tmp_path / "token"
    token_file.touch(0o600)
    token_file.write_text(token := secrets.token_hex(32))

    def plan_domain(option=None, host=HOST, target=None, has_joined=True):
        arguments = ((host, 7450),), token_file, Credentials(token), host, 7450
        options = plan.MachineOptions(*arguments, failure_domain=option, bind_host=host)
        with ExitStack() as resources:
            job = JobConfig(target=target)
            nodes = plan.plan_machine(resources, tmp_path / "run", job, options).nodes
        if has_joined:
            write_job_id(tmp_path / "run", 7)
        [domain] = {node.failure_domain for node in nodes}
        return domain

    return plan_domain


@pytest.mark.parametrize("target", [None, "jobs:train"])
def test_omitted_option_has_its_last_value(plan_domain, target):
    for domain in ("rack-a", "rack-b"):
        assert plan_domain(domain) == domain
        assert [plan_domain(target=target) for _ in range(2)] == [domain, domain]


def test_stored_domain_applies_only_to_its_host(plan_domain):
    plan_domain("rack-a")
    assert plan_domain(host="127.0.0.10") == "127.0.0.10"
    assert plan_domain() == "rack-a"


def test_launch_file_of_an_earlier_release_gives_the_default(tmp_path, plan_domain, caplog):
    plan_domain("rack-a")
    path = tmp_path / "run" / "launch.json"
    fields = json.loads(path.read_text())
    del fields["failure_domains"]
    path.write_text(json.dumps(fields))
    assert plan_domain() == HOST
    assert not caplog.text


@pytest.mark.parametrize("option", [None, "rack-b"])
@pytest.mark.parametrize("content", [b"", b"[]", b'{"job_name": "\xff"}', None])
def test_unusable_launch_file_does_not_prevent_a_start(
    tmp_path, plan_domain, caplog, content, option
):
    plan_domain("rack-a")
    path = tmp_path / "run" / "launch.json"
    path.unlink()
    if content is None:
        path.symlink_to(path)  # A read fails with ELOOP, also for root.
    else:
        path.write_bytes(content)
    assert plan_domain(option) == (option or HOST)
    assert ("--failure-domain" in caplog.text) == (option is None)


def test_domain_of_a_command_that_joined_no_job_is_discarded(plan_domain):
    plan_domain("rack-a", has_joined=False)
    assert [plan_domain() for _ in range(2)] == [HOST, HOST]
