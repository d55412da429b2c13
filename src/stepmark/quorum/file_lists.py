"""The files of a dataset, as a launch found them when it first opened the dataset."""

from msgspec import Struct

MAX_PACKED_BYTES = 1 << 20
"""Of all lists in a record. Beyond it, only their digests are stored."""
MAX_WRITTEN_LISTS = 256
"""Of datasets that the job has written, as it may in each step. The oldest are dropped."""


class FileList(Struct, frozen=True, array_like=True):
    listing_digest: bytes
    """Of the names and sizes."""
    content_digest: bytes
    """Empty if the job has written the files. It may write them again with other bytes, such as a
    timestamp, so only their names are fixed, and listing_digest omits the sizes.
    """
    packed_sizes: bytes | None = None
    """The size of each name, as zlib of MessagePack. Empty if the record has no room for it, and
    None in a message that omits it.
    """

    def omit_sizes(self) -> "FileList":
        return FileList(self.listing_digest, self.content_digest)


class ListingProbe(Struct, frozen=True, array_like=True):
    """Asks other machines to list their copies of a dataset, before the launch fixes its list."""

    key: str
    patterns: tuple[str, ...]
    """Relative to the working directory, if they are below it."""
    directory_matcher: str
    includes_ranks: bool = False
    """Not all ranks open the dataset together, so their machines list it like the spares."""
    name_hashes: bytes = b""
    """Four bytes for each of the requester's files. Empty if it has too many."""


class ListingTotals(Struct, frozen=True, array_like=True, order=True):
    file_count: int = 0
    total_bytes: int = 0
    machine: str = ""
    names_digest: bytes = b""
    other_name: bytes = b""
    """The encoded name of a file that the probe's name_hashes lack, if there is one."""
