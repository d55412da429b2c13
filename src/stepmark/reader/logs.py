"""Collects the logs of a job's ranks from its machines, or from an archive."""

import sys
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import msgspec

from stepmark.errors import UsageError
from stepmark.parts.archive import Archive
from stepmark.parts.external_directory import ExternalDirectory
from stepmark.parts.fragment_source import RemoteFragmentSource
from stepmark.protocol.logs import LogEntry, ReadLogs, read_entry_files
from stepmark.reader.job import Job
from stepmark.transport.sockets import receive_message, send_message

ARCHIVED_LOG_NAME = "logs.jsonl"
READ_THREAD_COUNT = 32
_ENTRY_DECODER = msgspec.json.Decoder(LogEntry)
_REPLY_DECODER: msgspec.msgpack.Decoder[bytes | None] = msgspec.msgpack.Decoder(bytes | None)


def read_logs(job: Job, rank: int | None) -> list[LogEntry]:
    """Return the entries by generation and time. A rank has them on each machine that it ran on."""
    if job.local_dir:
        contents: Iterable[bytes] = read_entry_files(job.local_dir, rank)
    elif isinstance(source := job.get_view().source, Archive):
        contents = [_read_archived_logs(source.directory)]
    else:
        assert isinstance(source, RemoteFragmentSource)
        contents = _request_logs(source, rank)
    entries = {entry for entry in _decode_entries(contents) if rank in (None, entry.rank)}
    return sorted(entries, key=lambda entry: (entry.generation, entry.unix_time, entry.rank))


def archive_logs(entries: Iterable[LogEntry], directory: ExternalDirectory) -> None:
    """Keep the archived entries, whose machines may be gone."""
    has_earlier = ARCHIVED_LOG_NAME in directory.list_sizes()
    earlier = _decode_entries([_read_archived_logs(directory)] if has_earlier else [])
    merged = list(dict.fromkeys([*earlier, *entries]))
    directory.write(ARCHIVED_LOG_NAME, msgspec.json.Encoder().encode_lines(merged))


def _decode_entries(contents: Iterable[bytes]) -> Iterator[LogEntry]:
    for content in contents:
        for line in content.split(b"\n"):
            with suppress(msgspec.DecodeError, UnicodeDecodeError):  # A kill may tear a line.
                yield _ENTRY_DECODER.decode(line)


def _read_archived_logs(directory: ExternalDirectory) -> bytes:
    if (size := directory.list_sizes().get(ARCHIVED_LOG_NAME)) is None:
        raise UsageError("the archive has no logs; `stepmark logs --copy-to URL` adds them")
    buffer = memoryview(bytearray(size))
    return bytes(buffer[: directory.read_into(ARCHIVED_LOG_NAME, buffer)])


def _request_logs(source: RemoteFragmentSource, rank: int | None) -> Iterator[bytes]:
    def request_files(node_id: int) -> list[bytes]:
        try:
            with source.acquire_connection(node_id) as connection:
                send_message(connection, ReadLogs(source.job_id, rank))
                return list(iter(lambda: receive_message(connection, _REPLY_DECODER), None))
        except OSError as error:
            name = source.get_name(node_id)
            sys.stderr.write(f"warning: the logs on {name} are missing: {error}\n")
            return []

    with ThreadPoolExecutor(READ_THREAD_COUNT) as executor:
        for contents in executor.map(request_files, source.list_node_ids()):
            yield from contents
