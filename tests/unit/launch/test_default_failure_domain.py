"""The failure domains of two `node` commands on one machine."""

import secrets
from contextlib import ExitStack

import pytest

from stepmark.launch import plan
from stepmark.protocol.config import JobConfig
from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import create_listener


@pytest.mark.parametrize(
    ("hosts", "option", "expected"),
    [
        (["127.0.0.9"] * 2, None, {"127.0.0.9"}),
        (["127.0.0.9"] * 2, "rack-a", {"rack-a"}),
        (["127.0.0.1"] * 2, None, {"127.0.0.1:7450", "127.0.0.1:7460"}),
        (["127.0.0.9", "127.0.0.10"], "rack-a", {"rack-a"}),
        pytest.param(
            ["127.0.0.9", "127.0.0.10"],
            None,
            {"127.0.0.9"},
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="two_commands_on_one_host"
            ),
        ),
    ],
)
def test_commands_on_one_host_share_a_domain(tmp_path, monkeypatch, hosts, option, expected):
    monkeypatch.setattr(plan, "create_listener", lambda host, _: create_listener(host, 0))
    token_file = tmp_path / "token"
    token_file.touch(0o600)
    token_file.write_text(token := secrets.token_hex(32))
    domains = set()
    for host, port in zip(hosts, (7450, 7460), strict=True):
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
