"""Finds the programs and reads their settings."""

import re
import tomllib
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

CASE_DIRECTORY = Path(__file__).with_name("cases")


@dataclass(frozen=True)
class Program:
    path: Path
    workers: int = 1
    refusal_names: Sequence[str] = ()
    fault_steps: Sequence[int] = (5, 11, 17, 23)

    @property
    def name(self):
        return self.path.stem


def read_program(path):
    settings = re.findall(r"^# (\w+ = .*)$", path.read_text(), re.MULTILINE)
    return Program(path, **tomllib.loads("\n".join(settings)))


def list_programs():
    return [read_program(path) for path in sorted(CASE_DIRECTORY.glob("*.py"))]
