"""A finished job's globals are finalized, as at the end of a script."""

import gzip
from pathlib import Path

import pytest

TARGET = f"{Path(__file__).with_name('open_files_job.py')}:train"


@pytest.mark.parametrize("uses_torch", ["", "1"], ids=["numpy", "torch"])
def test_files_in_globals_are_flushed(cluster, tmp_path, uses_torch):
    if uses_torch:
        pytest.importorskip("torch")
    environment = {"USES_TORCH": uses_torch}
    cluster.run(TARGET, tmp_path / "result", environment=environment, workers=1, checkpoint_steps=3)
    assert (tmp_path / "result.txt").read_text() == "10"
    assert (tmp_path / "result.attribute").read_text() == "10"
    assert gzip.decompress((tmp_path / "result.gz").read_bytes()) == b"10"
    assert (tmp_path / "result.function").read_text() == "10"
    assert (tmp_path / "result.summary").read_text() == "once"
