"""Writes logged values as JSON Lines, CSV or TensorBoard events."""

import csv
import json
import math
import time
from collections.abc import Iterable
from itertools import groupby
from pathlib import Path
from typing import Any, Protocol, TextIO

import msgspec

from stepmark.errors import UsageError
from stepmark.protocol.metric_records import MetricRecord

Rows = Iterable[tuple[int, MetricRecord]]
EVENT_FILE_NAME = "events.out.tfevents.{time:.0f}.stepmark"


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
            (record.step, rank, unix_time, name, value)
            for rank, record in rows
            for unix_time in [f"{record.unix_time:.3f}"]
            for name, value in record.values.items()
        )
        self._stream.flush()


class TensorBoardWriter:
    """Writes one run for each rank. It replaces the files of an earlier call."""

    def __init__(self, directory: Path) -> None:
        try:
            from tensorboard.compat.proto.event_pb2 import Event
        except ImportError:
            raise UsageError(
                "--format tensorboard needs TensorBoard; install tensorboard"
            ) from None
        self._directory, self._create_event = directory, Event
        self._paths: dict[int, Path] = {}
        directory.mkdir(parents=True, exist_ok=True)
        for path in directory.glob("rank-*/events.out.tfevents.*.stepmark"):
            path.unlink()

    def write_rows(self, rows: Rows) -> None:
        from tensorboard.summary.writer.record_writer import RecordWriter

        for rank, group in groupby(rows, lambda row: row[0]):
            is_new = rank not in self._paths
            with self._get_path(rank).open("ab") as file:
                writer = RecordWriter(file)
                if is_new:
                    version = self._create_event(file_version="brain.Event:2")
                    writer.write(version.SerializeToString())
                for _, record in group:
                    writer.write(self._encode_event(record))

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
