import os
import random

import pytest

from stepmark import retries
from stepmark.errors import StepmarkError
from stepmark.parts.archive import read_archive_record
from stepmark.parts.external_directory import open_external_directory
from tests.cluster.harness import run_command
from tests.cluster.tools import counting_job
from tests.cluster.tools.support import (
    ARGUMENTS,
    OPTIONS,
    STEP_COUNT,
    TARGET,
    assert_expected_export,
    find_middle_step,
)

FAULTS = (500, None, None, "disconnect", None, 503, None, 500, None)


def test_export_retries_transient_errors(s3_server, proxy, finished_run_dir, tmp_path):
    command = ("export", f"s3://{s3_server.bucket}/export/", "--dir", finished_run_dir)
    proxy.faults.extend(FAULTS)
    assert b"retrying" in run_command(*command).stderr
    assert not proxy.faults
    filesystem = s3_server.create_filesystem()
    for path in filesystem.ls(f"{s3_server.bucket}/export", refresh=True):
        (tmp_path / os.path.basename(path)).write_bytes(filesystem.cat_file(path))
    assert assert_expected_export(tmp_path) == STEP_COUNT

    proxy.faults.append(500)  # A failed listing must not make the destination look empty.
    refusal = run_command(*command, check=False)
    assert refusal.returncode == 2 and b"is not empty" in refusal.stderr


def test_archive_resumes_through_transient_errors(s3_server, proxy, finished_run_dir, cluster):
    url, step = f"s3://{s3_server.bucket}/archive", find_middle_step(finished_run_dir)
    proxy.faults.extend(FAULTS)
    run_command("archive", url, "--dir", finished_run_dir, "--step", step)
    assert not proxy.faults
    proxy.faults.extend([None, "truncate", *FAULTS, "truncate", 500])
    cluster.run(TARGET, *ARGUMENTS, **OPTIONS, from_archive=url)
    assert not proxy.faults
    assert cluster.read_events("running")[0]["step"] == step
    assert cluster.read_output(2) == counting_job.compute_output(2, STEP_COUNT)


def test_multipart_upload_starts_over_after_an_error(s3_server, proxy):
    directory = open_external_directory(f"s3://{s3_server.bucket}/large")
    chunks = [random.Random(seed).randbytes(1 << 20) for seed in range(2)] * 28
    proxy.faults.extend([None, 500])
    directory.write_chunks("file", lambda: map(memoryview, chunks))
    assert not proxy.faults
    buffer = bytearray(sum(map(len, chunks)))
    assert directory.read_into("file", memoryview(buffer)) == len(buffer)
    assert buffer == b"".join(chunks)


def test_persistent_errors_name_the_url(s3_server, proxy, monkeypatch):
    monkeypatch.setattr(retries, "RETRY_DELAYS_SECONDS", (0.001,))
    url = f"s3://{s3_server.bucket}/unavailable"
    proxy.faults.extend([500] * 2)
    with pytest.raises(StepmarkError, match=f"cannot read the archive {url}: cannot list") as error:
        read_archive_record(url)
    assert isinstance(error.value.__cause__, ConnectionError)
    proxy.faults.append(403)
    with pytest.raises(PermissionError, match=f"cannot write {url}/file"):
        open_external_directory(url).write("file", b"data")
