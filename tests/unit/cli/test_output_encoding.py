"""Commands print any text, whatever the encoding of standard output."""

import json
import os

from tests.cluster.harness import run_command
from tests.unit.reader.test_changed_source import write_archive


def test_status_escapes_text_and_writes_json_as_utf8(tmp_path):
    write_archive(archive := tmp_path / "\xe9\U0001f600", [b"a1", b"a2"])
    environment = os.environ | {"PYTHONIOENCODING": "latin-1"}
    result = run_command("status", "--archive", archive, env=environment)
    assert b"\xe9\\U0001f600" in result.stdout
    result = run_command("status", "--archive", archive, "--json", env=environment)
    assert json.loads(result.stdout)["archive"]["url"] == str(archive)
