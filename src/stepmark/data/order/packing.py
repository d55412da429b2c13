"""The stream of a PackedDataset.

Each stream packs its own documents. The cursor names the first document that has unused tokens, so
a resume tokenizes that one again, and a checkpoint holds no tokens.
"""

import copy
import logging
import math
import threading
from array import array
from collections import deque
from collections.abc import Iterator
from concurrent.futures import CancelledError
from contextlib import closing
from functools import partial
from typing import Any

import numpy as np
import xxhash
from msgspec import Struct
from msgspec.structs import replace

from stepmark.data.compositions import PackedDataset
from stepmark.data.global_draws import call_user_code, read_for_packing
from stepmark.data.layout import divide_up
from stepmark.data.order.mixing import EpochTracker, MixedSource
from stepmark.data.order.permutation import derive_key
from stepmark.data.order.records import list_records
from stepmark.data.order.streams import Chunk, EpochSource, Position, RecordSource, RecordStream
from stepmark.data.prefetch import DEFAULT_DEPTH, Prefetcher
from stepmark.data.record_copies import call_with_copy
from stepmark.data.rules import get_rules_version
from stepmark.errors import DataError, MismatchError, UsageError

_READ_DOCUMENTS = 64
_MIN_EMPTY_DOCUMENTS = 1000
_UNLIMITED_EPOCH = 2**62

logger = logging.getLogger(__name__)


class PackedSource(RecordSource):
    needs_agreement = True

    def __init__(self, dataset: PackedDataset, documents: MixedSource) -> None:
        self.dataset = dataset
        self.documents = documents
        self.has_user_code = documents.has_user_code or dataset.tokenize is not None
        self.may_draw = get_rules_version() == 1
        self.is_pure = documents.is_pure and dataset.tokenize is None
        self.fingerprint = (
            f"packed(sequence_length={dataset.sequence_length}, separator_token="
            f"{dataset.separator_token}, pad_token={dataset.pad_token}) {documents.fingerprint}"
        )

    @property
    def order_digest(self) -> int:
        return derive_key("packed", self.documents.order_digest)

    def list_epoch_sources(self) -> list[EpochSource]:
        return self.documents.list_epoch_sources()

    def count_steps(self, start: Position, epochs: int) -> None:
        return None

    def create_stream(
        self, start: Position, cursor: Any, cancelled: threading.Event
    ) -> RecordStream:
        cursor = cursor or {}
        first_document = replace(start, offset=cursor.get("document", 0))
        rank = self.documents.settings.context.rank
        end = self.count_documents(start, rank)
        chunks = _generate_chunks(self.documents, first_document, end, cancelled)
        records = _generate_records(chunks, DEFAULT_DEPTH if self.prefetches_documents else 0)
        return PackedStream(self, rank, start, cursor, records, cancelled)

    @property
    def prefetches_documents(self) -> bool:
        """By default, tokenize runs in the step's thread, and only the files are read ahead."""
        is_default = self.documents.settings.prefetch is None
        return is_default and not self.documents.has_user_code and bool(self.dataset.tokenize)

    def count_documents(self, start: Position, stream: int) -> float:
        """Return the position that follows the last document of `stream`."""
        settings = self.documents.settings
        if settings.epochs is None:
            return math.inf
        end = self.documents.find_end(settings.epochs - start.epoch)
        return divide_up(end - stream, settings.stream_count)


class _Document(Struct):
    """`end` counts the stream's tokens up to and including this document's."""

    position: int
    tokens: "array[int]"
    end: int
    digest: str = ""

    def compute_digest(self) -> str:
        self.digest = self.digest or xxhash.xxh3_64_hexdigest(self.tokens)
        return self.digest


class PackedStream(RecordStream):
    """Always buffers one further sequence if there is one, so that it knows its last batch."""

    def __init__(
        self,
        source: PackedSource,
        stream: int,
        start: Position,
        cursor: dict[str, Any],
        records: Iterator[tuple[int, Any]],
        cancelled: threading.Event,
    ) -> None:
        self._dataset = source.dataset
        self._source = source.documents
        self._context = source.documents.settings.context
        self._stream = stream
        self._stream_count = source.documents.settings.stream_count
        self._epochs = EpochTracker(source.documents, start.epoch)
        self._sequence_position = start.offset
        self._document_position: int = cursor.get("document", 0)
        self._used_token_count: int = cursor.get("token", 0)
        self._read_token_count = 0
        self._documents: deque[_Document] = deque()
        self._tokenize = source.dataset.tokenize
        if self._tokenize and self._source.has_user_code and get_rules_version() >= 3:
            self._tokenize = partial(call_with_copy, self._tokenize)
        self._records = records
        self._cancelled = cancelled
        self._buffer = array("q")
        self._has_no_tokens = False
        self._fill_buffer(1)
        has_read_document = self._document_position > cursor.get("document", 0)
        if cursor.get("digest") and has_read_document and self.get_cursor() != cursor:
            if not self._context.is_input_changed:
                raise MismatchError(
                    f"the tokens of this rank's document {cursor['document']} differ from the "
                    "checkpoint's: tokenize has changed or is not deterministic. --allow-change "
                    f"dataset continues at token {cursor['token']} of the new tokens, which may "
                    "skip or repeat a part of that document"
                )
            # If the document has become empty, the buffer holds a later one.
            is_buffered = self._documents and self._documents[0].position == cursor["document"]
            token_count = len(self._buffer) if is_buffered else 0
            self._used_token_count = min(self._used_token_count, token_count)
        del self._buffer[: self._used_token_count]
        self._fill_buffer(self._dataset.sequence_length)

    def get_epoch(self) -> int:
        if self._has_no_tokens and not self._documents:
            return _UNLIMITED_EPOCH  # It must not hold back the epoch of the other streams.
        position = self._documents[0].position if self._documents else self._document_position
        return self._epochs.get_epoch(position * self._stream_count + self._stream)

    def get_cursor(self) -> object:
        if not self._documents:
            return {"document": self._document_position}
        document = self._documents[0]
        offset = self._used_token_count - (document.end - len(document.tokens))
        return {"document": document.position, "token": offset, "digest": document.compute_digest()}

    def is_exhausted(self) -> bool:
        return len(self._buffer) < (
            self._dataset.sequence_length if self._dataset.pad_token is None else 1
        )

    def read_chunk(self, count: int) -> Chunk:
        epoch = self.get_epoch()
        ids, tokens = self.read_sequences(count)
        sequences = np.frombuffer(tokens, np.int64).reshape(-1, self._dataset.sequence_length)
        return np.array(ids, np.int64), [epoch] * len(ids), sequences

    def read_sequences(self, count: int) -> tuple[range, "array[int]"]:
        """Advance by `count` positions, and return the ids and tokens at them."""
        length, pad_token = self._dataset.sequence_length, self._dataset.pad_token
        self._fill_buffer((count + 1) * length)
        token_count = min(count * length, len(self._buffer))
        if pad_token is None:
            token_count -= token_count % length
        tokens = self._buffer[:token_count]
        del self._buffer[:token_count]
        self._used_token_count += token_count
        while self._documents and self._documents[0].end <= self._used_token_count:
            self._documents.popleft()
        if pad_token is not None:
            tokens.extend([pad_token] * (-token_count % length))
        first_id = self._sequence_position * self._stream_count + self._stream
        self._sequence_position += count
        end_id = first_id + len(tokens) // length * self._stream_count
        return range(first_id, end_id, self._stream_count), tokens

    def _fill_buffer(self, token_count: int) -> None:
        empty_count = 0
        while len(self._buffer) < token_count and (item := next(self._records, None)):
            if self._cancelled.is_set():
                raise CancelledError
            tokens = self._tokenize_record(*item)
            if not self._read_token_count and tokens != self._tokenize_record(*item):
                raise UsageError(
                    f"tokenize returned different tokens in two calls for record id {item[0]}; "
                    "a resume needs a deterministic function"
                )
            empty_count = 0 if tokens else empty_count + 1
            if tokens:
                self._buffer += tokens
                self._read_token_count += len(tokens)
                self._documents.append(
                    _Document(self._document_position, tokens, self._read_token_count)
                )
            elif (
                empty_count % _MIN_EMPTY_DOCUMENTS == 0
                and empty_count > 2 * self._source.find_end(1)
            ):
                self._end_stream(empty_count)
                return
            self._document_position += 1

    def _end_stream(self, empty_count: int) -> None:
        """Without a shuffle, a stream may get the same few documents in every epoch."""
        settings = self._source.settings
        if self._stream_count == 1 or settings.seed is not None:
            raise DataError(f"tokenize returned no tokens for {empty_count} consecutive records")
        cause = (
            f"with shuffle=False, stream {self._stream} of {self._stream_count} gets only "
            "documents without tokens"
        )
        if settings.share != 1:
            raise DataError(f"{cause}, and a mix needs its sequences; remove them, or shuffle")
        logger.warning("%s, so the batches lack its sequences", cause)
        # A resume then reads the same empty documents again, and gets the same cursor.
        self._document_position -= empty_count - 1
        self._records, self._has_no_tokens = iter(()), True

    def _tokenize_record(self, record_id: int, record: Any) -> "array[int]":
        if record_id < 0:  # The record was skipped.
            return array("q")
        if self._tokenize is not None:
            try:
                # The first record is tokenized twice, and tokenize may modify its argument.
                record = record if self._read_token_count else copy.deepcopy(record)
                record = call_user_code(self._tokenize, record, is_tokenizer=True)
            except Exception as error:
                error.add_note(f"in tokenize of record id {record_id}")
                raise
        try:
            tokens = _convert_tokens(record)
        except (TypeError, ValueError, OverflowError) as error:
            raise DataError(
                f"tokenize must return a flat sequence of integers; record id {record_id} gave "
                f"{record!r:.200}"
            ) from error
        if tokens and self._dataset.separator_token is not None:
            tokens.append(self._dataset.separator_token)
        return tokens


def _generate_chunks(
    source: MixedSource, start: Position, end: float, cancelled: threading.Event
) -> Iterator[Chunk | None]:
    """None follows the last epoch."""
    position = start.offset
    stream = source.create_stream(start, None, cancelled)
    while position < end:
        with read_for_packing():
            chunk = stream.read_chunk(int(min(_READ_DOCUMENTS, end - position)))
        position += len(chunk[0])
        yield chunk
    yield None


def _generate_records(chunks: Iterator[Chunk | None], depth: int) -> Iterator[tuple[int, Any]]:
    """The thread ends when the stream, which has the only reference to the result, is freed."""
    with closing(Prefetcher(chunks, depth, threading.Event())) as prefetcher:
        while chunk := prefetcher.fetch_item():
            yield from list_documents(chunk)


def list_documents(chunk: Chunk) -> list[tuple[int, Any]]:
    """Return (id, record) pairs. A skipped record has a negative id."""
    ids, _, records = chunk
    valid_records = iter(list_records(records, int(np.count_nonzero(ids >= 0))))
    return [(index, next(valid_records) if index >= 0 else None) for index in ids.tolist()]


def _convert_tokens(values: Any) -> "array[int]":
    if isinstance(values, list):
        return array("q", values)
    tokens = np.asarray(memoryview(values) if isinstance(values, bytes) else values)
    if tokens.ndim != 1 or (len(tokens) and tokens.dtype.kind not in "iu"):
        raise TypeError(f"got shape {tokens.shape} and dtype {tokens.dtype}")
    return array("q", tokens.astype(np.int64, copy=False).tobytes())
