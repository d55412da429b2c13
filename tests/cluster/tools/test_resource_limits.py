import os
import re
from pathlib import Path

import pytest

from tests.cluster.harness import start_command

TARGET = f"{Path(__file__).with_name('large_state_job.py')}:train"
BUFFER = r"\d+ bytes are needed for the shared buffer of a \d+-byte snapshot; "


@pytest.mark.parametrize(
    ("limit", "state_bytes", "pattern"),
    [
        ("--fsize=1000", 10, r"RLIMIT_FSIZE \(ulimit -f\) .* 1000 bytes"),
        ("--fsize=1000000", 10**7, BUFFER + r"RLIMIT_FSIZE \(ulimit -f\) .* 1000000 bytes"),
        ("--as=3000000000", 10**9, BUFFER + r"RLIMIT_AS \(ulimit -v\) .* 3000000000 bytes"),
        ("--as=3000000000", 4 * 10**9, r"MemoryError.* 3.73 GiB .*; RLIMIT_AS \(ulimit -v\)"),
    ],
)
def test_failure_names_the_limit_and_the_size(cluster, limit, state_bytes, pattern):
    options = ["--workers", 1, "--storage-nodes", 3, "--restart-limit", 1]
    arguments = ["run", TARGET, "--dir", cluster.run_dir, *options, "--", state_bytes]
    environment = {"PYTHONDONTWRITEBYTECODE": "1"}  # The limit would truncate the files.
    prefix = ["prlimit", limit]
    cluster.process = start_command(arguments, cluster.log_path, environment, command_prefix=prefix)
    assert re.search(pattern, cluster.wait(1).read_log())


def test_node_that_a_library_ends_during_its_import_is_not_restarted_forever(cluster, tmp_path):
    """OpenBLAS calls exit(1) if it cannot allocate its buffers."""
    (tmp_path / "sitecustomize.py").write_text(
        "import os, sys\nif sys.orig_argv[-1] == 'agent-0': os._exit(1)"
    )
    environment = {"PYTHONPATH": f"{tmp_path}:{os.environ.get('PYTHONPATH', '')}"}
    cluster.run(TARGET, 10, workers=1, storage_nodes=3, environment=environment, exit_code=1)
    assert "agent-0 exits with code 1 while it imports" in cluster.read_log()
