"""Provides the `stepmark` command of an earlier release, from the repository's history."""

import subprocess
import sys
from pathlib import Path

import stepmark

RELEASE_COMMITS = {"0.3.0": "f8c229eb", "0.4.0": "a9496af8"}


def extract_release(harness, release):
    """Return the path of a program that runs the release's unchanged source."""
    repository = Path(stepmark.__file__).resolve().parents[2]
    (directory := harness.root / f"release-{release}").mkdir()
    command = ["git", "-C", repository, "archive", RELEASE_COMMITS[release], "src"]
    content = subprocess.run(command, check=True, capture_output=True).stdout
    subprocess.run(["tar", "-x", "-C", directory], input=content, check=True)
    program = directory / "stepmark"
    program.write_text(f'#!/bin/sh\nPYTHONPATH="{directory}/src" exec "{sys.executable}" -m stepmark "$@"\n')
    program.chmod(0o700)
    return program
