"""Reads every retained byte, and counts the intact fragments of each object."""

from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from stepmark.errors import CorruptionError, StepmarkError
from stepmark.parts.archive import OBJECT_DIRECTORY, Archive
from stepmark.parts.fragment_source import RemoteFragmentSource
from stepmark.parts.messages import ObjectHealth
from stepmark.parts.object_health import verify_object, verify_on_nodes
from stepmark.protocol.agent import Holder
from stepmark.quorum.record import ControlRecord, StoredObject, describe_gap
from stepmark.quorum.redundancy import compute_voter_redundancy
from stepmark.reader.disk import list_manifest_digests
from stepmark.reader.job import READ_TIMEOUT_SECONDS, Job, UnreachableError
from stepmark.reader.run_directory import list_storage_directories, read_launch_info
from stepmark.reader.view import CommittedView
from stepmark.storage.control_files import read_state
from stepmark.storage.manifest_directory import MANIFEST_DIRECTORY, read_manifest_file

PARALLEL_OBJECTS = 4
MAX_ROUNDS = 20


@dataclass(frozen=True)
class ManifestHealth:
    redundancy: int
    """How many more copies of the file may be lost."""
    problems: list[str]


def verify_job(job: Job) -> list[ObjectHealth]:
    """If the job retires an object before it is read, what replaces the object is read instead."""
    view, results = job.get_view(), dict[StoredObject, ObjectHealth]()
    objects = list(view.record.iterate_objects())
    for _ in range(MAX_ROUNDS):
        results |= _verify_objects(view, [stored for stored in objects if stored not in results])
        if not (failed := {stored for stored, health in results.items() if health.problems}):
            break
        record, view = view.record, job.get_view(refresh=True)
        if not (retired := failed.difference(view.record.iterate_objects())):
            break
        results = {stored: health for stored, health in results.items() if stored not in retired}
        objects = list(_iterate_replacements(record, view.record, retired))
    else:
        raise UnreachableError(
            f"the job replaced its objects {MAX_ROUNDS} times before they could be read"
        )
    damaged = [stored for stored, health in results.items() if health.problems]
    if damaged and job.local_dir and job.is_running():
        _request_scrub(job, job.local_dir, view, damaged)
    gaps = [ObjectHealth(s.stored, -1, [describe_gap(s)]) for s in view.record.list_output_gaps()]
    return [*results.values(), *gaps]


def verify_manifests(job: Job) -> list[ManifestHealth]:
    """Check each copy in a local run directory. Remote nodes check and repair their own."""
    if job.local_dir is None:
        return []
    directories = list_storage_directories(job.local_dir)
    parity_count, results = job.get_view().record.membership.parity_count, {}
    for digest in list_manifest_digests(job.local_dir):
        name = f"{MANIFEST_DIRECTORY}/{digest.hex()}"
        lacking = [path for path in directories if read_manifest_file(path, digest) is None]
        redundancy = len(directories) - len(lacking) - 1
        # A commit needs the file only on a majority, so a node may never have received it.
        damaged = [path for path in lacking if redundancy < parity_count or (path / name).exists()]
        problems = [f"{name} on {path.name} is missing or corrupt" for path in damaged]
        results[digest] = ManifestHealth(redundancy, problems)
    # A running job may have retired some of them meanwhile.
    return [results[digest] for digest in list_manifest_digests(job.local_dir) if digest in results]


def check_checkpoint_readable(view: CommittedView, step: int) -> None:
    """Raise StepmarkError unless each object of the checkpoint of step can be read now."""
    for health in _verify_objects(view, view.find_checkpoint(step).list_objects()).values():
        if health.redundancy < 0:
            problems = "; ".join(health.problems)
            raise StepmarkError(f"the checkpoint of step {step} cannot be read: {problems}")


def _iterate_replacements(
    old: ControlRecord, new: ControlRecord, retired: set[StoredObject]
) -> Iterator[StoredObject]:
    """Yield the objects of new with the content of retired; all, if old's newest step is gone."""
    checkpoints = {checkpoint.step: checkpoint for checkpoint in new.checkpoints}
    for checkpoint in old.checkpoints:
        if retired.isdisjoint(checkpoint.list_objects()):
            continue
        if checkpoint.step in checkpoints:
            yield from checkpoints[checkpoint.step].list_objects()
        elif checkpoint is old.checkpoints[-1]:
            yield from new.iterate_objects()
    for rank, segments in old.outputs.items():
        for segment in (segment for segment in segments if segment.stored in retired):
            for other in new.outputs.get(rank, ()):
                if -other.size < other.offset - segment.offset < segment.size:
                    yield other.stored


def measure_redundancy(job: Job, results: Iterable[ObjectHealth | ManifestHealth]) -> int | None:
    """Return how many domains can be lost with every object and a majority of the voters left."""
    redundancy = min((health.redundancy for health in results), default=None)
    if redundancy is None or redundancy <= 0:
        return redundancy
    if job.local_dir is None:  # Only the leader knows the domains, and which voters are up.
        return min(redundancy, max(0, job.get_leader_status().redundancy or 0))
    states = filter(None, map(read_state, list_storage_directories(job.local_dir)))
    domains = {state.node_id: str(state.node_id) for state in states}
    electorates = job.get_view().record.list_electorates()
    voter_redundancy = min(compute_voter_redundancy(e.voters, domains) for e in electorates)
    return min(redundancy, max(0, voter_redundancy))


def _verify_objects(
    view: CommittedView, objects: list[StoredObject]
) -> dict[StoredObject, ObjectHealth]:
    objects, results = list(dict.fromkeys(objects)), {}
    verify_here = partial(_verify_object, view)
    if isinstance(view.source, RemoteFragmentSource):
        results = verify_on_nodes(view.source, objects)
    if isinstance(archive := view.source, Archive):
        try:
            sizes = archive.directory.list_sizes(OBJECT_DIRECTORY)
        except OSError as error:
            raise UnreachableError(f"cannot read the archive: {error}") from error
        verify_here = partial(_verify_file, archive, sizes)
    with ThreadPoolExecutor(PARALLEL_OBJECTS) as executor:
        remaining = [stored for stored in objects if stored not in results]
        results |= zip(remaining, executor.map(verify_here, remaining), strict=True)
    return {stored: results[stored] for stored in objects}


def _verify_file(archive: Archive, sizes: Mapping[str, int], stored: StoredObject) -> ObjectHealth:
    try:
        archive.check_sizes([stored], sizes)
        archive.verify_object(stored)
    except (CorruptionError, OSError) as error:
        return ObjectHealth(stored, -1, [str(error)], isinstance(error, OSError))
    return ObjectHealth(stored, 0, [])


def _request_scrub(
    job: Job, run_dir: Path, view: CommittedView, objects: list[StoredObject]
) -> None:
    """Start the repair now. A local job's files are read directly, so no node saw the damage."""
    addresses = {node.name: node.address for node in job.get_status().nodes}
    credentials = read_launch_info(run_dir).load_credentials()
    with closing(RemoteFragmentSource(credentials, READ_TIMEOUT_SECONDS)) as source:
        source.job_id = view.record.job_id
        names = view.record.membership.node_names
        source.update_holders(Holder(n, name, addresses.get(name)) for n, name in names.items())
        for stored in objects:
            for fragment, node_id in stored.list_fragments():
                source.report_corruption(fragment, node_id)


def _verify_object(view: CommittedView, stored: StoredObject) -> ObjectHealth:
    assert not isinstance(view.source, Archive)
    return verify_object(view.source, view.record.job_id, stored)
