"""Tests whether S3's conditional requests fence the late requests of an export.

python -m journal.experiments.conditional_export_writes
"""

import tempfile
from pathlib import Path

from tests.s3_server import run_s3_server

LARGE = bytes(11 << 20)


def send_late_request(filesystem, path, request, successor_content=b"successor"):
    """Return whether the successor's file survives a request that names the earlier ETag."""
    filesystem.pipe_file(path, b"earlier")
    etag = filesystem.info(path, refresh=True)["ETag"]
    filesystem.pipe_file(path, successor_content)
    try:
        request(filesystem, path, etag)
    except Exception as error:
        print(f"  {type(error).__name__}: {str(error)[:80]}")
    filesystem.invalidate_cache()
    return filesystem.exists(path) and filesystem.cat_file(path) == successor_content


def put_file(filesystem, path, etag):
    filesystem.pipe_file(path, b"late", IfMatch=etag)


def put_large_file(filesystem, path, etag):
    filesystem.pipe_file(path, LARGE, chunksize=5 << 20, IfMatch=etag)


def stream_file(filesystem, path, etag):
    with filesystem.open(path, "wb", 5 << 20, IfMatch=etag) as file:
        file.write(LARGE)


def delete_file(filesystem, path, etag):
    bucket, key = path.split("/")
    filesystem.call_s3("delete_object", Bucket=bucket, Key=key, IfMatch=etag)


with tempfile.TemporaryDirectory() as directory, run_s3_server(Path(directory)) as server:
    filesystem, path = server.create_filesystem(), f"{server.bucket}/file"
    for request in (put_file, put_large_file, stream_file, delete_file):
        print(request.__name__, "is fenced:", send_late_request(filesystem, path, request))
    is_fenced = send_late_request(filesystem, path, put_file, b"earlier")
    print("put_file after a successor with the earlier bytes is fenced:", is_fenced)
