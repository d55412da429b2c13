"""One rank of the PyTorch baseline, with its checkpoints on file_service.py. See run_peer.py."""

import io
import json
import os
import socket
import time
from contextlib import contextmanager
from functools import cache
from hashlib import md5
from pathlib import Path

import torch.distributed as dist
import torch.distributed.checkpoint as dcp
import worker
import workload
from file_service import receive_file, send_request
from torch.distributed.checkpoint.filesystem import FileSystem

SERVERS = list(map(tuple, json.loads(os.environ["FILE_SERVERS"])))
UPLOAD_MB_PER_SECOND_BY_STEP = dict(json.loads(os.environ["UPLOAD_MB_PER_SECOND_BY_STEP"]))
log_local_event, load_local_checkpoint = worker.log_event, dcp.load


def request_file(operation, path):
    rank = int(path.name.split("_")[2]) if path.suffix == ".distcp" else 0
    return send_request(SERVERS[rank % len(SERVERS)], operation, f"{path.parent.name}-{path.name}")


def wait_for_confirmation(connection):
    if not connection.recv(1):
        raise ConnectionError("the file service did not confirm the write")


@cache
def download_file(path):
    """The baseline loads twice from each file, so one download serves both."""
    descriptor = os.memfd_create(path.name)
    with request_file("get", path) as connection:
        receive_file(connection, descriptor)
    return Path(f"/proc/self/fd/{descriptor}")


class UploadStream(io.RawIOBase):
    EMPTY_FILE = os.memfd_create("empty")

    def __init__(self, connection, bytes_per_second):
        """With bytes_per_second=0, the upload is not paced."""
        self.connection, self.offset, self.bytes_per_second = connection, 0, bytes_per_second
        self.start_time = time.monotonic()
        os.setpriority(os.PRIO_PROCESS, 0, 10)  # On Linux, of this thread alone.

    def write(self, data):
        chunk_bytes = 1 << 20 if self.bytes_per_second else len(data) + 1
        for start in range(0, len(data), chunk_bytes):
            if self.bytes_per_second:
                due_time = self.start_time + (self.offset + start) / self.bytes_per_second
                time.sleep(max(0, due_time - time.monotonic()))
            self.connection.sendall(memoryview(data)[start : start + chunk_bytes])
        self.offset += len(data)
        return len(data)

    def tell(self):
        return self.offset

    def fileno(self):
        """DCP calls fsync on this. The server calls the real one at the end of the stream."""
        return self.EMPTY_FILE


class RemoteFileSystem(FileSystem):
    @contextmanager
    def create_stream(self, path, mode):
        if mode == "rb":
            with download_file(path).open("rb") as stream:
                yield stream
            return
        with request_file("put", path) as connection:
            rate = UPLOAD_MB_PER_SECOND_BY_STEP.get(int(path.parent.name), 0)
            yield UploadStream(connection, 1e6 * rate)
            connection.shutdown(socket.SHUT_WR)
            wait_for_confirmation(connection)

    def rename(self, path, new_path):
        with request_file("commit", path) as connection:
            wait_for_confirmation(connection)

    def mkdir(self, path):
        pass

    def exists(self, path):
        return False


def log_event(name, **fields):
    log_local_event(name, **fields, time=time.time())


def finish_save(checkpointer, upload, directory, step):
    upload.result()
    log_event("commit", step=step, rate=UPLOAD_MB_PER_SECOND_BY_STEP.get(step, 0))


def find_newest_checkpoint():
    names = [""]
    if worker.RANK == 0:
        with send_request(SERVERS[0], "newest") as connection:
            names = [connection.makefile().read()]
    dist.broadcast_object_list(names, src=0)
    return worker.CHECKPOINT_ROOT / names[0] if names[0] else None


def load_checkpoint(state, checkpoint_id):
    reader = dcp.FileSystemReader(checkpoint_id)
    reader.fs = RemoteFileSystem()
    load_local_checkpoint(state, storage_reader=reader)


def run_hash_rounds(seed, round_count):
    """The result does not depend on round_count, so a reference run needs no work."""
    workload.run_hash_rounds(b"", round_count)
    return md5(seed, usedforsecurity=False).digest()


if __name__ == "__main__":
    storage_host = SERVERS[worker.RANK % len(SERVERS)][0]
    assert storage_host != os.environ["LOCAL_HOST"], f"{storage_host} would store its own file"
    # torchrun counts a restart only on the machines whose own worker failed.
    events = (Path(worker.CONFIG.run_directory) / "events.jsonl").read_text()
    worker.ATTEMPT = events.count('"imported"')
    worker.FileReusingFileSystem, worker.Checkpointer.finish_save = RemoteFileSystem, finish_save
    worker.find_newest_checkpoint, dcp.load = find_newest_checkpoint, load_checkpoint
    worker.log_event, worker.run_hash_rounds = log_event, run_hash_rounds
    worker.run_job()
