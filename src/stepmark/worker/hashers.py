"""Digests what the current step sends, receives and emits."""

from concurrent.futures import Future

import xxhash

from stepmark.encoding import view_bytes
from stepmark.exchange.arrays import Array, ArrayType
from stepmark.exchange.values import encode_array_header, update_digest


class StepHashers:
    def __init__(self, is_enabled: bool) -> None:
        self.is_enabled = is_enabled
        self._sent, self._received, self._output = (xxhash.xxh3_64() for _ in range(3))
        self._checksums: list[Future[int]] = []

    def add_collective(self, sent: object, received: object) -> None:
        if self.is_enabled:
            update_digest(self._sent, sent)
            update_digest(self._received, received)

    def add_array_type(self, array_type: ArrayType) -> None:
        """Once all elements have followed, it equals add_collective of two such arrays."""
        if self.is_enabled:
            self._sent.update(header := encode_array_header(array_type))
            self._received.update(header)

    def add_sent_elements(self, elements: Array) -> None:
        if self.is_enabled:
            self._sent.update(view_bytes(elements))

    def add_received_elements(self, elements: Array) -> None:
        if self.is_enabled:
            self._received.update(view_bytes(elements))

    def add_checksum(self, checksum: Future[int]) -> None:
        """Add the input of a collective whose order does not count. Any thread may call it."""
        self._checksums.append(checksum)

    def has_checksums(self) -> bool:
        return bool(self._checksums)

    def add_output(self, data: bytes) -> None:
        if self.is_enabled:
            self._output.update(data)

    def reset(self) -> None:
        for hasher in (self._sent, self._received, self._output):
            hasher.reset()
        self._checksums = []

    def compute_digests(self) -> tuple[int, int, int]:
        sent = (self._sent.intdigest() + sum(map(Future.result, self._checksums))) % 2**64
        return sent, self._received.intdigest(), self._output.intdigest()
