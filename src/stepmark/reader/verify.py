"""Reads every retained byte, and counts the intact fragments of each object."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from stepmark.errors import CorruptionError
from stepmark.parts.archive import Archive
from stepmark.parts.download import describe_object, is_lost
from stepmark.parts.fragment_source import RemoteFragmentSource
from stepmark.parts.object_check import check_object
from stepmark.parts.transfer import Transfer
from stepmark.protocol.agent import Holder
from stepmark.quorum.record import StoredObject
from stepmark.reader.job import READ_TIMEOUT_SECONDS, Job
from stepmark.reader.run_directory import read_launch_info
from stepmark.reader.view import CommittedView

PARALLEL_OBJECTS = 4


@dataclass(frozen=True)
class ObjectHealth:
    stored: StoredObject
    redundancy: int
    """How many more fragments may be lost. It is negative if the object cannot be read."""
    problems: list[str]
    unreachable_count: int = 0
    """The fragments that could not be read, and that are not known to be damaged."""

    @property
    def is_lost(self) -> bool:
        return self.redundancy + self.unreachable_count < 0


def verify_job(job: Job) -> list[ObjectHealth]:
    """Objects that a running job retires during the check are left out."""
    view = job.get_view()
    objects = dict.fromkeys(view.record.iterate_objects())
    with ThreadPoolExecutor(PARALLEL_OBJECTS) as executor:
        results = list(executor.map(partial(_verify_object, view), objects))
    if any(health.problems for health in results):
        retained = set(job.get_view(refresh=True).record.iterate_objects())
        results = [h for h in results if not h.problems or h.stored in retained]
    damaged = [health.stored for health in results if health.problems]
    if damaged and job.local_dir and job.is_running():
        _request_scrub(job, job.local_dir, view, damaged)
    return results


def _request_scrub(
    job: Job, run_dir: Path, view: CommittedView, objects: list[StoredObject]
) -> None:
    """Start the repair now. A local job's files are read directly, so no node saw the damage."""
    addresses = {node.name: node.address for node in job.get_status().nodes}
    credentials = read_launch_info(run_dir).load_credentials()
    with closing(RemoteFragmentSource(credentials, READ_TIMEOUT_SECONDS)) as source:
        names = view.record.node_names
        source.update_holders(Holder(n, name, addresses.get(name)) for n, name in names.items())
        for stored in objects:
            for fragment, node_id in stored.list_fragments():
                source.report_corruption(fragment, node_id)


def _verify_object(view: CommittedView, stored: StoredObject) -> ObjectHealth:
    if isinstance(view.source, Archive):
        try:
            view.source.verify_object(stored)
        except (CorruptionError, OSError) as error:
            return ObjectHealth(stored, -1, [str(error)], isinstance(error, OSError))
        return ObjectHealth(stored, 0, [])
    if not stored.holders:
        problem = f"{describe_object(stored)} is not yet imported"
        return ObjectHealth(stored, -1, [problem], unreachable_count=1)
    errors, matches_digest, inconsistent = check_object(
        view.source, stored, Transfer(view.record.job_id)
    )
    redundancy = len(stored.holders) - len(errors) - stored.data_count
    subject, names = describe_object(stored), list(map(view.source.get_name, stored.holders))
    problems = [f"{subject} on {names[number]}: {errors[number]}" for number in sorted(errors)]
    if isinstance(view.source, RemoteFragmentSource):
        # Otherwise a silent node would cost one timeout for each of its fragments.
        silent = [number for number in errors if isinstance(errors[number], TimeoutError)]
        view.source.update_holders(Holder(stored.holders[n], names[n], None) for n in silent)
    if redundancy >= 0:
        if not matches_digest:
            problems.append(f"{subject} does not match the manifest's digest")
            return ObjectHealth(stored, -1, problems)
        for number in sorted(inconsistent):
            problems.append(f"{subject} on {names[number]}: fragment does not match the object")
            redundancy -= 1
    return ObjectHealth(stored, redundancy, problems, sum(not is_lost(e) for e in errors.values()))
