"""Starts `stepmark node` once for each simulated machine."""

import json
import secrets
from dataclasses import asdict

from tests.cluster.faults.scenario import TARGET
from tests.cluster.harness import start_command


def start_machine(scenario, host, hosts, resources, *options, command_prefix=()):
    """The first of hosts runs the coordinator in scenario.run_dir. resources kills the process."""
    token_file = scenario.control_directory / "token"
    if not token_file.exists():
        token_file.write_text(secrets.token_hex(32))
    directory = scenario.run_dir if host == hosts[0] else scenario.run_dir.with_name(host)
    arguments = [
        *("node", TARGET, "--dir", directory, "--token-file", token_file, "--create"),
        *("--host", host, "--bind", host, "--join", hosts[0], "--storage-nodes", len(hosts)),
        *(*options, "--", json.dumps(asdict(scenario.settings))),
    ]
    process = start_command(
        arguments, scenario.log_path, log_mode="ab", command_prefix=command_prefix
    )
    resources.callback(process.wait)
    resources.callback(process.kill)
    scenario.process = process if host == hosts[0] else scenario.process
    return process
