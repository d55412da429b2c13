"""A record's checkpoints and outputs survive their conversion into manifest files."""

import random

import pytest
from msgspec.structs import replace

from stepmark.quorum.envelope import decode_envelope, encode_envelope
from stepmark.quorum.manifests.catalog import EMPTY_CATALOG, build_catalog
from stepmark.quorum.manifests.replication import StorageSet
from stepmark.quorum.record import ControlRecord, create_gap
from tests.simulation.manifest_checker import load_catalog
from tests.unit.quorum.synthetic_records import add_checkpoint, create_record, repair_objects


def count_new_bytes(catalog, previous):
    return sum(len(catalog.files[digest]) for digest in catalog.files.keys() - previous.files)


@pytest.mark.parametrize(("seed", "world_size"), [(0, 1), (1, 3), (2, 40), (3, 1030)])
def test_every_history_is_read_back_from_its_files(seed, world_size):
    rng = random.Random(seed)
    record, catalog = add_checkpoint(create_record(world_size), rng), EMPTY_CATALOG
    for _ in range(15 if world_size > 1000 else 150):
        checkpoints, index = list(record.checkpoints), rng.randrange(len(record.checkpoints))
        match rng.choice(["add", "add", "repair", "repair", "pin", "retire", "rollback", "gap"]):
            case "add":
                record = add_checkpoint(record, rng)
            case "repair":
                record = repair_objects(record, rng, rng.randint(1, 2))
            case "pin":
                checkpoints[index] = replace(checkpoints[index], pinned=True, is_milestone=True)
                record = record.replace_index(checkpoints=tuple(checkpoints))
            case "retire":
                record = record.replace_index(checkpoints=record.checkpoints[-3:])
            case "rollback":
                record = record.truncate_history(checkpoints[index].step)
            case "gap":
                record = record.replace_index(outputs=record.outputs | {0: (create_gap(0, 0, 5),)})
        catalog = build_catalog(record, catalog)
        encoded = encode_envelope(catalog.create_replicated_record(record))
        replicated = decode_envelope(encoded, ControlRecord)
        loaded = load_catalog(replicated.catalog.digest, dict(catalog.files))
        assert loaded.resolve_record(replicated) == record
        assert len(encoded) < 1000
        assert max(map(len, [*catalog.checkpoint_chains, *catalog.output_chains])) <= 8
        catalog = rng.choice([catalog, loaded])


def test_pin_and_repair_write_no_manifest_again():
    rng, record = random.Random(0), create_record(1000)
    for _ in range(5):
        record = add_checkpoint(record, rng)
    catalog = build_catalog(record, EMPTY_CATALOG)
    assert build_catalog(record.replace_launch(finished=True), catalog) is catalog
    pinned = record.replace_index(
        checkpoints=tuple(replace(c, pinned=True) for c in record.checkpoints)
    )
    assert count_new_bytes(build_catalog(pinned, catalog), catalog) < 300
    assert count_new_bytes(build_catalog(repair_objects(record, rng, 4), catalog), catalog) < 3000


def test_wide_code_enlarges_only_the_tables_of_holder_sets():
    def measure_files(holder_count):
        record = add_checkpoint(create_record(4096), random.Random(0), holder_count)
        return count_new_bytes(build_catalog(record, EMPTY_CATALOG), EMPTY_CATALOG)

    file_count, set_count, bytes_per_node_id = 5, 16, 9
    assert measure_files(40) - measure_files(3) < file_count * set_count * 40 * bytes_per_node_id


def test_replicated_record_does_not_pass_for_one_without_objects():
    record = add_checkpoint(create_record(2), random.Random(0))
    replicated = build_catalog(record, EMPTY_CATALOG).create_replicated_record(record)
    assert replicated.get_committed_step() == 1
    with pytest.raises(RuntimeError, match="are in its manifest files"):
        list(replicated.iterate_objects())


@pytest.mark.parametrize(
    ("holders", "expected"),
    [
        ({0, 10, 11}, False),
        ({0, 1, 2, 3, 10, 11}, False),
        ({0, 1, 2, 3, 10, 11, 99}, False),
        (set(range(10)), False),
        ({1, 2, 3, 4, 5, 6, 11}, True),
    ],
)
def test_files_need_a_majority_of_all_nodes_in_two_of_three_domains(holders, expected):
    storage = StorageSet(dict(enumerate("aaaaaaaaaabc")))
    record = create_record(1).replace_membership(voters=(0, 10, 11), node_names=storage.domains)
    assert storage.is_durable(record, holders) == expected
