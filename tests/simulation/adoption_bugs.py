"""Planted bugs in the adoption of an open attempt. See planted_bugs.py."""

import dataclasses
from contextlib import contextmanager
from unittest.mock import patch

from msgspec.structs import replace

from stepmark.coordinator.checkpoint.attempt import CheckpointAttempt
from stepmark.coordinator.checkpoint.checkpoints import Checkpoints
from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.quorum.record import ControlRecord


def plant_unverified_adoption():
    """The new generation reads back only what it has uploaded itself."""
    original = CheckpointAttempt.list_objects

    def list_objects(attempt):
        return [stored for stored in original(attempt) if stored.key[0] == attempt._generation]

    return patch.object(CheckpointAttempt, "list_objects", list_objects)


@contextmanager
def plant_unacknowledged_adoption():
    """A rank that has begun its upload counts as durable, on the holders of another rank."""
    original = Checkpoints.get_open_attempt

    def get_open_attempt(checkpoints, record, reports):
        attempt = original(checkpoints, record, reports)
        durable, part = dict(attempt.reports), attempt.get_part(min(attempt.reports))
        for rank in set(range(len(reports))) - durable.keys():
            upload, key = reports[rank].upload, part.base.key._replace(rank=rank)
            size = upload.snapshot.output_size - upload.snapshot.output_offset
            output = replace(part.output, offset=upload.snapshot.output_offset, size=size)
            prepared = replace(part, base=replace(part.base, key=key), delta=None, output=output)
            durable[rank] = replace(reports[rank], upload=replace(upload, prepared=prepared))
        return dataclasses.replace(attempt, reports=durable)

    with (
        patch.object(Checkpoints, "get_open_attempt", get_open_attempt),
        plant_unverified_adoption(),
    ):
        yield


@contextmanager
def plant_stale_adoption():
    """The leader keeps offering an attempt, and the write-back accepts any."""
    original, attempts = Checkpoints.get_open_attempt, []

    def get_open_attempt(*arguments):
        attempts.append(original(*arguments))
        return attempts[0]

    with (
        patch.object(Checkpoints, "get_open_attempt", get_open_attempt),
        patch.object(ControlRecord, "may_adopt_attempt", lambda *_: True),
    ):
        yield


def plant_adoption_without_output():
    original = CheckpointAttempt.add_checkpoint

    def add_checkpoint(attempt, record, *arguments):
        updated = original(attempt, record, *arguments)
        outputs = {
            rank: tuple(s for s in segments if s.stored.key[:2] != record.index.adopted_attempt)
            for rank, segments in updated.outputs.items()
        }
        return updated.replace_index(outputs=outputs)

    return patch.object(CheckpointAttempt, "add_checkpoint", add_checkpoint)


@contextmanager
def plant_degraded_adoption():
    """An object is adopted as it is, if it can be decoded."""
    with (
        patch.object(StorageMap, "may_reuse", lambda storage, o: storage.get_redundancy(o) >= 0),
        plant_unverified_adoption(),
    ):
        yield


def plant_collected_adoption():
    original = ControlRecord.is_attempt_resolved

    def is_attempt_resolved(record, *attempt):
        return original(record.replace_index(adopted_attempt=None), *attempt)

    return patch.object(ControlRecord, "is_attempt_resolved", is_attempt_resolved)


ADOPTION_BUGS = {
    "unverified_adoption": plant_unverified_adoption,
    "unacknowledged_adoption": plant_unacknowledged_adoption,
    "stale_adoption": plant_stale_adoption,
    "adoption_without_output": plant_adoption_without_output,
    "degraded_adoption": plant_degraded_adoption,
    "collected_adoption": plant_collected_adoption,
}
