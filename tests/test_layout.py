"""Imports point one way, also those inside functions."""

import ast
import subprocess
import sys
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).parents[1] / "src" / "stepmark"
LAYERS = [
    {"errors", "backoff", "buffer_pool", "compatibility", "encoding", "input_versions"},
    {"arguments", "disk_thread", "retries", "files", "plain_tensors", "system_calls", "transport"},
    {"quorum", "exchange"},
    {"state"},
    {"protocol", "data"},
    {"parts", "relay"},
    {"worker", "agent", "coordinator", "storage"},
    {"reader", "integrations", "monitoring"},
    {"__init__", "launch", "export"},
    {"bench", "divergence"},
    {"cli"},
    {"__main__"},
]
"""A package imports only from itself and from earlier layers."""
LAYER_INDEXES = {name: index for index, layer in enumerate(LAYERS) for name in layer}


def get_package(parts):
    return parts[0] if parts else "__init__"


def list_imported_packages(path):
    modules = []
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            modules += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            assert node.level == 0, f"{path}:{node.lineno} has a relative import"
            modules.append(node.module)
    names = (module.split(".") for module in modules)
    return {get_package(parts) for top, *parts in names if top == "stepmark"}


def test_packages_import_only_from_earlier_layers():
    packages, violations = set(), []
    for path in SOURCE_DIRECTORY.rglob("*.py"):
        package = get_package(path.relative_to(SOURCE_DIRECTORY).with_suffix("").parts)
        packages.add(package)
        violations += [
            f"{path} imports {imported}"
            for imported in list_imported_packages(path) - {package}
            if LAYER_INDEXES[imported] >= LAYER_INDEXES[package]
        ]
    assert not violations
    assert packages == LAYER_INDEXES.keys()


def test_nodes_and_commands_do_not_import_numpy():
    """Its import starts a thread for each core, which took 1.2 s of CPU time in each agent."""
    modules = ["agent.node", "agent.repair_node", "coordinator.node", "relay.node", "cli.main"]
    imports = ", ".join(f"stepmark.{name}" for name in [*modules, "storage.startup"])
    script = f"import sys, {imports}; sys.exit('numpy' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", script]).returncode == 0


def test_commands_that_read_a_job_import_no_launcher():
    """It and the progress bar add about 100 modules to each start."""
    modules = {"rich.console", "stepmark.launch.launcher"}
    script = f"import sys, stepmark.cli.main; print(sorted({modules} & set(sys.modules)))"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "[]\n"
