"""Index size, peak memory and read time for 9e9 records in 20,000 links to one shard.

Usage, from the repository root: python journal/experiments/large_index.py DIRECTORY FORMAT
[--s3] [--wrap SHIFT] [--files N] [--python INTERPRETER]...

Each of two workers scans `--scans` links, and copies the result for the others, so the exchanged
index has its full size. Rank 0 then reads as rank 7 of 512. On S3, all names map to one object.
"""

import argparse
import io
import json
import os
import resource
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from contextlib import ExitStack
from itertools import count
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np

import stepmark

ROW_COUNT = 450_000
CLASS_NAMES = {
    "jsonl": "JsonlDataset",
    "jsonl.zst": "JsonlDataset",
    "bin": "BinaryDataset",
    "npy": "NpyDataset",
    "parquet": "ParquetDataset",
    "text.parquet": "ParquetDataset",
    "arrow": "ArrowDataset",
    "tar": "TarDataset",
    "tar.gz": "TarDataset",
}


def write_shard(path, suffix):
    """Records have 1 kB of text, except those of "parquet", which have 11 numbers."""
    import pyarrow.parquet

    from stepmark.data.files.compression import igzip, zstd

    rng = np.random.default_rng(0)
    words = rng.integers(97, 123, (2000, 8), np.uint8)
    rows = words[rng.integers(2000, size=(ROW_COUNT, 123), dtype="i2")].reshape(ROW_COUNT, -1)
    columns = {f"number_{index}": rng.random(ROW_COUNT) for index in range(11)}
    if suffix in ("text.parquet", "arrow"):
        columns["number_0"] = [bytes(row).decode() for row in rows]
    with {".gz": igzip.open, ".zst": zstd.open}.get(path.suffix, open)(path, "wb") as stream:
        if "jsonl" in suffix:
            stream.writelines(b'{"text": "%b"}\n' % bytes(row) for row in rows)
        elif "parquet" in suffix:
            pyarrow.parquet.write_table(pyarrow.table(columns), stream, row_group_size=1000)
        elif suffix == "arrow":
            table = pyarrow.table(columns)
            with pyarrow.ipc.new_stream(stream, table.schema) as writer:
                writer.write_table(table, max_chunksize=1000)
        elif "tar" in suffix:
            with tarfile.open(fileobj=stream, mode="w|") as archive:
                for index, row in enumerate(rows):
                    member = tarfile.TarInfo(f"{index:09}.txt")
                    member.size = len(row)
                    archive.addfile(member, io.BytesIO(row))
        elif suffix == "npy":
            np.save(stream, rows)
        else:
            stream.write(rows)


def register_linked_s3(file_count):
    import fsspec
    import s3fs

    class LinkedS3(fsspec.AbstractFileSystem):
        protocol = "linked"

        def __init__(self, object_path, options):
            super().__init__()
            self.url, self.s3 = object_path, s3fs.S3FileSystem(**options)

        def ls(self, path, detail):
            entry, name = self.s3.info(self.url), self.url.rpartition("/")[2]
            return [entry | {"name": f"{path}{index}-{name}"} for index in range(file_count)]

        def cat_file(self, path, start, end):
            return self.s3.cat_file(self.url, start=start, end=end)

    fsspec.register_implementation("linked", LinkedS3)


class HeldOut:
    def __init__(self, inner, shift):
        self.shift = shift
        self.inner, self.get_fingerprint = inner, inner.get_fingerprint

    def get_shard_sizes(self):
        return self.inner.get_shard_sizes()[1:]

    def read_records(self, ids):
        return self.inner.read_records(ids + ROW_COUNT - self.shift)


def get_peak_megabytes():
    return round(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e6)


def measure_rank(worker):
    options = SimpleNamespace(**json.loads(worker.args[0]))
    scan_numbers, results, has_result = count(), [], threading.Event()

    class LinkedDataset(getattr(stepmark, CLASS_NAMES[options.format])):
        def scan_shard(self, reader, rule):
            if next(scan_numbers) < options.scans:
                results.append((super().scan_shard(reader, rule), time.perf_counter()))
                has_result.set()
            has_result.wait()
            return msgspec.structs.replace(results[0][0], file=reader.file)

    if options.s3:
        register_linked_s3(options.files)
    arguments = [984] if options.format == "bin" else []
    dataset = LinkedDataset(options.pattern, *arguments, storage_options=options.s3 or None)
    start_time = time.perf_counter()
    assert sum(dataset.get_shard_sizes()) == options.files * ROW_COUNT
    figures = {
        "seconds_per_scan": round((results[-1][1] - start_time) / options.scans, 2),
        "scan_peak_mb": get_peak_megabytes(),
    }
    if worker.rank == 0:
        read_ranges, sizes = dataset._files.read_ranges, []

        def record_read(file, ranges, cancelled):
            sizes.append(sum(length for _, length in ranges))
            return read_ranges(file, ranges, cancelled)

        dataset._files.read_ranges = record_read
        source = dataset if options.wrap is None else HeldOut(dataset, options.wrap)
        loader = stepmark.Loader(source, 256, max_steps=options.steps)
        start_time, cpu_time = time.perf_counter(), time.process_time()
        rank = SimpleNamespace(rank=7, world_size=512, all_gather=None)
        record_count = sum(len(batch.records) for batch in loader.iterate_share(rank))
        figures["us_per_record"] = round((time.perf_counter() - start_time) / record_count * 1e6, 2)
        figures["cpu_us"] = round((time.process_time() - cpu_time) / record_count * 1e6, 2)
        figures["read_bytes_per_record"] = round(sum(sizes) / record_count)
        Path(options.result).write_text(json.dumps(figures | {"peak_mb": get_peak_megabytes()}))
    for _ in worker.steps({}, range(0)):
        pass


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("directory")
    parser.add_argument("format", choices=CLASS_NAMES)
    parser.add_argument("--s3", action="store_true")
    parser.add_argument(
        "--wrap", type=int, help="hold out one shard, and shift the ids by this many"
    )
    parser.add_argument("--files", type=int, default=20_000)
    parser.add_argument("--scans", type=int, default=16)
    parser.add_argument("--steps", type=int, default=4000)
    parser.add_argument("--python", action="append")
    options = parser.parse_args()
    shard = Path(options.directory, f"shard.{options.format}")
    if not shard.exists():
        write_shard(shard, options.format)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.directory)))
        options.pattern, options.result = f"{directory}/*-shard.*", f"{directory}/result.json"
        if options.s3:
            sys.path.insert(0, ".")
            from tests.s3_server import run_s3_server

            server = stack.enter_context(run_s3_server(directory))
            url, options.pattern = f"{server.bucket}/{shard.name}", "linked://data/*"
            server.create_filesystem().put_file(str(shard), url)
            options.s3 = {"object_path": url, "options": server.get_storage_options()}
        else:
            for index in range(options.files):
                os.link(shard, directory / f"{index}-{shard.name}")
        for number, python in enumerate(options.python or [sys.executable]):
            run_directory = directory / f"run-{number}"
            command = [python, "-m", "stepmark", "run", f"{__file__}:measure_rank", "--workers=2"]
            command += [f"--dir={run_directory}", "--", json.dumps(vars(options))]
            process = subprocess.run(command, capture_output=True, text=True)
            assert process.returncode == 0, process.stderr
            index_bytes = next(run_directory.glob("cache/*.index")).stat().st_size
            figures = json.loads(Path(options.result).read_text())
            print(python, options.format, f"index_mb={index_bytes / 1e6:.1f}", figures, flush=True)


if __name__ == "__main__":
    main()
