import os
import resource
import subprocess

from tests.cluster.harness import COMMAND, TIMEOUT_SECONDS
from tests.unit.reader.test_changed_source import write_archive


def test_short_write_of_unbuffered_output_is_an_error(tmp_path):
    write_archive(tmp_path / "archive", [b"a1", b"a2"])
    with (tmp_path / "output").open("wb") as file:
        result = subprocess.run(
            [*COMMAND, "output", "--archive", tmp_path / "archive"],
            stdout=file,
            stderr=subprocess.PIPE,
            env=os.environ | {"PYTHONUNBUFFERED": "1", "PYTHONDONTWRITEBYTECODE": "1"},
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (3, 3)),
            timeout=TIMEOUT_SECONDS,
        )
    assert (tmp_path / "output").read_bytes() == b"a1a"
    assert result.returncode == 1 and b"File too large" in result.stderr
