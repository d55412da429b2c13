import os

import fsspec
import pytest
from fsspec.implementations.local import LocalFileSystem

from stepmark.errors import UsageError
from stepmark.export.destination import open_destination
from stepmark.parts.external_directory import may_be_unmounted, open_external_directory


class LimitedFileSystem(LocalFileSystem):
    """Writes in place, as sftp:// does, and is full after 4 bytes of a file."""

    protocol = "limited"

    @classmethod
    def _strip_protocol(cls, path):
        return path.removeprefix("limited://")

    def _open(self, path, mode="rb", **_options):
        return LimitedFile(path, mode)


class LimitedFile:
    def __init__(self, path, mode):
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        os.close(self._descriptor)

    def write(self, data):
        if os.write(self._descriptor, data[:4]) < len(data):
            raise OSError("the store is full")

    def close(self):
        pass


@pytest.mark.parametrize("is_chunked", [False, True])
def test_failed_write_to_a_file_like_backend_changes_no_file(tmp_path, is_chunked):
    fsspec.register_implementation("limited", LimitedFileSystem, clobber=True)
    directory = open_external_directory(f"limited://{tmp_path}", max_retries=0)

    def write_file(name, data):
        directory.write_chunks(name, lambda: [data]) if is_chunked else directory.write(name, data)

    write_file("record", b"old")
    for name in ("record", "record.2"):
        with pytest.raises(OSError, match="the store is full"):
            write_file(name, b"too long")
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"record": b"old"}
    write_file("record", b"new")
    assert (tmp_path / "record").read_bytes() == b"new"


@pytest.mark.parametrize("prefix", ["", "file://", "local://"])
def test_missing_parent_does_not_hide_the_files_of_a_destination(tmp_path, prefix):
    (tmp_path / "existing").mkdir()
    (tmp_path / "existing" / "record").touch()
    with pytest.raises(UsageError, match="is not empty"):
        open_destination(f"{prefix}{tmp_path}/missing/../existing", overwrite=False)


@pytest.mark.parametrize("path", ["bucket//run", "/bucket/run", "bucket/./run", "bucket/a/../run"])
@pytest.mark.parametrize("protocol", ["s3", "simplecache::s3"])
def test_destination_that_a_store_may_normalize_is_refused(path, protocol, monkeypatch):
    monkeypatch.setattr("stepmark.export.destination.open_external_directory", pytest.fail)
    with pytest.raises(UsageError, match=f"use {protocol}://bucket/run$"):
        open_destination(f"{protocol}://{path}", overwrite=False)


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_read_back_comes_from_the_store_and_not_from_a_cache(tmp_path, cache):
    directory = open_external_directory(f"{cache}::memory://{tmp_path.name}", max_retries=0)
    directory.write("file", b"good")
    directory.read_into("file", memoryview(buffer := bytearray(4)))
    fsspec.filesystem("memory").pipe_file(f"/{tmp_path.name}/file", b"torn")
    directory.read_into("file", memoryview(buffer))
    assert buffer == b"torn"


@pytest.mark.parametrize("name", ["run[1]", "run*"])
def test_glob_characters_in_the_url_are_literal(tmp_path, name):
    open_external_directory(f"memory://{tmp_path.name}/{name}", max_retries=0).write("file", b"x")
    paths = fsspec.filesystem("memory").find(f"/{tmp_path.name}")
    assert paths == [f"/{tmp_path.name}/{name}/file"]


@pytest.mark.parametrize("prefix", ["", "file://"])
def test_home_directory_of_an_unknown_user_is_refused(prefix):
    with pytest.raises(UsageError, match="home directory of ~nosuchuser"):
        open_external_directory(f"{prefix}~nosuchuser/archive")


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_chain_without_a_protocol_is_refused_as_a_destination(tmp_path, cache):
    with pytest.raises(UsageError, match="would be a relative path"):
        open_destination(f"{cache}::{tmp_path}", overwrite=False)


@pytest.mark.parametrize("path", ["a::b", "./simplecache::/b", "{}/a::b", "file://{}/a::b"])
def test_local_path_may_contain_two_colons(tmp_path, monkeypatch, path):
    monkeypatch.chdir(tmp_path)
    open_destination(path.format(tmp_path), overwrite=False).write("file", b"data")
    assert (tmp_path / path.rpartition("{}/")[2] / "file").read_bytes() == b"data"


@pytest.mark.parametrize(
    ("name", "expected"),
    [("deleted", False), (".", False), ("mount", True), ("mount/a", True), ("mount/a/b", True)],
)
def test_only_an_empty_or_missing_parent_may_be_unmounted(tmp_path, name, expected):
    (tmp_path / "mount").mkdir()
    (link := tmp_path / "link").symlink_to(tmp_path / name)
    assert may_be_unmounted(str(tmp_path / name)) == may_be_unmounted(f"file://{link}") == expected
    assert may_be_unmounted(f"/{tmp_path.name}") and not may_be_unmounted("s3://bucket/archive")
