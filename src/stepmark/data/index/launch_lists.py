"""Keeps each dataset as the launch found it when it first opened the dataset.

No index is used before the control record has its file list, so every recovery of the launch reads
the same files, on whichever machines it runs.
"""

import os
import zlib

import msgspec
import xxhash

from stepmark.data.files.shard_files import ShardFile, ShardFiles
from stepmark.data.index.file_lists import describe_size
from stepmark.data.index.gathering import gather_results
from stepmark.data.index.shard_index import ShardIndex
from stepmark.data.index.spare_copies import is_new_file
from stepmark.data.source import InputContext
from stepmark.errors import DataError
from stepmark.quorum.file_lists import FileList

_ADVICE = "Restore the dataset, or stop the job and resume it."


def describe_index(index: ShardIndex) -> FileList:
    """Return digests that are equal for all copies of the files."""
    shards, content = index.data.shards, xxhash.xxh3_64(index.content_digest.encode())
    for shard in shards:
        content.update(shard.details)
    return FileList(_digest_sizes([shard.file for shard in shards]), content.digest())


def find_launch_list(context: InputContext, key: str) -> FileList | None:
    """Return only the digests."""
    file_list = context.file_lists.find_list(key) if context.file_lists else None
    return file_list and file_list.omit_sizes()


def is_launch_index(index: ShardIndex | None, file_list: FileList | None) -> bool:
    if index is None or file_list is None:
        return False
    if not file_list.content_digest:
        return (
            _digest_names([shard.file for shard in index.data.shards]) == file_list.listing_digest
        )
    return describe_index(index) == file_list


def list_launch_files(context: InputContext, key: str, files: ShardFiles) -> list[ShardFile]:
    """Return this machine's copies of the launch's files, or raise DataError."""
    file_list = context.file_lists and context.file_lists.find_list(key, needs_sizes=True)
    listed = files.list_files()
    if file_list and file_list.packed_sizes:
        expected = msgspec.msgpack.decode(zlib.decompress(file_list.packed_sizes))
        listed = [file for file in listed if file.encoded_name in expected]
        actual = {file.encoded_name: file.size for file in listed}
        for name, size in expected.items():
            if name not in actual or (file_list.content_digest and actual[name] != size):
                raise DataError(
                    f"{files.get_path(os.fsdecode(name))!r} {describe_size(actual.get(name))}, but "
                    f"had {size} bytes when this launch first opened the dataset. {_ADVICE}"
                )
    elif file_list:
        compute_digest = _digest_sizes if file_list.content_digest else _digest_names
        if compute_digest(listed) != file_list.listing_digest:
            raise create_change_error(files)
    return listed


def record_index(
    context: InputContext, key: str, files: ShardFiles, index: ShardIndex, is_proposer: bool
) -> bool:
    """Return whether the launch has, or now gets, each proposer's list. This is a collective."""

    def add_list() -> bool:
        if context.file_lists is None or not is_proposer:
            return True
        digests, listed = describe_index(index), [shard.file for shard in index.data.shards]
        if all(is_new_file(files, file) for file in listed):
            is_literal = [file.name for file in listed] == files.patterns
            if is_literal and not context.file_lists.find_list(key):
                return True  # The patterns fix the names.
            digests = FileList(_digest_names(listed), b"")
        proposal = msgspec.structs.replace(
            digests, packed_sizes=zlib.compress(_encode_sizes(listed))
        )
        return is_launch_index(index, context.file_lists.add_list(key, proposal).omit_sizes())

    return all(gather_results(context, add_list, bool))


def create_change_error(files: ShardFiles) -> DataError:
    return DataError(
        f"the files of {files.get_path(files.patterns[0])!r} differ from those that this launch "
        f"first opened. {_ADVICE}"
    )


def _encode_sizes(files: list[ShardFile]) -> bytes:
    return msgspec.msgpack.encode({file.encoded_name: file.size for file in files})


def _digest_sizes(files: list[ShardFile]) -> bytes:
    return xxhash.xxh3_64_digest(_encode_sizes(files))


def _digest_names(files: list[ShardFile]) -> bytes:
    return xxhash.xxh3_64_digest(b"\0".join(file.encoded_name for file in files))
