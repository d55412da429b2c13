import re
from importlib.metadata import version

import pytest
import typer.main

from stepmark.cli.main import app
from tests.cluster.harness import read_command_output

COMMANDS = typer.main.get_command(app).commands


def read_help_panels(*arguments):
    """Return the names under each heading."""
    _, *parts = re.split(r"(?m)^(\w[\w ]*):$", read_command_output(*arguments, "--help").decode())
    names = (re.findall(r"(?m)^  (\S+)", text) for text in parts[1::2])
    return dict(zip(parts[::2], names, strict=True))


def test_version_is_that_of_the_package():
    assert read_command_output("--version").decode() == f"stepmark {version('stepmark')}\n"


def test_help_lists_every_command_and_starts_with_run():
    _, *panels = read_help_panels().values()
    names = [name for panel in panels for name in panel]
    assert names[0] == "run"
    assert sorted(names) == sorted(COMMANDS)


@pytest.mark.parametrize("command", COMMANDS)
def test_help_lists_every_option_and_starts_with_the_required_ones(command):
    panels = read_help_panels(command)
    panels.pop("Arguments", None)
    options = [p for p in COMMANDS[command].params if p.param_type_name == "option"]
    first = next(iter(panels.values()))
    assert {option.opts[0] for option in options if option.required} <= set(first)
    assert len(first) <= 10
    listed = {name for panel in panels.values() for name in panel}
    assert listed == {"--help", *(option.opts[0] for option in options)}
    assert [option.opts[0] for option in options if not option.help] == []
