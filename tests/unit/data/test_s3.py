"""File datasets on a real S3 server, with injected errors."""

import copy
import multiprocessing
import random
import socket
import threading
import uuid
from unittest.mock import Mock

import pytest
import s3fs

from stepmark import retries
from stepmark.data import JsonlDataset
from stepmark.errors import DataError
from tests.s3_server import HOST, FaultProxy
from tests.unit.data.support import (
    FORMATS,
    open_loader,
    read_batches,
    simulate_process_restart,
    write_dataset,
)


@pytest.fixture
def proxy(s3_server, monkeypatch):
    # One attempt in s3fs, so that every fault reaches the retries under test.
    monkeypatch.setattr(s3fs.S3FileSystem, "retries", 1)
    monkeypatch.setattr(retries, "RETRY_DELAYS_SECONDS", (0.001,) * 5)
    with FaultProxy(s3_server.port) as proxy:
        yield proxy


@pytest.fixture
def prefix(s3_server):
    return f"s3://{s3_server.bucket}/{uuid.uuid4().hex}"


@pytest.fixture
def dataset(s3_server, proxy, prefix):
    s3_server.create_filesystem().pipe({f"{prefix}/a.jsonl": b"1\n", f"{prefix}/b.jsonl": b"2\n3"})
    options = s3_server.get_storage_options(proxy.server_port)
    return JsonlDataset(f"{prefix}/*.jsonl", storage_options=options)


@pytest.mark.parametrize("suffix", FORMATS)
def test_s3_copy_gives_the_local_batches_despite_faults(tmp_path, s3_server, proxy, prefix, suffix):
    local_loader = open_loader(write_dataset(tmp_path, suffix, [0, 1, 200, 30]), tmp_path)
    for path in tmp_path.glob(f"*.{suffix}"):
        s3_server.create_filesystem().pipe(f"{prefix}/{path.name}", path.read_bytes())
    options = s3_server.get_storage_options(proxy.server_port)
    dataset = FORMATS[suffix][1](f"{prefix}/*.{suffix}", storage_options=options)

    proxy.faults.extend([503, "disconnect", "truncate", None, 500, "truncate"])
    loader = open_loader(dataset, tmp_path)
    assert not proxy.faults
    proxy.faults.extend(["truncate", 500, "disconnect", 503, 429])
    assert repr(read_batches(loader)) == repr(read_batches(local_loader))
    assert not proxy.faults
    assert loader.get_fingerprint() == local_loader.get_fingerprint()


@pytest.mark.parametrize("request_index", range(3))
def test_failed_listing_never_omits_a_directory(tmp_path, s3_server, proxy, prefix, request_index):
    s3_server.create_filesystem().pipe({f"{prefix}/a/1.jsonl": b"1", f"{prefix}/b/2.jsonl": b"2"})
    options = s3_server.get_storage_options(proxy.server_port)
    proxy.faults.extend([None] * request_index + [500, 500])
    dataset = JsonlDataset(f"{prefix}/*/*.jsonl", storage_options=options)
    assert read_batches(open_loader(dataset, tmp_path, shuffle=False))[0][3] == [1, 2]
    assert not proxy.faults


def test_reading_leaves_storage_options_unchanged(tmp_path, s3_server, proxy, prefix):
    s3_server.create_filesystem().pipe(f"{prefix}/a.jsonl", b"1")
    options = s3_server.get_storage_options(proxy.server_port)
    options["config_kwargs"]["retries"] = {"max_attempts": 10}
    expected = copy.deepcopy(options)
    dataset = JsonlDataset(f"{prefix}/*.jsonl", storage_options=options)
    assert read_batches(open_loader(dataset, tmp_path))[0][3] == [1]
    assert options == expected


@pytest.mark.parametrize("mode", ["legacy", "standard"])
def test_retries_of_botocore_leave_the_global_generator(tmp_path, s3_server, proxy, prefix, mode):
    s3_server.create_filesystem().pipe(f"{prefix}/a.jsonl", b"1")
    options = s3_server.get_storage_options(proxy.server_port)
    options["config_kwargs"]["retries"] = {"mode": mode}
    loader = open_loader(JsonlDataset(f"{prefix}/*.jsonl", storage_options=options), tmp_path)
    expected = random.getstate()
    proxy.faults.append(503)
    assert read_batches(loader)[0][3] == [1]
    assert not proxy.faults and random.getstate() == expected


def test_explicit_urls_are_retried_too(tmp_path, s3_server, proxy, prefix, dataset):
    options = s3_server.get_storage_options(proxy.server_port)
    explicit = JsonlDataset([f"{prefix}/b.jsonl", f"{prefix}/a.jsonl"], storage_options=options)
    proxy.faults.extend([503, "disconnect", 500, 503])
    assert read_batches(open_loader(explicit, tmp_path, shuffle=False))[0][3] == [1, 2, 3]
    assert not proxy.faults


@pytest.mark.parametrize("content", [b"2\n4", b"2", b"", None])
def test_changed_object_is_an_error_mid_run(tmp_path, s3_server, prefix, dataset, content):
    loader = open_loader(dataset, tmp_path)
    if content is None:
        s3_server.create_filesystem().rm_file(f"{prefix}/b.jsonl")
    else:
        s3_server.create_filesystem().pipe(f"{prefix}/b.jsonl", content)
    with pytest.raises(DataError, match=rf"{prefix}/b\.jsonl'.* bytes 0 to 3"):
        read_batches(loader)


def test_changed_object_changes_the_fingerprint_between_runs(tmp_path, s3_server, prefix, dataset):
    original = open_loader(dataset, tmp_path).get_fingerprint()
    s3_server.create_filesystem().pipe(f"{prefix}/b.jsonl", b"2\n4")
    simulate_process_restart()
    assert open_loader(dataset, tmp_path).get_fingerprint() != original


def test_empty_partial_content_reply_is_retried(tmp_path, s3_server, proxy, prefix, dataset):
    options = s3_server.get_storage_options(proxy.server_port)
    loader = open_loader(JsonlDataset(f"{prefix}/a.jsonl", storage_options=options), tmp_path)
    proxy.faults.extend([206, None, 206])
    assert read_batches(loader)[0][3] == [1]
    assert not proxy.faults


def test_persistent_outage_is_a_connection_error(tmp_path, proxy, dataset):
    loader = open_loader(dataset, tmp_path)
    proxy.faults.extend([500] * 100)
    with pytest.raises(ConnectionError, match=r"\.jsonl"):
        read_batches(loader)


@pytest.mark.parametrize("fault", ["refuse", "disconnect", "bucket_name"])
def test_new_job_waits_for_a_network_error_but_not_for_a_wrong_setting(
    s3_server, proxy, monkeypatch, fault
):
    monkeypatch.setattr(retries, "store_monitor", retries.StoreMonitor())
    retries.store_monitor.enable_waiting(has_reached_store=False)
    proxy.faults.extend(["disconnect"] * 1000)
    cancelled = threading.Event()
    cancelled.wait = Mock(side_effect=[False] * 20 + [True])
    path, expected_message = f"{s3_server.bucket}/a", "the retry was cancelled"
    if fault == "bucket_name":
        path, expected_message = "invalid name/a", "Invalid bucket name"
    with socket.socket() as refusing_socket:
        refusing_socket.bind((HOST, 0))
        port = refusing_socket.getsockname()[1] if fault == "refuse" else proxy.server_port
        filesystem = s3fs.S3FileSystem(**s3_server.get_storage_options(port))
        with pytest.raises(ConnectionError, match=expected_message):
            retries.call_with_retries(lambda: filesystem.cat_file(path), "", cancelled)


def test_wrong_secret_and_missing_objects_are_not_retried(tmp_path, s3_server, prefix, caplog):
    options = s3_server.get_storage_options()
    with pytest.raises(DataError, match="no file matches"):
        open_loader(JsonlDataset(f"{prefix}/*", storage_options=options), tmp_path)
    options["secret"] = "wrong"
    with pytest.raises(DataError, match="signature"):
        open_loader(JsonlDataset(f"{prefix}/*", storage_options=options), tmp_path)
    assert "retrying" not in caplog.text


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_process_reads_through_its_own_client(dataset):
    assert dataset.get_shard_sizes() == [1, 2]
    context = multiprocessing.get_context("fork")
    receiver, sender = context.Pipe(duplex=False)
    child = context.Process(target=lambda: sender.send(dataset.read_records([2, 0])), daemon=True)
    child.start()
    sender.close()
    try:
        assert receiver.poll(60) and receiver.recv() == [3, 1]
    finally:
        child.kill()
        child.join()
    assert dataset.read_records([1]) == [2]
