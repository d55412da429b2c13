"""Stores the PyTorch baseline's checkpoint files, on kernels without NFS.

It has no authentication, encryption, checksum or replication, and copies no byte in user space.
A connection carries one request: a line "OPERATION NAME", where NAME is STEP-FILE.
"""

import ctypes
import fcntl
import os
import re
import socket
import socketserver
import threading

REQUEST_BYTES = 64
PIPE_BYTES = 1 << 20
WRITEBACK_BYTES = 16 << 20
SYNC_FILE_RANGE_WRITE = 2
REQUEST_PATTERN = r"(put|get|commit|newest|close) (\d+-(?:__\d+_0\.distcp|\.metadata(?:\.tmp)?))? *"


def send_request(address, operation, name=""):
    connection = socket.create_connection(address)
    connection.sendall(f"{operation} {name}".ljust(REQUEST_BYTES).encode())
    return connection


def receive_file(connection, descriptor):
    """Copy until the end of the stream, and start the writeback meanwhile. Return the size."""
    reader, writer = os.pipe()
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
    size = flushed = 0
    try:
        while pending := os.splice(connection.fileno(), writer, PIPE_BYTES):
            size += pending
            while pending:
                pending -= os.splice(reader, descriptor, pending)
            if size - flushed >= WRITEBACK_BYTES:
                extent = map(ctypes.c_int64, (flushed, WRITEBACK_BYTES))
                ctypes.CDLL(None).sync_file_range(descriptor, *extent, SYNC_FILE_RANGE_WRITE)
                flushed += WRITEBACK_BYTES
    finally:
        os.close(reader)
        os.close(writer)
    return size


class RequestHandler(socketserver.BaseRequestHandler):
    def handle(self):
        request = self.request.recv(REQUEST_BYTES, socket.MSG_WAITALL).decode()
        operation, name = re.fullmatch(REQUEST_PATTERN, request).groups("")
        directory = self.server.directory
        path = directory / name
        if operation == "put":
            older = sorted(directory.glob("*-" + name.partition("-")[2]))
            if len(older) > 1 and not path.exists():
                older[0].rename(path)  # Overwriting avoids page cache allocation.
            path.touch()
            with path.open("r+b") as file:
                file.truncate(receive_file(self.request, file.fileno()))
                os.fsync(file)
            self.confirm_write()
        elif operation == "commit":
            path.rename(path.with_suffix(""))
            self.confirm_write()
        elif operation == "get":
            with path.open("rb") as file:
                self.request.sendfile(file)
        elif operation == "newest":
            steps = (path.name.partition("-")[0] for path in directory.glob("*.metadata"))
            self.request.sendall(max(steps, default="").encode())
        else:
            self.server.closed.set()

    def confirm_write(self):
        os.fsync(self.server.directory_descriptor)
        self.request.sendall(b"1")


class FileServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = 1024


def serve_files(address, directory, timeout_seconds):
    directory.mkdir(parents=True)
    os.setpriority(os.PRIO_PROCESS, 0, 10)  # On Linux, of this thread and those that it starts.
    with FileServer(address, RequestHandler) as server:
        server.directory, server.closed = directory, threading.Event()
        server.directory_descriptor = os.open(directory, os.O_RDONLY)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        server.closed.wait(timeout_seconds)
        server.shutdown()
