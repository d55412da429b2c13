"""Writes logged values as JSON Lines, CSV or TensorBoard events."""

import csv
import json
import math
import os
import time
from collections.abc import Iterable
from itertools import chain, groupby
from pathlib import Path
from typing import Any, Protocol, TextIO

import msgspec

from stepmark.errors import UsageError
from stepmark.protocol.metric_records import MetricRecord

Rows = Iterable[tuple[int, MetricRecord]]
EVENT_FILE_NAME = "events.out.tfevents.{time:.6f}.stepmark"
FILE_VERSION = "brain.Event:2"
EMPTY_FILE_SECONDS = 3600.0
"""A replaced file stays this long: TensorBoard never advances from one that has been deleted."""


class MetricWriter(Protocol):
    def write_rows(self, rows: Rows) -> None:
        """A reader of the destination sees the rows once this returns."""


class JsonLinesWriter:
    """One object for each call of `log`. NaN and the infinities are written as `json` does."""

    def __init__(self, stream: TextIO) -> None:
        self._stream = stream

    def write_rows(self, rows: Rows) -> None:
        encode, write = msgspec.json.Encoder().encode, self._stream.write
        for rank, record in rows:
            row = {"step": record.step, "rank": rank, "unix_time": record.unix_time} | record.values
            if all(map(math.isfinite, record.values.values())):
                write(f"{encode(row).decode()}\n")
            else:  # msgspec would write null.
                write(f"{json.dumps(row, separators=(',', ':'), ensure_ascii=False)}\n")
        self._stream.flush()


class CsvWriter:
    """One row for each value, because a later step may log a new name."""

    def __init__(self, stream: TextIO) -> None:
        self._stream, self._writer = stream, csv.writer(stream, lineterminator="\n")
        self._writer.writerow(("step", "rank", "unix_time", "name", "value"))

    def write_rows(self, rows: Rows) -> None:
        self._writer.writerows(
            (record.step, rank, unix_time, _quote_formula(name), value)
            for rank, record in rows
            for unix_time in [f"{record.unix_time:.3f}"]
            for name, value in record.values.items()
        )
        self._stream.flush()


def _quote_formula(name: str) -> str:
    """A spreadsheet takes a cell for text after an apostrophe. Removing one restores any name."""
    return f"'{name}" if name.lstrip().startswith(("=", "+", "-", "@", "'")) else name


class TensorBoardWriter:
    """Writes one run for each rank. It replaces the files of an earlier call."""

    def __init__(self, directory: Path) -> None:
        try:
            from tensorboard.compat.proto.event_pb2 import Event, SessionLog
        except ImportError:
            raise UsageError(
                "--format tensorboard needs TensorBoard; install tensorboard"
            ) from None
        self._directory, self._create_event = directory, Event
        # TensorBoard discards a run's points from a start on, but ignores the run's first start.
        start = Event(step=0, session_log=SessionLog(status=SessionLog.START))
        self._header = [
            e.SerializeToString() for e in (Event(file_version=FILE_VERSION), start, start)
        ]
        self._paths: dict[int, Path] = {}
        directory.mkdir(parents=True, exist_ok=True)
        for path in list(directory.glob("rank-*/events.out.tfevents.*.stepmark")):
            if (status := path.stat()).st_size:
                os.truncate(path, 0)
            elif time.time() - status.st_mtime > EMPTY_FILE_SECONDS:
                path.unlink()
            if (rank := path.parent.name.removeprefix("rank-")).isdecimal():
                self._append_events(int(rank), ())  # The rank may have no point left.

    def write_rows(self, rows: Rows) -> None:
        for rank, group in groupby(rows, lambda row: row[0]):
            self._append_events(rank, (self._encode_event(record) for _, record in group))

    def _append_events(self, rank: int, events: Iterable[bytes]) -> None:
        from tensorboard.summary.writer.record_writer import RecordWriter

        header = [] if rank in self._paths else self._header
        with self._get_path(rank).open("ab") as file:
            writer = RecordWriter(file)
            for event in chain(header, events):
                writer.write(event)

    def _get_path(self, rank: int) -> Path:
        """A running TensorBoard reads a file with a later name from its start."""
        if rank not in self._paths:
            (directory := self._directory / f"rank-{rank}").mkdir(exist_ok=True)
            self._paths[rank] = directory / EVENT_FILE_NAME.format(time=time.time())
        return self._paths[rank]

    def _encode_event(self, record: MetricRecord) -> Any:
        event = self._create_event(step=record.step, wall_time=record.unix_time)
        for name, value in record.values.items():
            event.summary.value.add(tag=name, simple_value=value)
        return event.SerializeToString()
