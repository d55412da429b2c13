"""Tries to refuse a shell script that reads LOCAL_RANK, by a search of its text before it starts.

python journal/experiments/shell_local_rank.py
"""

import contextlib
import re
import subprocess
import sys
import tempfile
import timeit
from pathlib import Path

READ_PATTERN = re.compile(r"\$\{?LOCAL_RANK\b")
GUARD = 'if [ "$LOCAL_RANK" = 0 ]; then :; fi'
SCRIPTS = {
    "guard": (GUARD, True),
    "guard in a sourced file": (". ./guard.sh", True),
    "guard in a nested script": ("sh guard.sh", True),
    "guard with printenv": ('if [ "$(printenv LOCAL_RANK)" = 0 ]; then :; fi', True),
    "log line": (': "started on $LOCAL_RANK"', False),
    "own variable": (f"LOCAL_RANK=0; {GUARD}", False),
}
"""The text of each, and whether its result is wrong on many machines."""


def refuse_reads(event, arguments):
    for word in arguments[1] if event == "subprocess.Popen" else ():
        if READ_PATTERN.search(Path(word).read_text() if Path(word).is_file() else word):
            raise PermissionError(word)


def measure_id_nanoseconds():
    return round(min(timeit.repeat("id(1)", number=10**6, repeat=5)) * 1000)


initial_nanoseconds = measure_id_nanoseconds()
sys.addaudithook(refuse_reads)
print(f"id(): {initial_nanoseconds} ns without the hook, {measure_id_nanoseconds()} ns with it")
with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
    Path("guard.sh").write_text(GUARD)
    for name, (text, is_wrong) in SCRIPTS.items():
        Path("script.sh").write_text(text)
        is_refused = True
        with contextlib.suppress(PermissionError):
            subprocess.run(["sh", "script.sh"])
            is_refused = False
        print(f"{name}: {is_wrong=} {is_refused=}")
