"""The history in a cursor gives the batches that the loaders have really returned."""

import copy
import random
from collections import Counter, defaultdict
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from stepmark.data import GeneratedDataset, JsonlDataset, Loader, MixedDataset, PackedDataset
from stepmark.data.cursor import Cursor
from stepmark.data.history.audit import audit_cursors
from stepmark.data.history.documents import generate_document_uses, list_unsearched_steps
from stepmark.data.history.records import generate_record_uses, list_step_records
from stepmark.data.history.replay import find_period, replay_history
from stepmark.data.index import indexing
from stepmark.data.order import lanes
from stepmark.data.resizing import list_cursor_ranks, merge_cursors
from stepmark.errors import UsageError
from tests.unit.data.support import FORMATS, ThreadGroup, simulate_process_restart, write_dataset


@pytest.fixture(autouse=True)
def use_small_blocks(monkeypatch):
    monkeypatch.setattr(indexing, "MIN_BLOCK_BYTES", 128)
    monkeypatch.setattr(lanes, "_MIN_LANE_LENGTH", 2)


class Job:
    """Each call of run_steps is a launch that accepts every change, and ends with a checkpoint."""

    def __init__(self, directory):
        self.directory, self.fingerprint, self.checkpoints = directory, {}, {0: []}
        self.steps = []
        """For each step, (rank, id, record) of each record."""

    def run_steps(self, world_size, step_count, dataset, **options):
        first_step, cursors = len(self.steps), self.checkpoints[len(self.steps)]

        def run_rank(context):
            loader = Loader(dataset(), epochs=None, max_steps=first_step + step_count, **options)
            changes = {"saved_fingerprint": self.fingerprint, "accepted_changes": ["order"]}
            loader.open(replace(context, **changes))
            cursor = cursors[context.rank] if len(cursors) == world_size else None
            if cursors and not cursor:
                sizes = context.rank, world_size, len(cursors)
                cursor = merge_cursors([cursors[old] for old in list_cursor_ranks(*sizes)], *sizes)
            loader.start(first_step, cursor)
            batches = (loader.fetch_batch() for _ in range(step_count))
            rows = [
                [(context.rank, *pair) for pair in zip(b.ids.tolist(), b.records, strict=True)]
                for b in batches
            ]
            loader.close()
            return rows, loader

        simulate_process_restart()
        results = ThreadGroup([self.directory / "cache"] * world_size).run_ranks(run_rank)
        for batches in zip(*(rows for rows, _ in results), strict=True):
            self.steps.append([row for batch in batches for row in batch])
        self.checkpoints[len(self.steps)] = [loader.get_cursor() for _, loader in results]
        self.fingerprint = results[0][1].get_fingerprint()

    def read_cursors(self, step=None):
        cursors = self.checkpoints[len(self.steps) if step is None else step]
        return [msgspec.convert(cursor, Cursor) for cursor in cursors]

    def audit_input(self):
        cursors = self.read_cursors()
        return audit_cursors(cursors, len(cursors))

    def check_records(self, record_ids):
        """Return the rows of all steps."""
        periods, rows = replay_history(self.read_cursors()[0]), []
        for step, expected in enumerate(self.steps):
            uses = list_step_records(find_period(periods, step, None), step, None)
            assert [(use.rank, use.id) for use in uses] == [row[:2] for row in expected]
            rows += zip(uses, (row[2] for row in expected), strict=True)
        for record_id in record_ids:
            uses = [use for period in periods for use in generate_record_uses(period, record_id)]
            expected = [use for use, _ in rows if use.id == record_id]
            assert Counter(uses) == Counter(expected)
        return rows


def create_numbers(*shard_sizes, version=""):
    return GeneratedDataset(np.ndarray.tolist, shard_sizes=shard_sizes, version=version)


def run_changing_job(job, generator, dataset, is_global):
    """It has a recovery, resizes or another batch size, and a new seed within an epoch."""
    options = {
        "shuffle_blocks": generator.choice([None, 2, 5]),
        "shuffle": generator.random() < 0.8,
    }
    for factor, seed in [(1, 0), (1, 0), (2, 0), (2, 1)]:
        size = {"global_batch_size": 12 * factor} if is_global else {"batch_size": 4 * factor}
        world_size = generator.choice([1, 2, 3, 4, 6]) if is_global else 3
        job.run_steps(world_size, generator.randint(3, 17), dataset, seed=seed, **size, **options)


@pytest.mark.parametrize("is_global", [True, False])
@pytest.mark.parametrize("suffix", ["jsonl", "jsonl.gz", "npy", "parquet", "arrow"])
def test_history_gives_each_steps_files_and_positions(tmp_path, suffix, is_global):
    job, sizes = Job(tmp_path), [130, 0, 1, 45, 0, 7]
    write_dataset(tmp_path, suffix, sizes)
    _, create_dataset, get_id = FORMATS[suffix]
    generator = random.Random(f"{suffix} {is_global}")
    run_changing_job(job, generator, lambda: create_dataset(tmp_path / f"*.{suffix}"), is_global)
    for path in tmp_path.glob(f"*.{suffix}"):
        path.unlink()
    first_ids = {str(tmp_path / f"{i}.{suffix}"): sum(sizes[:i]) for i in range(len(sizes))}
    for use, record in job.check_records([*range(0, 183, 7), 130, 183]):
        assert first_ids[use.file] + use.position == get_id(record)


@pytest.mark.parametrize("seed", range(8))
def test_history_gives_the_records_of_a_mix(tmp_path, monkeypatch, seed):
    if seed >= 6:
        monkeypatch.setenv("STEPMARK_SAMPLER_VERSION", "1")
    write_dataset(tmp_path, "jsonl", [90, 0, 11])

    def create_mix():
        datasets = [JsonlDataset(tmp_path / "*.jsonl"), create_numbers(3), create_numbers(60, 2)]
        return MixedDataset(datasets, [3, 0.7, 2])

    job = Job(tmp_path)
    run_changing_job(job, random.Random(seed), create_mix, is_global=seed % 2 == 0)
    for use, record in job.check_records([0, 1, 2, 4, 10, 30, 185, 188, 300, 303]):
        assert use.position == record - (
            use.file.endswith("2.jsonl") * 90 + (use.file == "shard 1") * 60
        )


@pytest.mark.parametrize("is_mixed", [False, True])
def test_audit_of_a_resized_job_counts_the_applied_records(tmp_path, is_mixed):
    def create_dataset():
        first = create_numbers(100, 0, 33)
        return MixedDataset([first, create_numbers(20)], [2, 1]) if is_mixed else first

    job = Job(tmp_path)
    for world_size, step_count, size in [(4, 7, 12), (4, 2, 12), (3, 9, 12), (6, 4, 24)]:
        job.run_steps(world_size, step_count, create_dataset, global_batch_size=size)
    audit = job.audit_input()
    assert (audit.step, audit.exceptions, audit.unknown) == (22, [], [])
    assert [(p.first_step, p.workers) for p in audit.periods] == [(0, 4), (9, 3), (18, 6)]
    assert sum(period.record_count for period in audit.periods) == sum(map(len, job.steps))
    counts = Counter(record_id for step in job.steps for _, record_id, _ in step)
    for coverage in audit.coverage:
        own = Counter(n for i, n in counts.items() if i % len(audit.coverage) == coverage.dataset)
        unread_count = coverage.record_count - coverage.applied_count
        assert own == +Counter(
            {coverage.epoch: unread_count, coverage.epoch + 1: coverage.applied_count}
        )


def test_audit_names_skipped_and_repeated_records(tmp_path):
    job, options = Job(tmp_path), {"global_batch_size": 10}
    for step_count, version, changes in [
        (3, "1", {"skip_steps": 2}),
        (2, "1", {"skip_steps": 1}),
        (2, "2", {"skip_steps": 1, "skip_malformed": True}),
        (2, "2", {"skip_steps": 1, "seed": 4}),
    ]:
        job.run_steps(
            2, step_count, lambda v=version: create_numbers(500, version=v), **options, **changes
        )
    audit = job.audit_input()
    assert audit.exceptions == [
        "step 0: 20 records were skipped, with skip_steps=2",
        "step 3: 10 records were repeated, with skip_steps=1",
        "step 7: epoch 0 started again in another order, so the 80 records before its position "
        "are repeated if the new input has them",
    ]
    assert [text.split(",")[0] for text in audit.unknown] == [
        "skip_malformed=True may have omitted records",
        "the dataset changed within an epoch at step 5",
    ]
    job.check_records(range(0, 500, 9))


def test_audit_notices_a_cursor_that_has_moved(tmp_path):
    job = Job(tmp_path)
    job.run_steps(2, 5, lambda: create_numbers(500), batch_size=3)
    original = copy.deepcopy(job.checkpoints[5])
    job.checkpoints[5][1]["position"] = [0, 12, 0]
    assert job.audit_input().exceptions[0].startswith("the cursor of rank 1 is at offset 12")
    job.checkpoints[5] = [cursor | {"position": [0, 12, 0]} for cursor in original]
    job.run_steps(2, 5, lambda: create_numbers(500), batch_size=3)
    assert job.audit_input().exceptions == [
        "step 10: the cursor is at offset 27 of epoch 0, but the steps from 0 on lead to offset 30 "
        "of epoch 0"
    ]


def test_steps_of_an_earlier_release_are_not_known(tmp_path):
    job = Job(tmp_path)
    job.run_steps(2, 5, lambda: create_numbers(500), batch_size=3)
    del job.checkpoints[5][0]["history"]
    job.run_steps(2, 5, lambda: create_numbers(500), batch_size=3)
    audit, periods = job.audit_input(), replay_history(job.read_cursors()[0])
    assert audit.exceptions == []
    assert audit.unknown == ["the steps before 5 ran with a release that stored no input history"]
    uses = list_step_records(find_period(periods, 5, 1), 5, 1)
    assert [(use.rank, use.id) for use in uses] == [row[:2] for row in job.steps[5][3:]]
    for step, rank, message in [(4, 0, "before 5"), (10, 0, "not committed"), (9, 2, "0 to 1")]:
        with pytest.raises(UsageError, match=message):
            find_period(periods, step, rank)


@pytest.mark.parametrize("is_global", [True, False])
def test_checkpoints_bound_the_steps_of_packed_documents(tmp_path, is_global):
    def create_packed():
        return PackedDataset(
            create_numbers(150, 50), 8, lambda number: [number] * (1 + number % 11)
        )

    job, size = Job(tmp_path), {"global_batch_size": 6} if is_global else {"batch_size": 2}
    for world_size in [3, 2, 2, 6, 1, 3]:
        job.run_steps(world_size if is_global else 3, 3, create_packed, **size)
    job.check_records([])
    steps, token_counts = defaultdict(list), Counter()
    for step, rows in enumerate(job.steps):
        for token in np.concatenate([sequence for *_, sequence in rows]).tolist():
            steps[token].append(step)
            token_counts[token] += 1

    def read_cursor(step, stream, stream_count):
        cursors = job.read_cursors(step)
        rank, row = divmod(stream, stream_count // len(cursors))
        return cursors[rank], row

    periods, complete_count = replay_history(job.read_cursors()[0]), 0
    assert list_unsearched_steps(periods, [18]) == []
    for number in range(200):
        uses = generate_document_uses(periods, number, range(3, 19, 3), read_cursor)
        is_complete = token_counts[number] == 1 + number % 11
        complete_count += is_complete
        expected = [
            (min(own) // 3 * 3, max(own) // 3 * 3 + 2 if is_complete else None)
            for own in filter(None, [steps[number]])
        ]
        assert [(use.first_step, use.last_step) for use in uses] == expected
    [coverage] = job.audit_input().coverage
    assert (coverage.epoch, coverage.applied_count) == (0, complete_count)


def test_history_gives_the_ids_of_a_mix_with_a_packed_dataset(tmp_path):
    def create_mix():
        rows = GeneratedDataset(lambda ids: np.tile(ids[:, None], 4), record_count=50)
        return MixedDataset([PackedDataset(create_numbers(40), 4, lambda n: [n] * 3), rows], [2, 1])

    job = Job(tmp_path)
    for world_size in (2, 3):
        job.run_steps(world_size, 20, create_mix, global_batch_size=12)
    job.check_records(range(1, 100, 14))
    assert job.audit_input().exceptions == []


def test_steps_of_an_earlier_order_without_a_checkpoint_are_named_as_unsearched(tmp_path):
    def create_packed():
        return PackedDataset(create_numbers(150, 50), 8, lambda number: [number] * 8)

    job = Job(tmp_path)
    job.run_steps(2, 4, create_packed, batch_size=2)
    job.run_steps(2, 3, create_packed, batch_size=2, seed=1)
    periods = replay_history(job.read_cursors()[0])
    assert list_unsearched_steps(periods, [7]) == [range(4)]
    assert list_unsearched_steps(periods, [2, 7]) == [range(2, 4)]
    assert list_unsearched_steps(periods, [4, 7]) == []
