import os
import resource
import subprocess

import pytest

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


@pytest.mark.parametrize("is_pipe", [False, True])
def test_unwritable_buffered_output_exits_1(tmp_path, monkeypatch, is_pipe):
    write_archive(tmp_path, [b"a1", b"a2"])
    monkeypatch.delenv("PYTHONUNBUFFERED", raising=False)
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with open(write_descriptor, "wb") as pipe, open("/dev/full", "wb") as device:
        result = subprocess.run(
            [*COMMAND, "status", "--archive", tmp_path],
            stdout=pipe if is_pipe else device,
            stderr=subprocess.PIPE,
            timeout=TIMEOUT_SECONDS,
        )
    expected_error = b"" if is_pipe else b"error: [Errno 28] No space left on device\n"
    assert (result.returncode, result.stderr) == (1, expected_error)
