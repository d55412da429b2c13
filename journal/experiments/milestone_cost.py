"""What 1,000 milestones of 4,096 ranks on 520 machines cost a storage node and a new leader.

The manifest files are real, and take 1.4 GB in DIRECTORY. See journal/leader-scaling.md.

Usage: python -m journal.experiments.milestone_cost DIRECTORY [COUNT]
"""

import gc
import multiprocessing
import os
import sys
import tempfile
import time
from pathlib import Path

import psutil

from stepmark.coordinator.node import GC_THRESHOLDS
from stepmark.coordinator.spool import DiskSpool
from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.manifests.catalog import CatalogLoader
from stepmark.quorum.manifests.files import (
    CatalogEntry,
    CatalogFile,
    compute_file_digest,
    encode_manifest,
    take_batch,
)
from stepmark.quorum.record import Checkpoint, ObjectKey, Part, StoredObject, Version
from stepmark.storage.live_objects import NodeIdentities
from stepmark.storage.manifest_directory import ManifestDirectory
from stepmark.storage.manifest_store import ManifestStore, SyncManifests

WORLD_SIZE, GROUP_COUNT, WIDTH, FIRST_NODE = 4096, 13, 40, 1 << 60


def create_manifest(step):
    parts = []
    for rank in range(WORLD_SIZE):
        first = FIRST_NODE + rank * GROUP_COUNT // WORLD_SIZE * WIDTH
        holders = tuple(first + (rank + index) % WIDTH for index in range(WIDTH))
        base = StoredObject(
            ObjectKey(1, step, rank, "part"), 400 << 20, os.urandom(16), 32, holders
        )
        parts.append(Part(base.size, base.digest, base, reference=os.urandom(250)))
    return encode_manifest(Checkpoint(step, 1, step, 0.0, tuple(parts)))


def write_file(directory, content):
    directory.write_files({(digest := compute_file_digest(content)): content})
    return digest


def run_storage_node(directory, catalogs, _path):
    store, identities, results = ManifestStore(directory), NodeIdentities(FIRST_NODE), []
    for name, digest in zip(("start", "next commit"), catalogs, strict=True):
        start_time = time.process_time()
        results.append(store.sync_files(SyncManifests({}, (digest,), identities)).complete[digest])
        print(f"  {name}: {time.process_time() - start_time:.2f} s of CPU")
    return store, results


def run_new_leader(directory, catalogs, path):
    gc.set_threshold(*GC_THRESHOLDS)
    loader, durations = CatalogLoader(spool=DiskSpool(path).store_content), []
    while True:
        start_time = time.process_time()
        loader.add_files(take_batch(map(directory.read_file, loader.missing_digests)))
        catalog = loader.load_catalog(catalogs[-1])
        durations.append(time.process_time() - start_time)
        if catalog:
            print(
                f"  {sum(durations):.1f} s of CPU in {len(durations)} ticks; {max(durations)=:.2f}"
            )
            return catalog


def measure_memory(run, *arguments):
    print(run.__name__)
    before = psutil.Process().memory_info().rss
    state = run(*arguments)
    print(f"  memory: {(psutil.Process().memory_info().rss - before) / 1e6:.0f} MB", flush=True)
    return state


def main(parent, count=1000):
    with tempfile.TemporaryDirectory(dir=parent) as path:
        directory = ManifestDirectory(Path(path), Path(path))
        digests = [write_file(directory, create_manifest(step)) for step in range(int(count) + 1)]
        entries = tuple(CatalogEntry((digest,), False, True) for digest in digests)
        files = (CatalogFile(Version(1, 1), each, ()) for each in (entries[:-1], entries))
        catalogs = [write_file(directory, encode_envelope(file)) for file in files]
        for run in (run_storage_node, run_new_leader):
            arguments = (run, directory, catalogs, path)
            process = multiprocessing.get_context("fork").Process(
                target=measure_memory, args=arguments
            )
            process.start()
            process.join()


if __name__ == "__main__":
    main(*sys.argv[1:])
