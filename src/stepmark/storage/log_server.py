"""Sends the logs of this machine's ranks to a command on another machine."""

import socket

from stepmark.protocol.logs import ReadLogs, read_entry_files
from stepmark.transport.sockets import send_message


def send_logs(connection: socket.socket, run_dir: str, request: ReadLogs) -> None:
    for content in read_entry_files(run_dir, request.rank):
        send_message(connection, content)
    send_message(connection, None)
