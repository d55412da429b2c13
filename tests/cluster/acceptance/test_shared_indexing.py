"""A dataset's size is requested before worker.steps, on real processes."""

from pathlib import Path

from tests.unit.data.support import write_jsonl_shards

TARGET = f"{Path(__file__).with_name('indexing_job.py')}:train"


def test_one_scan_serves_all_ranks_and_a_cold_spare_despite_an_added_file(cluster, tmp_path):
    directory = write_jsonl_shards(tmp_path / "data", [6] * 8).parent
    cluster.run(TARGET, directory, workers=3, checkpoint_steps=1)
    assert cluster.read_events("failure")
    assert sorted((directory / "scans.log").read_text().split()) == [
        f"{index:03}.jsonl" for index in range(8)
    ]
    lines = b"".join(map(cluster.read_output, range(3))).decode().splitlines()
    assert sorted(lines) == sorted(f"{index} 48 8" for index in range(48))
