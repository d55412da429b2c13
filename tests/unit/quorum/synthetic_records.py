"""Records with random objects, on 16 distinct sets of holders."""

from stepmark.quorum.record import (
    Checkpoint,
    ObjectKey,
    OutputSegment,
    Part,
    Share,
    StoredObject,
    Version,
)
from tests.records import build_record

FIRST_NODE_ID = 1 << 60
SEGMENT_BYTES = 100


def create_record(world_size):
    return build_record(7, Version(1, 1), world_size, (FIRST_NODE_ID,))


def create_object(key, rng, holder_count=10):
    start, rotation = FIRST_NODE_ID + rng.randrange(16), rng.randrange(holder_count)
    holders = tuple(start + (index + rotation) % holder_count for index in range(holder_count))
    return StoredObject(key, SEGMENT_BYTES, rng.randbytes(16), holder_count - 2, holders)


def add_checkpoint(record, rng, holder_count=10):
    step, attempt = record.get_committed_step() + 1, record.index.next_attempt
    parts, outputs = [], dict(record.outputs)
    for rank in range(record.world_size):
        base = create_object(ObjectKey(1, attempt, rank, "part"), rng, holder_count)
        output = create_object(ObjectKey(1, attempt, rank, "output"), rng, holder_count)
        parts.append(Part(base.size, base.digest, base, output_size=step * SEGMENT_BYTES))
        segment = OutputSegment((step - 1) * SEGMENT_BYTES, SEGMENT_BYTES, output)
        outputs[rank] = (*outputs.get(rank, ()), segment)
    base, delta = (create_object(ObjectKey(1, attempt, rank, "share"), rng) for rank in range(2))
    shared = ((Share(base.size, base.digest, base, delta, b"\x01"),),)
    checkpoints = (
        *record.checkpoints,
        Checkpoint(step, 1, attempt, 0.0, tuple(parts), shared=shared),
    )
    return record.replace_index(checkpoints=checkpoints, outputs=outputs, next_attempt=attempt + 1)


def repair_objects(record, rng, count):
    keys = [stored.key for stored in rng.sample(list(record.iterate_objects()), count)]
    replacements = {
        key: create_object(key._replace(attempt=record.index.next_attempt + index), rng)
        for index, key in enumerate(keys)
    }
    return record.replace_objects(replacements).replace_index(
        next_attempt=record.index.next_attempt + count
    )
