"""Measures the loader. Run from the repository root:

python -m journal.experiments.loader_throughput [throughput overhead index seek alternatives s3]

Times are the minimum to maximum of three runs, with files in the page cache.
"""

import json
import multiprocessing
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import pyarrow.parquet

from stepmark.data import (
    BinaryDataset,
    GeneratedDataset,
    JsonlDataset,
    Loader,
    NpyDataset,
    ParquetDataset,
)
from stepmark.data.order.permutation import compute_permutation, create_record_generators
from tests.s3_server import run_s3_server
from tests.unit.data.support import create_context, encode_jsonl, simulate_process_restart

BATCH_SIZE = 256
SHARD_SIZES = [200_000, 100_000, 60_000, 30_000, 9_999, 1]
RECORD_COUNT = sum(SHARD_SIZES)


def time_call(function):
    start = time.perf_counter()
    function()
    return time.perf_counter() - start


def compare_functions(functions, unit_count=1e3, unit="ms"):
    """Run the functions alternately, and print each one's seconds times `unit_count`."""
    runs = [[time_call(function) for function in functions.values()] for _ in range(3)]
    for name, seconds in zip(functions, zip(*runs, strict=True), strict=True):
        print(
            f"{name:44} {min(seconds) * unit_count:9.3f} to {max(seconds) * unit_count:.3f} {unit}"
        )


def write_shards(directory):
    """Write records of about 1 kB in every format."""
    rng = np.random.default_rng(0)
    for index, size in enumerate(SHARD_SIZES):
        tokens = rng.integers(0, 2**16, (size, 512), np.uint16)
        tokens.tofile(directory / f"{index}.bin")
        np.save(directory / f"{index}.npy", tokens.reshape(-1))
        rows = [
            {"id": row, "score": score, "text": tokens[row, :240].tobytes().hex()}
            for row, score in enumerate(rng.random(size).tolist())
        ]
        (directory / f"{index}.jsonl").write_bytes(encode_jsonl(rows))
        table = pyarrow.Table.from_pylist(rows)
        pyarrow.parquet.write_table(table, directory / f"{index}.parquet", row_group_size=8192)
    return {
        "bin": BinaryDataset(directory / "*.bin", 1024),
        "npy": NpyDataset(directory / "*.npy", 512),
        "jsonl": JsonlDataset(directory / "*.jsonl"),
        "parquet": ParquetDataset(directory / "*.parquet"),
    }


def run_epoch(dataset, directory, **options):
    loader = Loader(dataset, BATCH_SIZE, **options)
    loader.open(create_context(directory))
    loader.start(0, None)
    count = sum(len(loader.fetch_batch().records) for _ in range(loader.get_step_count()))
    loader.close()
    assert count == RECORD_COUNT


def read_bytes(paths):
    buffer = bytearray(2**20)
    for path in paths:
        with path.open("rb", buffering=0) as stream:
            while stream.readinto(buffer):
                pass


def parse_lines(paths, parse):
    for path in paths:
        with path.open("rb") as stream:
            for line in stream:
                parse(line)


def parse_row_groups(paths):
    for path in paths:
        for batch in pyarrow.parquet.ParquetFile(path).iter_batches(BATCH_SIZE, use_threads=False):
            batch.to_pylist()


def open_cold(dataset, directory):
    simulate_process_restart()
    Loader(dataset, BATCH_SIZE).open(create_context(tempfile.mkdtemp(dir=directory)))


def measure_throughput(directory):
    functions = {}
    for suffix, dataset in write_shards(directory).items():
        paths = sorted(directory.glob(f"*.{suffix}"))
        print(suffix, sum(path.stat().st_size for path in paths) // RECORD_COUNT, "bytes/record")
        run_epoch(dataset, directory)
        functions[f"{suffix}: sequential read"] = partial(read_bytes, paths)
        if suffix == "jsonl":
            functions["jsonl: json.loads loop"] = partial(parse_lines, paths, json.loads)
            functions["jsonl: msgspec loop"] = partial(parse_lines, paths, msgspec.json.decode)
        if suffix == "parquet":
            functions["parquet: iter_batches loop"] = partial(parse_row_groups, paths)
        functions[f"{suffix}: index"] = partial(open_cold, dataset, directory)
        functions[f"{suffix}: loader"] = partial(run_epoch, dataset, directory)
    table = pyarrow.table({f"column{index}": np.arange(RECORD_COUNT) for index in range(10)})
    pyarrow.parquet.write_table(table, directory / "narrow.pq", row_group_size=1000)
    narrow = ParquetDataset(directory / "narrow.pq")
    run_epoch(narrow, directory)
    functions["400 row groups: iter_batches loop"] = partial(
        parse_row_groups, [directory / "narrow.pq"]
    )
    functions["400 row groups: loader"] = partial(run_epoch, narrow, directory)
    generated = GeneratedDataset(np.copy, shard_sizes=SHARD_SIZES)
    functions["generated: loader"] = partial(run_epoch, generated, directory)
    functions["generated: loader, identity transform"] = partial(
        run_epoch, generated, directory, transform=lambda record, rng: record
    )
    compare_functions(functions, 1e6 / RECORD_COUNT, "us/record")


def measure_overhead(directory):
    """Report the loader's CPU time and waiting time per step, beside a step that holds the GIL."""
    datasets = write_shards(directory)
    datasets["generated"] = GeneratedDataset(np.copy, shard_sizes=SHARD_SIZES)
    step_count = 250
    for name, dataset in datasets.items():
        loader = Loader(dataset, BATCH_SIZE)
        loader.open(create_context(directory))
        loader.start(0, None)
        loader.fetch_batch()
        wall_start, cpu_start = time.perf_counter(), time.process_time()
        step_cpu_seconds = 0.0
        for _ in range(step_count):
            loader.fetch_batch()
            step_start = time.thread_time()
            total = 0
            for value in range(2_500_000):
                total += value
            step_cpu_seconds += time.thread_time() - step_start
        lost = time.perf_counter() - wall_start - step_cpu_seconds
        loader_cpu = time.process_time() - cpu_start - step_cpu_seconds
        loader.close()
        print(
            f"{name:10} step {step_cpu_seconds / step_count * 1e3:.0f} ms, "
            f"lost {lost / step_count * 1e3:.2f} ms, "
            f"loader CPU {loader_cpu / step_count * 1e3:.2f} ms"
        )


def measure_index(directory):
    content = encode_jsonl({"id": index, "text": "x" * 80} for index in range(100))
    paths = [directory / f"{index:05}.jsonl" for index in range(20_000)]
    for path in paths:
        path.write_bytes(content)

    def open_loader(is_new_process, source=directory / "*.jsonl"):
        if is_new_process:
            simulate_process_restart()
        Loader(JsonlDataset(source), BATCH_SIZE).open(create_context(directory / "cache"))

    open_loader(True)
    open_loader(True, paths)
    compare_functions(
        {
            "sequential read": partial(read_bytes, paths),
            "first open": partial(open_cold, JsonlDataset(directory / "*.jsonl"), directory),
            "open in a new process, warm cache": partial(open_loader, True),
            "open in a later generation": partial(open_loader, False),
            "explicit list: new process, warm cache": partial(open_loader, True, paths),
            "explicit list: later generation": partial(open_loader, False, paths),
        }
    )


def read_memory_megabytes(field):
    status = dict(line.split(":", 1) for line in Path("/proc/self/status").read_text().splitlines())
    return int(status[field].split()[0]) / 1024


def time_seek(directory, kind, fraction):
    initial_memory = read_memory_megabytes("VmRSS")
    start = time.perf_counter()
    dataset = GeneratedDataset(np.copy, record_count=9 * 10**9, shard_count=20_000)
    loader = Loader(BinaryDataset(directory / "*.bin", 16) if kind == "binary" else dataset, 256)
    loader.open(create_context(directory, 0, 512))
    step = int(fraction * (loader.get_step_count() - 1))
    loader.start(step, None)
    loader.fetch_batch()
    seconds = time.perf_counter() - start
    memory = read_memory_megabytes("VmHWM") - initial_memory
    print(f"{kind:10} step {step:6}: {seconds * 1e3:.0f} ms, {memory:.0f} MB more peak RSS")


def measure_seek(directory):
    """Start at several steps of 9e9 records, each in a new process. Files are hard links."""
    (directory / "content").write_bytes(np.random.default_rng(0).bytes(450_000 * 16))
    for index in range(20_000):
        (directory / f"{index:05}.bin").hardlink_to(directory / "content")
    loader = Loader(BinaryDataset(directory / "*.bin", 16), BATCH_SIZE)
    print(f"index of 144 GB: {time_call(lambda: loader.open(create_context(directory))):.1f} s")
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(1, context, max_tasks_per_child=1) as executor:
        for kind in ("generated", "binary"):
            for fraction in (0, 0.5, 1):
                executor.submit(time_seek, directory, kind, fraction).result()


def compute_feistel_permutation(values, key, half_bits=10):
    """The rejected table-free permutation, on its best case: a domain without cycle walking."""
    left, right = values >> half_bits, values & (2**half_bits - 1)
    for round_index in range(6):
        mixed = (right + np.uint64(key + round_index)) * np.uint64(0x9E3779B97F4A7C15)
        mixed = (mixed ^ mixed >> 32) * np.uint64(0xBF58476D1CE4E5B9)
        left, right = right, left ^ mixed >> (64 - half_bits)
    return left << half_bits | right


def measure_alternatives(directory):
    values = np.arange(2**20, dtype=np.uint64)
    compare_functions(
        {
            "sort by keyed hash": lambda: compute_permutation(len(values), 7),
            "Feistel, per batch": lambda: [
                compute_feistel_permutation(batch, 7) for batch in values.reshape(-1, BATCH_SIZE)
            ],
            "Feistel, per window": lambda: compute_feistel_permutation(values, 7),
        },
        1e9 / len(values),
        "ns/record",
    )
    ids = np.arange(20_000)
    compare_functions(
        {
            "default_rng([seed, epoch, id])": lambda: all(
                np.random.default_rng([7, 0, record_id]) for record_id in ids
            ),
            "precomputed seed words": lambda: all(create_record_generators(7, [0] * len(ids), ids)),
        },
        1e6 / len(ids),
        "us/record",
    )


def measure_s3(directory):
    write_shards(directory)
    (directory / "server").mkdir()
    with run_s3_server(directory / "server") as server:
        filesystem = server.create_filesystem()
        urls = []
        for path in sorted(directory.glob("*.bin")):
            urls.append(f"s3://{server.bucket}/{path.name}")
            filesystem.put_file(str(path), urls[-1])
        dataset = BinaryDataset(urls, 1024, storage_options=server.get_storage_options())
        run_epoch(dataset, directory)
        functions = {
            "S3: whole-object GETs": lambda: all(filesystem.cat_file(url) for url in urls),
            "S3: index": partial(open_cold, dataset, directory),
            "S3: loader": partial(run_epoch, dataset, directory),
        }
        compare_functions(functions, 1e6 / RECORD_COUNT, "us/record")


MEASUREMENTS = {
    "throughput": measure_throughput,
    "overhead": measure_overhead,
    "index": measure_index,
    "seek": measure_seek,
    "alternatives": measure_alternatives,
    "s3": measure_s3,
}

if __name__ == "__main__":
    for measurement in sys.argv[1:] or MEASUREMENTS:
        with tempfile.TemporaryDirectory() as temporary_directory:
            MEASUREMENTS[measurement](Path(temporary_directory))
