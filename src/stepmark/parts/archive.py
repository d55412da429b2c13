"""An archive: a copy of a job off the cluster, in a directory or under an fsspec URL.

`record` is the control record with no holders, and is written last. Each object that it names
is one file under objects/, named by its digest.
"""

from stepmark.errors import CorruptionError, StepmarkError, UsageError
from stepmark.parts.download import matches_digest
from stepmark.parts.external_directory import open_external_directory
from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.record import ControlRecord, StoredObject

RECORD_NAME = "record"
OBJECT_DIRECTORY = "objects"


def get_object_name(stored: StoredObject) -> str:
    return f"{OBJECT_DIRECTORY}/{stored.digest.hex()}"


def read_archive_record(url: str) -> ControlRecord:
    """Return the record if every object is present with its size. Raises StepmarkError."""
    directory = open_external_directory(url)
    try:
        size = directory.list_sizes().get(RECORD_NAME)
        if size is None:
            raise UsageError(f"{url} is not a complete archive: it has no {RECORD_NAME} file")
        encoded = bytearray(size)
        directory.read_into(RECORD_NAME, memoryview(encoded))
        record = decode_envelope(bytes(encoded), ControlRecord)
        sizes = directory.list_sizes(OBJECT_DIRECTORY)
    except OSError as error:
        raise StepmarkError(f"cannot read the archive {url}: {error}") from error
    except CorruptionError as error:
        raise CorruptionError(f"the archive {url} is damaged: {error}") from error
    for stored in record.iterate_objects():
        size = sizes.get(stored.digest.hex())
        if size != stored.size:
            problem = "is missing" if size is None else f"has {size} bytes, expected {stored.size}"
            raise _create_error(url, stored, problem)
    return record


def read_archive_object(url: str, stored: StoredObject, buffer: memoryview) -> None:
    """Raises OSError or CorruptionError."""
    size = open_external_directory(url).read_into(get_object_name(stored), buffer)
    if not matches_digest(buffer[:size], stored.digest):
        raise _create_error(url, stored, "does not match its digest")


def _create_error(url: str, stored: StoredObject, problem: str) -> CorruptionError:
    return CorruptionError(
        f"the archive {url} is damaged: {get_object_name(stored)} "
        f"(the {stored.key.kind} of rank {stored.key.rank}) {problem}"
    )
