"""Loader(global_batch_size=...) at every worker count, compared with global_order.py."""

import hashlib
import itertools
import random
import tracemalloc
from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stepmark.data import (
    BinaryDataset,
    GeneratedDataset,
    JsonlDataset,
    Loader,
    MixedDataset,
    PackedDataset,
)
from stepmark.data.batch_size import choose_stream_count
from stepmark.data.global_batches import shared_reads
from stepmark.data.index import indexing
from stepmark.data.order import lanes
from stepmark.data.resizing import check_resizable, list_cursor_ranks, merge_cursors
from stepmark.data.step_range import RangeSource
from stepmark.errors import DataError, MismatchError, UsageError
from tests.unit.data import global_order
from tests.unit.data.support import (
    FORMATS,
    ThreadGroup,
    create_context,
    read_batches,
    record_read_sizes,
    write_dataset,
)

SHARD_SIZES = [300, 0, 3, 1, 150, 0, 41, 500, 9]


@pytest.fixture(autouse=True)
def use_small_blocks(monkeypatch):
    monkeypatch.setattr(indexing, "MIN_BLOCK_BYTES", 128)


def create_numbers(shard_sizes):
    return GeneratedDataset(lambda ids: ids * 10, shard_sizes=shard_sizes)


def describe_datasets(loader):
    """Return the blocks and parameters of an open loader's datasets, for the reference."""
    datasets = []
    for source in loader._get_schedule().source.list_epoch_sources():
        blocks, runs = source.layout.block_starts.tolist(), source.layout.sequential_runs
        blocks, runs = (
            starts and list(itertools.starmap(range, itertools.pairwise(starts)))
            for starts in (blocks, None if runs is None else runs.tolist())
        )
        datasets.append(
            global_order.ReferenceDataset(blocks, source.window_blocks, source.lane_count, runs)
        )
    return datasets


def run_job(create_loader, directory, world_sizes, step_counts=()):
    """Run `step_counts` steps with each of `world_sizes`, and the rest with the last one.

    Return (epoch, ids, records) of each step's concatenated batch, and the reference's datasets.
    """
    steps, cursors, fingerprint = [], None, {}
    for world_size, step_count in itertools.zip_longest(world_sizes, step_counts):

        def run_rank(context, cursors=cursors, fingerprint=fingerprint, step_count=step_count):
            loader, cursor, batches = create_loader(), None, []
            loader.open(replace(context, saved_fingerprint=fingerprint))
            if cursors:
                check_resizable(fingerprint, context.world_size)
                sizes = context.rank, context.world_size, len(cursors)
                cursor = merge_cursors([cursors[old] for old in list_cursor_ranks(*sizes)], *sizes)
            loader.start(len(steps), cursor)
            while len(steps) + len(batches) < loader.get_step_count():
                if len(batches) == step_count:
                    break
                batch = loader.fetch_batch()
                batches.append((batch.epoch, batch.ids.tolist(), list(batch.records)))
            loader.close()
            return batches, loader.get_cursor(), loader

        results = ThreadGroup([directory / "cache"] * world_size).run_ranks(run_rank)
        ranks, cursors, loaders = zip(*results, strict=True)
        assert fingerprint in ({}, loaders[0].get_fingerprint())
        fingerprint = loaders[0].get_fingerprint()
        for batches in zip(*ranks, strict=True):
            epochs, ids, records = zip(*batches, strict=True)
            assert len(set(epochs)) == 1
            steps.append((epochs[0], [*itertools.chain(*ids)], [*itertools.chain(*records)]))
    return steps, describe_datasets(loaders[0])


def list_divisors(number):
    return [count for count in range(1, number + 1) if number % count == 0]


def draw_resizes(generator, stream_count, max_steps):
    world_sizes = generator.choices(list_divisors(stream_count), k=3)
    return world_sizes, [generator.randint(0, max_steps) for _ in world_sizes[1:]]


@pytest.mark.parametrize("suffix", FORMATS)
@pytest.mark.parametrize("shuffle_blocks", [None, 6, 64])
def test_every_format_has_the_reference_order_at_every_worker_count(
    tmp_path, monkeypatch, suffix, shuffle_blocks
):
    if shuffle_blocks:
        monkeypatch.setattr(lanes, "_MAX_UNIFORM_RECORDS", 0)
        monkeypatch.setattr(lanes, "_MIN_LANE_LENGTH", 4)
    write_dataset(tmp_path, suffix, SHARD_SIZES)

    def create_loader(**options):
        dataset = FORMATS[suffix][1](tmp_path / f"*.{suffix}")
        options |= {"epochs": 2, "seed": 5, "shuffle_blocks": shuffle_blocks}
        return Loader(dataset, global_batch_size=24, stream_count=12, **options)

    for world_sizes, step_counts, options in [
        ([1], [], {}),
        ([12], [], {}),
        ([4, 3, 6, 2], [13, 31, 17], {}),
        ([2, 3], [70], {"max_window_bytes": 3000}),
    ]:
        steps, [dataset] = run_job(
            lambda options=options: create_loader(**options), tmp_path, world_sizes, step_counts
        )
        assert [step[:2] for step in steps] == global_order.list_batches(dataset, 5, 2, 24, 12)
        assert all(list(map(FORMATS[suffix][2], records)) == ids for _, ids, records in steps)
    for epoch in range(2):
        ids = [record_id for step in steps if step[0] == epoch for record_id in step[1]]
        assert sorted(ids) == list(range(sum(SHARD_SIZES)))


@settings(derandomize=True, deadline=None, max_examples=25)
@given(
    shard_sizes=st.lists(st.sampled_from([0, 1, 2, 7, 40, 333]), min_size=1, max_size=12).filter(
        sum
    ),
    stream_count=st.sampled_from([1, 2, 6, 7, 12]),
    stream_batch_size=st.integers(1, 5),
    shuffle_blocks=st.sampled_from([None, 1, 2, 5]),
    seed=st.none() | st.integers(0, 99),
    generator=st.randoms(use_true_random=True),
)
def test_resized_job_has_the_reference_order(
    tmp_path_factory, shard_sizes, stream_count, stream_batch_size, shuffle_blocks, seed, generator
):
    size = stream_count * stream_batch_size

    def create_loader():
        return Loader(
            create_numbers(shard_sizes),
            global_batch_size=size,
            stream_count=stream_count,
            epochs=3,
            shuffle=seed is not None,
            seed=seed or 0,
            shuffle_blocks=shuffle_blocks,
        )

    resizes = draw_resizes(generator, stream_count, 2 * sum(shard_sizes) // size)
    steps, [dataset] = run_job(create_loader, tmp_path_factory.getbasetemp(), *resizes)
    expected = global_order.list_batches(dataset, seed, 3, size, stream_count)
    assert steps == [(epoch, ids, [10 * i for i in ids]) for epoch, ids in expected]


def create_mix_case(directory, seed):
    """Return a function that creates a random mix, its weights, and the Loader's arguments."""
    generator, constructors = random.Random(seed), []
    for index in range(generator.randint(1, 4)):
        sizes = [generator.choice([1, 5, 60]), *generator.choices([0, 1, 30, 200], k=3)]
        suffix = generator.choice(["jsonl", "jsonl.gz", "generated"][: 2 + seed % 2])
        if suffix == "generated":
            constructors.append(
                lambda sizes=sizes: GeneratedDataset(np.ndarray.tolist, shard_sizes=sizes)
            )
        else:
            (path := directory / str(index)).mkdir()
            write_dataset(path, suffix, sizes)
            constructors.append(lambda path=path: JsonlDataset(path / "*"))
    weights = [generator.choice([1, 2, 0.37, 5]) for _ in constructors]
    stream_count = generator.choice([4, 6, 12])
    options = {
        "global_batch_size": stream_count * generator.randint(1, 3),
        "stream_count": stream_count,
        "seed": seed,
        "epochs": 2,
        "shuffle_blocks": generator.choice([None, 2, 4]),
        "max_window_bytes": generator.choice([2000, 2**29]),
    }
    resizes = draw_resizes(generator, stream_count, 25)
    return (
        lambda: MixedDataset([create() for create in constructors], weights),
        weights,
        options,
        resizes,
    )


@pytest.mark.parametrize("seed", range(16))
def test_resized_mix_has_the_reference_order_and_transform_draws(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(lanes, "_MIN_LANE_LENGTH", 2)
    create_mix, weights, options, resizes = create_mix_case(tmp_path, seed)

    def create_loader():
        return Loader(create_mix(), transform=lambda record, rng: (record, rng.random()), **options)

    steps, datasets = run_job(create_loader, tmp_path, *resizes)
    size, stream_count = options["global_batch_size"], options["stream_count"]
    records, ends = global_order.list_mix_records(datasets, weights, seed, 2, stream_count, size)
    assert len(steps) == -(-ends[-1] // size)
    draws = {}
    for step, (epoch, ids, results) in enumerate(steps):
        own = records[step * size : (step + 1) * size]
        expected = [
            record for stream in range(stream_count) for record in own[stream::stream_count]
        ]
        assert (epoch, ids) == (step * size >= ends[0], [record_id for record_id, _ in expected])
        assert [record for record, _ in results] == [i // len(weights) for i in ids]
        draws |= zip(expected, (draw for _, draw in results), strict=True)
    assert len(set(draws.values())) == len(draws) == len(steps) * size
    assert steps == run_job(create_loader, tmp_path, [1])[0]


def tokenize_number(number):
    """Some documents are empty, and the lengths depend on the block, so streams drift apart."""
    return [number] * ((number * 7) % 5 + 6 * (number // 40 % 2))


@pytest.mark.parametrize("seed", range(12))
def test_resized_packing_has_the_reference_tokens(tmp_path, seed):
    create_mix, weights, options, resizes = create_mix_case(tmp_path, seed)
    ending = {"pad_token": -2} if seed % 3 else {"drop_remainder": True}

    def create_loader():
        packed = PackedDataset(create_mix(), 8, tokenize_number, separator_token=-1, **ending)
        return Loader(packed, prefetch=[None, 0, 3][seed // 4], **options)

    steps, datasets = run_job(create_loader, tmp_path, *resizes)
    stream_count = options["stream_count"]
    records, _ = global_order.list_mix_records(datasets, weights, seed, 2, stream_count)
    expected = {}
    for stream in range(stream_count):
        documents = (tokenize_number(i // len(weights)) for i, _ in records[stream::stream_count])
        tokens = [token for document in documents if document for token in [*document, -1]]
        tokens += [-2] * (-len(tokens) % 8) if seed % 3 else []
        for position in range(len(tokens) // 8):
            expected[position * stream_count + stream] = tokens[8 * position : 8 * position + 8]
    size = options["global_batch_size"]
    assert len(steps) == max(expected) // size + 1
    for step, (_, ids, sequences) in enumerate(steps):
        own = sorted(range(step * size, (step + 1) * size), key=lambda i: i % stream_count)
        assert ids == [i for i in own if i in expected]
        assert [sequence.tolist() for sequence in sequences] == [expected[i] for i in ids]
    assert [step[0] for step in steps] == [
        step[0] for step in run_job(create_loader, tmp_path, [1])[0]
    ]


def test_resized_mix_of_packed_datasets_continues_each_of_them(tmp_path):
    def create_loader():
        documents = GeneratedDataset(np.ndarray.tolist, shard_sizes=[90, 0, 7])
        packed = [PackedDataset(documents, 4, tokenize_number, separator_token=-s) for s in (1, 2)]
        rows = GeneratedDataset(lambda ids: np.tile(ids[:, None], 4), record_count=50)
        mix = MixedDataset([packed[0], rows, packed[1]], [3, 1, 2])
        return Loader(mix, global_batch_size=12, stream_count=6, epochs=None, max_steps=90)

    steps, datasets = run_job(create_loader, tmp_path, [2, 3, 1, 6], [13, 1, 40])
    for index in (0, 2):
        seed = global_order.derive_key("dataset", 0, index)
        records, _ = global_order.list_mix_records([datasets[index]], [1], seed, 9, 6)
        for stream in range(6):
            documents = filter(None, (tokenize_number(i) for i, _ in records[stream::6]))
            expected = [token for document in documents for token in [*document, -1 - index // 2]]
            pairs = [
                pair
                for step in steps
                for pair in list(zip(*step[1:], strict=True))[2 * stream :][:2]
            ]
            tokens = [token for i, row in pairs if i % 3 == index for token in row.tolist()]
            assert len(tokens) > 200
            assert tokens == expected[: len(tokens)]


def test_order_of_a_stored_job_is_unchanged(tmp_path, monkeypatch):
    """The reference takes the default numbers of blocks and lanes from the loader."""
    monkeypatch.undo()
    for index in range(40):
        np.zeros((600 + 7 * index, 1024), np.uint8).tofile(tmp_path / f"{index:02}.bin")
    datasets = [BinaryDataset(tmp_path / "*.bin", 1024), create_numbers([10**9, 5, 10**7])]
    digest = hashlib.sha256()
    for dataset in (*datasets, MixedDataset(datasets, [1, 20])):
        loader = Loader(dataset, global_batch_size=96, seed=3, max_steps=20)
        digest.update(np.concatenate([batch.ids for batch in loader]).astype("<i8"))
    assert digest.hexdigest()[:16] == "ab154a8daefe2ee9"


def test_last_batches_of_the_ranks_differ_by_at_most_one_record(tmp_path):
    for world_size in (2, 3, 4, 12):
        loaders = [
            Loader(create_numbers([2 * 48 + 13]), global_batch_size=48) for _ in range(world_size)
        ]
        for rank, loader in enumerate(loaders):
            loader.open(create_context(tmp_path, rank, world_size))
        sizes = [len(read_batches(loader)[-1][2]) for loader in loaders]
        assert sum(sizes) == 13
        assert max(sizes) - min(sizes) <= 1


@pytest.mark.parametrize("max_window_bytes", [1500, 2**29])
def test_malformed_record_affects_only_its_own_batch(tmp_path, max_window_bytes):
    lines = [b"{" if index in (17, 400, 401) else b"%d" % index for index in range(900)]
    for name, content in [("bad", lines), ("good", [b"0" if x == b"{" else x for x in lines])]:
        (tmp_path / f"{name}.jsonl").write_bytes(b"\n".join(content))

    def create_loader(name, **options):
        dataset = JsonlDataset(tmp_path / f"{name}.jsonl")
        options |= {"shuffle_blocks": 8, "max_window_bytes": max_window_bytes}
        return Loader(dataset, global_batch_size=6, **options)

    all_ids = [step[1] for step in run_job(lambda: create_loader("good"), tmp_path, [1])[0]]
    expected = [[i for i in ids if lines[i] != b"{"] for ids in all_ids]
    steps, _ = run_job(lambda: create_loader("bad", skip_malformed=True), tmp_path, [1, 3], [70])
    assert [step[1:] for step in steps] == [(ids, ids) for ids in expected]
    batches = []
    with pytest.raises(DataError, match="expected one JSON value per line"):
        batches.extend(batch.records for batch in create_loader("bad"))
    assert batches == list(itertools.takewhile(lambda ids: len(ids) == 6, expected))


def write_binary_files(directory, file_count, file_bytes):
    for index in range(file_count):
        np.full(file_bytes, index, np.uint8).tofile(directory / f"{index:03}.bin")
    return [BinaryDataset(directory / f"{index:03}.bin", 256) for index in range(file_count)]


def test_ranks_together_read_little_more_than_the_dataset(tmp_path, monkeypatch):
    monkeypatch.setattr(indexing, "MIN_BLOCK_BYTES", 1024)
    write_binary_files(tmp_path, 5, 2**18)
    for world_size in (1, 3, 8):
        loaders = [
            Loader(BinaryDataset(tmp_path / "*.bin", 256), global_batch_size=240)
            for _ in range(world_size)
        ]
        ThreadGroup([tmp_path / "cache"] * world_size).open_loaders(loaders)
        with record_read_sizes() as sizes:
            list(map(read_batches, loaders))
        assert 5 * 2**18 <= sum(sizes) <= 5 * 2**18 * 1.02


@pytest.mark.parametrize("shuffle_blocks", [4, 4 * 64])
def test_ranks_that_outnumber_the_blocks_get_a_warning(
    tmp_path, monkeypatch, caplog, shuffle_blocks
):
    monkeypatch.setattr(shared_reads, "_MIN_DATASET_BYTES", 0)
    [dataset] = write_binary_files(tmp_path, 1, 2**17)
    dataset.get_shard_sizes()
    loader = Loader(dataset, global_batch_size=64, shuffle_blocks=shuffle_blocks)
    loader.open(replace(create_context(tmp_path, 0, 64), is_local=True))
    read_batches(loader)
    assert ("about 16 of them read each block" in caplog.text) == (shuffle_blocks == 4)


def measure_peak_bytes(loader, directory):
    """Also return the ids."""
    loader.open(create_context(directory))
    all_ids = []
    tracemalloc.start()
    try:
        loader.start(0, None)
        for _ in range(loader.get_step_count()):
            batch = loader.fetch_batch()
            assert np.array_equal(batch.records[:, 0], batch.ids % 40)
            all_ids.append(batch.ids)
        return tracemalloc.get_traced_memory()[1], np.concatenate(all_ids).tolist()
    finally:
        tracemalloc.stop()
        loader.close()


@pytest.mark.parametrize("name", ["global_batch_size", "batch_size"])
def test_memory_has_one_limit_for_all_streams_and_datasets(tmp_path, monkeypatch, name):
    monkeypatch.setattr(indexing, "MIN_BLOCK_BYTES", 2**18)
    mix = MixedDataset(write_binary_files(tmp_path, 40, 2**21), [1] * 40)
    options = {name: 1024, "max_steps": 100}
    full_bytes, expected = measure_peak_bytes(Loader(mix, **options), tmp_path)
    peak_bytes, ids = measure_peak_bytes(Loader(mix, max_window_bytes=2**23, **options), tmp_path)
    assert ids == expected
    assert peak_bytes < 3 * 2**23 < full_bytes / 2


class WrappedRecords(BinaryDataset):
    def read_records(self, ids):
        return super().read_records(ids)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="wrapper_caches_exceed_memory_limit")
def test_memory_limit_covers_wrapped_datasets(tmp_path, monkeypatch):
    monkeypatch.setattr(indexing, "MIN_BLOCK_BYTES", 2**18)
    write_binary_files(tmp_path, 40, 2**20)
    datasets = [WrappedRecords(path, 256) for path in sorted(tmp_path.glob("*.bin"))]
    options = {"global_batch_size": 1024, "max_window_bytes": 2**22, "max_steps": 5}
    loader = Loader(MixedDataset(datasets, [1] * 40), **options)
    assert measure_peak_bytes(loader, tmp_path)[0] < 3 * 2**22


def test_limited_windows_of_a_mix_with_batch_size_have_the_same_records(tmp_path):
    create_mix = create_mix_case(tmp_path, 4)[0]

    def run_mix(**options):
        def create_loader():
            return Loader(create_mix(), 5, epochs=2, shuffle_blocks=5, **options)

        return run_job(create_loader, tmp_path, [3])[0]

    assert run_mix(max_window_bytes=500) == run_mix()


@pytest.mark.parametrize(("rules_version", "expected"), [("3", 64), ("4", 10)])
def test_large_mix_of_a_new_job_has_smaller_windows(tmp_path, monkeypatch, rules_version, expected):
    monkeypatch.setattr(indexing, "MIN_BLOCK_BYTES", 2**18)
    monkeypatch.setenv("STEPMARK_RULES_VERSION", rules_version)
    loader = Loader(MixedDataset(write_binary_files(tmp_path, 1, 2**22) * 100, [1] * 100), 4)
    loader.open(create_context(tmp_path))
    assert {dataset.window_blocks for dataset in describe_datasets(loader)} == {expected}


def test_default_stream_count_supports_every_divisor_up_to_the_limit():
    for size in [1, 7, 96, 1000, 1024, 1031, 3072, 4096, 65536, 10**6]:
        stream_count = choose_stream_count(size)
        assert size % stream_count == 0
        assert all(stream_count % count == 0 for count in range(1, 1025) if size % count == 0)
    assert choose_stream_count(65536) == 1024


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({}, "pass either global_batch_size"),
        ({"batch_size": 2, "global_batch_size": 4}, "pass either global_batch_size"),
        ({"global_batch_size": 0}, "global_batch_size must be at least 1"),
        ({"batch_size": 2, "stream_count": 2}, "stream_count=2 needs global_batch_size"),
        ({"global_batch_size": 6, "stream_count": 4}, "must divide global_batch_size=6"),
    ],
)
def test_invalid_batch_arguments_are_refused(options, message):
    with pytest.raises(UsageError, match=message):
        Loader(create_numbers([5]), **options)


def test_resume_keeps_the_stream_count_when_the_batch_grows(tmp_path):
    first = Loader(create_numbers([500, 90]), global_batch_size=6)
    first.open(create_context(tmp_path))
    first.start(0, None)
    ids = [i for _ in range(11) for i in first.fetch_batch().ids.tolist()]
    context = replace(create_context(tmp_path), saved_fingerprint=first.get_fingerprint())
    with pytest.raises(MismatchError, match="no multiple of the job's stream_count=6"):
        Loader(create_numbers([500, 90]), global_batch_size=8).open(context)
    second = Loader(create_numbers([500, 90]), global_batch_size=18)
    second.open(context)
    second.start(11, first.get_cursor())
    ids += [
        i for _ in range(11, second.get_step_count()) for i in second.fetch_batch().ids.tolist()
    ]
    first.close()
    second.close()
    assert sorted(ids) == list(range(590))


def test_input_that_cannot_be_resized_is_refused_by_name(tmp_path):
    def get_fingerprint(source):
        source.open(create_context(tmp_path))
        return source.get_fingerprint()

    check_resizable(get_fingerprint(RangeSource(range(9))), 5)
    assert merge_cursors([4, 4], 0, 2, 3) == 4
    with pytest.raises(MismatchError, match=r"has batch_size=4.*global_batch_size"):
        check_resizable(get_fingerprint(Loader(create_numbers([9]), 4)), 2)
    with pytest.raises(MismatchError, match="TorchLoader"):
        check_resizable({"loader": "torchdata 1", "batch_size": "4"}, 2)
    loader = Loader(create_numbers([9]), global_batch_size=12)
    with pytest.raises(MismatchError, match=r"numbers of workers: 1, 2, 3, 4, 6, 12\."):
        check_resizable(get_fingerprint(loader), 5)
    with pytest.raises(MismatchError, match="which 5 workers cannot divide"):
        loader.open(create_context(tmp_path, 0, 5))
