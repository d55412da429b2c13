"""The quick start, and each input format, on a running cluster with a kill."""

import json
import re
import subprocess
import sys

import numpy as np
import pytest

from tests.cluster.pytorch.gates import REPOSITORY, GatedRun

QUICKSTART = REPOSITORY / "examples/quickstart"
JOBS = "tests/cluster/pytorch/shard_jobs.py"
SHARD_VALUES = [range(30), range(30, 31), range(31, 200)]


def run_with_kill(cluster, target, *args, **options):
    run = GatedRun(cluster, target, *args, gates={10: 1}, workers=2, **options).start()
    run.wait_for_gate(10)
    cluster.kill_node(rank=1)
    result = run.wait_for_result()
    assert [ranks for _, ranks in run.read_failures()] == [[1]]
    return result


def check_values_applied_once(output):
    expected = [[epoch, value, {"value": value}] for epoch in (0, 1) for value in range(200)]
    assert sorted(map(json.loads, output.splitlines()), key=lambda row: row[:2]) == expected


def encode_jsonl(values, padding=0):
    return b"".join(b'{"value": %d}%s\n' % (value, b" " * padding) for value in values)


def test_quickstart_is_bit_identical_after_a_kill(create_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    subprocess.run([sys.executable, QUICKSTART / "make_data.py"], check=True)
    target = f"{QUICKSTART}/train.py:train"
    clean = GatedRun(create_cluster("clean"), target, max_steps=1001, workers=2)
    expected = clean.start().wait_for_result()
    assert run_with_kill(create_cluster(), target, max_steps=1001) == expected
    first_error, last_error = (float(line.split()[-1]) for line in expected[0].splitlines())
    assert last_error < first_error


def test_readme_shows_the_quickstart():
    block = re.search(r"```python\n(.*?)```", (REPOSITORY / "README.md").read_text(), re.DOTALL)
    if block is None:
        pytest.skip("README.md has no Python block")
    assert block[1] == (QUICKSTART / "train.py").read_text()


def test_parquet_records_are_applied_once(cluster, tmp_path):
    parquet = pytest.importorskip("pyarrow.parquet")
    import pyarrow

    for index, values in enumerate(SHARD_VALUES):
        table = pyarrow.table({"value": values, "unread": [str(value) for value in values]})
        parquet.write_table(table, tmp_path / f"{index}.parquet", row_group_size=16)
    output, _ = run_with_kill(cluster, f"{JOBS}:read_parquet", tmp_path / "*.parquet")
    check_values_applied_once(output)


def test_token_transform_is_bit_identical_after_a_kill(create_cluster, tmp_path):
    for index, values in enumerate(SHARD_VALUES):
        tokens = np.arange(4 * values.start, 4 * values.stop, dtype=np.uint16)
        np.save(tmp_path / f"{index}.npy", tokens)
    job = (f"{JOBS}:read_tokens", tmp_path / "*.npy")
    expected = GatedRun(create_cluster("clean"), *job, workers=2).start().wait_for_result()
    assert run_with_kill(create_cluster(), *job) == expected
    rows = sorted(map(json.loads, expected[0].splitlines()), key=lambda row: row[:2])
    assert [token for *_, record in rows for token in record["tokens"]] == [*range(800)] * 2
    masks = [record["masked_index"] for *_, record in rows]
    assert masks[:200] != masks[200:]


def test_s3_records_are_applied_once(s3_server, cluster):
    filesystem = s3_server.create_filesystem()
    for index, values in enumerate(SHARD_VALUES):
        filesystem.pipe(f"{s3_server.bucket}/train/{index}.jsonl", encode_jsonl(values))
    arguments = (
        f"s3://{s3_server.bucket}/train/*.jsonl",
        json.dumps(s3_server.get_storage_options()),
    )
    output, _ = run_with_kill(cluster, f"{JOBS}:read_jsonl", *arguments)
    check_values_applied_once(output)


def test_malformed_record_stops_the_job(cluster, tmp_path):
    path = tmp_path / "shard.jsonl"
    path.write_bytes(encode_jsonl(range(40)) + b'{"value": oops}\n' + encode_jsonl(range(40)))
    GatedRun(cluster, f"{JOBS}:read_jsonl", path, workers=2).start()
    assert re.search(rf"DataError: .*{path}.*line 41\b", cluster.wait(exit_code=1).read_log())
    assert [event["cause"] for event in cluster.read_events("failure")] == ["fatal"]


@pytest.mark.parametrize("has_recovery", [False, True])
def test_shard_changed_during_the_run_stops_the_job(cluster, tmp_path, has_recovery):
    path = tmp_path / "shard.jsonl"
    content = encode_jsonl(range(20_000), padding=4000)  # Exceeds what a rank reads at once.
    path.write_bytes(content)
    run = GatedRun(cluster, f"{JOBS}:read_jsonl_in_order", path, gates={3: 1}, workers=2).start()
    run.wait_for_gate(3)
    offset = content.index(b"9999")  # Rank 0's last record.
    with path.open("r+b") as shard:
        shard.seek(offset)
        shard.write(b"1234")
    if has_recovery:
        cluster.kill_node(rank=1)
    else:
        (run.directory / "open").touch()
    log = cluster.wait(exit_code=1).read_log()
    match = re.search(rf"DataError: .*{path}.*bytes (\d+)\D+(\d+)", log)
    assert match, log
    assert int(match[1]) <= offset < int(match[2])
