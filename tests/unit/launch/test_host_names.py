import secrets
import threading
from contextlib import ExitStack, closing
from unittest.mock import Mock

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from stepmark.cli.main import app
from stepmark.cli.options import create_job_config
from stepmark.errors import UsageError
from stepmark.launch import plan
from stepmark.launch.coordinator_host import CoordinatorHost
from stepmark.protocol.config import JobConfig
from stepmark.transport import name_groups
from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import create_listener
from tests.cluster.harness import wait_until


@pytest.mark.parametrize("option", ["--join", "--host", "--bind"])
def test_invalid_host_name_is_refused_by_name(tmp_path, option):
    token_file = tmp_path / "token"
    token_file.touch(0o600)
    token_file.write_text("a token of the unit tests")
    arguments = ["node", "--dir", tmp_path / "run", "--token-file", token_file]
    arguments += ["--join", "127.0.0.1", "--host", "127.0.0.1", option, "nöde..1"]
    with pytest.raises(UsageError, match=r"host 'nöde\.\.1' is not a valid name"):
        CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)


@pytest.mark.parametrize(
    "option",
    [
        "--archive",
        "--from-archive",
        "--allow-change",
        "--failure-domain",
        "--job-name",
        "--token-file",
    ],
)
def test_option_that_is_not_utf_8_is_refused_by_name(tmp_path, option):
    for token_file in (tmp_path / "token\udcff", tmp_path / "token"):
        token_file.touch(0o600)
        token_file.write_text(secrets.token_hex(32))
    arguments = ["node", "jobs:train", "--workers", 1, "--dir", tmp_path / "run"]
    arguments += ["--token-file", token_file, "--join", "127.0.0.1", "--host", "127.0.0.1"]
    arguments += [option, tmp_path / "token\udcff"]
    with pytest.raises(UsageError, match=f"{option} is not valid UTF-8"):
        CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)


def test_first_host_creates_the_job_once_its_name_resolves(tmp_path, monkeypatch):
    records = {}
    monkeypatch.setattr(name_groups, "resolve_addresses", lambda host: records.get(host, []))
    monkeypatch.setattr(plan, "create_listener", lambda host, _: create_listener(host, 0))
    monkeypatch.setattr(CoordinatorHost, "_query_machine", lambda *_: None)
    token_file = tmp_path / "token"
    token_file.touch(0o600)
    token_file.write_text(token := secrets.token_hex(32))
    arguments = (("a.test", 7450),), token_file, Credentials(token), "a", 7450
    options = plan.MachineOptions(*arguments, bind_host="127.0.0.1")
    job, supervisor = JobConfig(target="jobs:train", create=True, failure_timeout=0.1), Mock()
    with ExitStack() as resources:
        machine_plan = plan.plan_machine(resources, tmp_path / "run", job, options)
        machine_plan.coordinator = replace(machine_plan.coordinator, address=("a", 7450))
        host = resources.enter_context(closing(CoordinatorHost(machine_plan)))
        records.update(dict.fromkeys(("a.test", "127.0.0.1"), ("127.0.0.1",)))
        wait_until(
            lambda: host.update_process(supervisor, None) or supervisor.add_node.called,
            lambda: "no coordinator has started",
        )
    (coordinator,) = supervisor.add_node.call_args.args
    assert (coordinator.join_index, coordinator.job.create) == (0, True)


def test_long_timeouts_fit_those_of_the_kernel():
    job = create_job_config(failure_timeout=1e12, scrub_seconds=1e12)
    assert 2 * job.failure_timeout * 1000 < 2**31
    assert job.scrub_seconds < threading.TIMEOUT_MAX
