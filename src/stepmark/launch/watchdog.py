"""Ends the job's processes if the launcher and their agent are killed together."""

import os
import shlex
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from stepmark.protocol.descendants import kill_tagged, list_launch_tags
from stepmark.protocol.process import PYTHON_COMMAND

_SCRIPT = """trap '' HUP INT TERM; exec 3<&0; (read -r _ <&3 || eval "exec $COMMAND") &"""
"""Only a killed launcher sends no line.

A shell needs little memory, and no kill by the name of Python or Stepmark matches this one.
"""


@contextmanager
def watch_launcher(launch_id: int) -> Iterator[None]:
    """Exit the context after the nodes have ended."""
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb") as reader, open(write_descriptor, "wb", 0) as writer:
        command = shlex.join([*PYTHON_COMMAND, __name__, str(launch_id)])
        with suppress(OSError):  # A container may have no shell.
            subprocess.run(
                ["/bin/sh", "-c", _SCRIPT],
                stdin=reader,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                env=os.environ | {"COMMAND": command},
                process_group=0,
            )
        try:
            yield
        finally:
            writer.write(b"\n")


def main() -> None:
    kill_tagged(list_launch_tags(int(sys.argv[1])))
