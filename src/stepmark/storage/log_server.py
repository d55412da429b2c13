"""Sends the logs of this machine's ranks to a command on another machine."""

import socket
from collections.abc import Callable
from contextlib import suppress

import msgspec

from stepmark.protocol.logs import ReadLogs, read_entry_files
from stepmark.transport.sockets import receive_message, send_message

TIMEOUT_SECONDS = 300.0
_REQUEST_DECODER = msgspec.msgpack.Decoder(ReadLogs)


def send_logs(connection: socket.socket, run_dir: str, request: ReadLogs) -> None:
    for content in read_entry_files(run_dir, request.rank):
        send_message(connection, content)
    send_message(connection, None)


def serve_log_request(
    run_dir: str, read_job_id: Callable[[], int], connection: socket.socket
) -> None:
    """Answer in place of the storage node of a machine that has none."""
    with suppress(OSError), connection:
        connection.settimeout(TIMEOUT_SECONDS)
        request = receive_message(connection, _REQUEST_DECODER)
        if read_job_id() in (0, request.job_id):
            send_logs(connection, run_dir, request)
