"""Collects the logs of a job's ranks from its machines, or from an archive."""

import socket
import sys
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import chain

import msgspec

from stepmark.errors import StepmarkError, UsageError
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
        contents = _request_logs(job, source, rank)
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


def _request_logs(job: Job, source: RemoteFragmentSource, rank: int | None) -> list[bytes]:
    machines = {node.machine for node in job.wait_for_status().nodes if node.role == "agent"}
    connectors: dict[str, Callable[[], socket.socket]] = {}
    for node_id in source.list_node_ids():
        machine, _, directory = (name := source.get_name(node_id)).rpartition("/")
        if directory == "witness":
            machines.add(machine)
        else:
            connectors[name] = partial(source.acquire_connection, node_id)
    for machine in machines - {name.rpartition("/")[0] for name in connectors}:
        host, _, port = machine.rpartition(":")
        if port.isdigit():  # Without a storage node, the launcher answers on that node's port.
            connectors[machine] = partial(source.connect_to_address, (host, int(port) + 1))

    def request_files(name: str) -> list[bytes]:
        try:
            with connectors[name]() as connection:
                send_message(connection, ReadLogs(source.job_id, rank))
                return list(iter(lambda: receive_message(connection, _REPLY_DECODER), None))
        except OSError as error:
            sys.stderr.write(f"warning: the logs on {name} are missing: {error}\n")
            return []

    with ThreadPoolExecutor(READ_THREAD_COUNT) as executor:
        contents = list(chain.from_iterable(executor.map(request_files, connectors)))
    if not contents:
        subject = (
            "no rank has printed anything" if rank is None else f"rank {rank} has printed nothing"
        )
        raise StepmarkError(
            f"none of the job's {len(connectors)} machines has sent a log: either {subject}, or "
            "the machines with the logs run no `node` command"
        )
    return contents
