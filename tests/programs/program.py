"""Finds the programs and reads their settings."""

import re
import shutil
import subprocess
import tomllib
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

CASE_DIRECTORY = Path(__file__).with_name("cases")
PATCH_DIRECTORY = Path(__file__).with_name("corrections")


@dataclass(frozen=True)
class Program:
    path: Path
    workers: int = 1
    refusal_names: Sequence[str] = ()
    changed_names: Sequence[str] = ()
    """The variables with which its first refused resume is refused."""
    limit: str = ""
    """Why the check cannot see the change that makes this program differ."""
    fault_steps: Sequence[int] = (5, 11, 17, 23)

    @property
    def name(self):
        return self.path.stem

    @property
    def patch_path(self):
        """The edit that moves its variables into the state, or declares them."""
        return PATCH_DIRECTORY / f"{self.name}.patch"

    def create_corrected_copy(self, directory):
        shutil.copytree(CASE_DIRECTORY / "project", directory / "project")
        path = Path(shutil.copy(self.path, directory))
        subprocess.run(
            ["patch", "--quiet", "-p1", "--fuzz=0", "-i", self.patch_path],
            cwd=directory,
            check=True,
        )
        return replace(self, path=path, refusal_names=(), changed_names=(), limit="")


def read_program(path):
    settings = re.findall(r"^# (\w+ = .*)$", path.read_text(), re.MULTILINE)
    return Program(path, **tomllib.loads("\n".join(settings)))


def list_programs():
    return [read_program(path) for path in sorted(CASE_DIRECTORY.glob("*.py"))]
