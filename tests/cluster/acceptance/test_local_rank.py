"""LOCAL_RANK in a job on many machines. This file is also the job."""

import os
from pathlib import Path


def train(worker):
    Path(os.environ["CONTROL_DIRECTORY"], f"rank-{worker.rank}").write_text(
        os.environ["LOCAL_RANK"]
    )
    for _ in worker.steps({}, range(1)):
        pass


def test_read_is_refused_until_its_meaning_is_accepted(tmp_path):
    from tests.cluster.acceptance.machines import Machines  # A worker cannot import it.

    machines = Machines(tmp_path)
    try:
        machines.start(range(3), "--create", job="test_local_rank.py:train")
        machines.wait(1)
        assert "pass --accept-global-local-rank" in machines.read_logs()
        assert not list(machines.directory.glob("rank-*"))
        machines.start(range(3), "--accept-global-local-rank", job="test_local_rank.py:train")
        machines.wait(0)
    finally:
        machines.kill()
    paths = sorted(machines.directory.glob("rank-*"))
    assert [path.read_text() for path in paths] == ["0", "1", "2"]
