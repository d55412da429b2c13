"""The failure domains of two `node` commands with one --host."""

import secrets
from contextlib import ExitStack

import pytest

from stepmark.launch import plan
from stepmark.protocol.config import JobConfig
from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import create_listener


@pytest.mark.parametrize(
    ("host", "option", "expected"),
    [
        ("127.0.0.9", None, {"127.0.0.9"}),
        ("127.0.0.9", "rack-a", {"rack-a"}),
        ("127.0.0.1", None, {"127.0.0.1:7450", "127.0.0.1:7460"}),
    ],
)
def test_commands_on_one_host_share_a_domain(tmp_path, monkeypatch, host, option, expected):
    monkeypatch.setattr(plan, "create_listener", lambda host, _: create_listener(host, 0))
    token_file = tmp_path / "token"
    token_file.touch(0o600)
    token_file.write_text(token := secrets.token_hex(32))
    domains = set()
    for port in (7450, 7460):
        options = plan.MachineOptions(
            ((host, 7450),),
            token_file,
            Credentials(token),
            host,
            port,
            failure_domain=option,
            bind_host=host,
        )
        with ExitStack() as resources:
            launch_plan = plan.plan_machine(resources, tmp_path / str(port), JobConfig(), options)
            domains.update(node.failure_domain for node in launch_plan.nodes)
    assert domains == expected
