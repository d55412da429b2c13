"""Collects the logs of a job's ranks from its machines, or from an archive."""

import math
import socket
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial

import msgspec

from stepmark.errors import StepmarkError, UsageError
from stepmark.parts.archive import FIRST_LOG_NAME, Archive, list_log_names
from stepmark.parts.external_directory import ExternalDirectory
from stepmark.parts.fragment_source import RemoteFragmentSource
from stepmark.protocol.logs import MAX_FILE_BYTES, LogEntry, ReadLogs, read_entry_files
from stepmark.reader.job import Job
from stepmark.reader.log_merge import SortedLogs
from stepmark.reader.retention import keep_readable
from stepmark.reader.view import check_rank
from stepmark.transport.sockets import receive_message, send_message

READ_THREAD_COUNT = 32
_REPLY_DECODER: msgspec.msgpack.Decoder[bytes | None] = msgspec.msgpack.Decoder(bytes | None)


def iterate_logs(job: Job, rank: int | None) -> Iterator[SortedLogs]:
    """Yield the logs of each job in turn: an archive also has those of the job's predecessors."""
    source = None if job.local_dir else job.get_view().source
    if not isinstance(source, Archive):
        with closing(SortedLogs()) as logs:
            with keep_readable(job):
                collect_logs(job, rank, logs)
            yield logs
        return
    if not (names := list_log_names(source.directory.list_sizes())):
        raise UsageError("the archive has no logs; `stepmark logs --copy-to URL` adds them")
    is_empty = True
    for name in names:
        with closing(SortedLogs()) as logs:
            _collect_archived_logs(source.directory, name, rank, logs)
            is_empty &= logs.is_empty()
            yield logs
    if rank is not None and is_empty:
        check_rank(rank, job.get_status().workers)


def collect_logs(job: Job, rank: int | None, logs: SortedLogs) -> None:
    """Add the job's entries to logs. A rank has them on each machine that it ran on."""
    if job.local_dir:
        for content in read_entry_files(job.local_dir, rank):
            logs.add_lines(content)
    else:
        source = job.get_view().source
        assert isinstance(source, RemoteFragmentSource)
        _request_logs(job, source, rank, logs)
    if rank is not None and logs.is_empty() and (rank_count := job.get_status().workers):
        check_rank(rank, rank_count)


def archive_logs(
    logs: SortedLogs,
    directory: ExternalDirectory,
    name: str,
    check_claim: Callable[[], None] = lambda: None,
) -> None:
    """Keep the archived entries, whose machines may be gone."""

    def iterate_and_check() -> Iterator[bytes]:
        yield from logs.iterate_json_lines(omitted)
        check_claim()

    _collect_archived_logs(directory, name, None, logs)
    omitted = set[LogEntry]()
    if name != FIRST_LOG_NAME:  # Release 0.5.0 has copied the lines of every job to that file.
        start_time = min((entry.unix_time for entry in logs), default=math.inf)
        with closing(SortedLogs()) as first_logs:
            _collect_archived_logs(directory, FIRST_LOG_NAME, None, first_logs)
            omitted = {entry for entry in first_logs if entry.unix_time >= start_time}
    directory.write_chunks(name, iterate_and_check, logs.size_bytes)


def _collect_archived_logs(
    directory: ExternalDirectory, name: str, rank: int | None, logs: SortedLogs
) -> None:
    """A concurrent copy only adds entries, so its file is read again. logs drops repetitions."""
    size = 0
    while size != (size := directory.list_sizes().get(name, 0)):
        rest = b""
        for start in range(0, size, MAX_FILE_BYTES):
            buffer = memoryview(bytearray(min(MAX_FILE_BYTES, size - start)))
            data = rest + buffer[: directory.read_into(name, buffer, start)]
            lines, _, rest = data.rpartition(b"\n")
            logs.add_lines(lines, rank)


def _request_logs(
    job: Job, source: RemoteFragmentSource, rank: int | None, logs: SortedLogs
) -> None:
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

    def request_files(name: str) -> None:
        try:
            with connectors[name]() as connection:
                send_message(connection, ReadLogs(source.job_id, rank))
                while (content := receive_message(connection, _REPLY_DECODER)) is not None:
                    logs.add_lines(content)
        except OSError as error:
            sys.stderr.write(f"warning: the logs on {name} are missing: {error}\n")

    with ThreadPoolExecutor(READ_THREAD_COUNT) as executor:
        list(executor.map(request_files, connectors))
    if logs.is_empty():
        subject = (
            "no rank has printed anything" if rank is None else f"rank {rank} has printed nothing"
        )
        raise StepmarkError(
            f"none of the job's {len(connectors)} machines has sent a log: either {subject}, or "
            "the machines with the logs run no `node` command"
        )
