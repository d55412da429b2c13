"""An archive: a copy of a job off the cluster, in a directory or under an fsspec URL.

`record` is the control record with no holders, and is written last. Each object that it names
is one file under objects/.
"""

from typing import IO, Any

from stepmark.errors import CorruptionError, UsageError
from stepmark.parts.download import READ_BYTES, describe_object, matches_digest
from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.record import Record, StoredObject

RECORD_NAME = "record"


def open_archive_file(url: str, name: str, mode: str) -> Any:
    import fsspec  # Imported here because it doubles the start-up time of a node.

    filesystem, path = fsspec.url_to_fs(url)
    if "w" in mode:
        filesystem.makedirs(f"{path}/{name}".rpartition("/")[0], exist_ok=True)
    return filesystem.open(f"{path}/{name}", mode)


def get_object_name(stored: StoredObject) -> str:
    return f"objects/{stored.digest.hex()}"


def read_archive_record(url: str) -> Record:
    try:
        with open_archive_file(url, RECORD_NAME, "rb") as file:
            return decode_envelope(file.read(), Record)
    except FileNotFoundError:
        raise UsageError(f"{url} is not a complete archive: it has no {RECORD_NAME} file") from None


def read_archive_object(url: str, stored: StoredObject, buffer: memoryview) -> None:
    file: IO[bytes]
    with open_archive_file(url, get_object_name(stored), "rb") as file:
        for start in range(0, len(buffer), READ_BYTES):
            data = file.read(min(READ_BYTES, len(buffer) - start))
            buffer[start : start + len(data)] = data
    if not matches_digest(buffer, stored.digest):
        raise CorruptionError(f"{describe_object(stored)} in {url} does not match its digest")
