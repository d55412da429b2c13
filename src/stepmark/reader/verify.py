"""Reads every retained byte, and counts the intact fragments of each object."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from stepmark.errors import CorruptionError
from stepmark.parts.archive import Archive
from stepmark.parts.blocks import BlockView, combine_digests
from stepmark.parts.coding import ErasureCode
from stepmark.parts.download import allocate_buffer, describe_object, is_lost, read_fragment
from stepmark.parts.fragment_source import RemoteFragmentSource
from stepmark.parts.streams import ROUND_BYTES
from stepmark.parts.stripe_copy import StripeCopy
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
            view.read_object(stored)
        except (CorruptionError, OSError) as error:
            return ObjectHealth(stored, -1, [str(error)], isinstance(error, OSError))
        return ObjectHealth(stored, 0, [])
    if not stored.holders:
        problem = f"{describe_object(stored)} is not yet imported"
        return ObjectHealth(stored, -1, [problem], unreachable_count=1)
    blocks = BlockView(allocate_buffer(stored.size))
    code = ErasureCode(blocks, stored.data_count, len(stored.holders) - stored.data_count)
    intact: dict[int, list[memoryview]] = {}
    problems, unreachable_count = [], 0
    for number, node_id in enumerate(stored.holders):
        ranges = code.list_data_ranges(number, 0, code.share_size)
        if code.is_parity(number) or (stored.data_count == 1 and intact):
            ranges = [allocate_buffer(code.share_size)]
        try:
            read_fragment(view.source, stored, number, ranges, Transfer(view.record.job_id))
        except OSError as error:
            unreachable_count += not is_lost(error)
            problems.append(
                f"{describe_object(stored)} on {view.source.get_name(node_id)}: {error}"
            )
        else:
            intact[number] = ranges
    redundancy = len(intact) - stored.data_count
    if redundancy < 0:
        return ObjectHealth(stored, redundancy, problems, unreachable_count)
    missing = [number for number in range(stored.data_count) if number not in intact]
    if missing and stored.data_count > 1:
        parity = [(n, ranges[0]) for n, ranges in intact.items() if code.is_parity(n)]
        code.reconstruct(missing, dict(parity[: len(missing)]))
    if combine_digests(blocks.compute_block_digests()) != stored.digest:
        problem = f"{describe_object(stored)} does not match the manifest's digest"
        return ObjectHealth(stored, -1, [*problems, problem])
    for number in _find_inconsistent_fragments(code, intact):
        name = view.source.get_name(stored.holders[number])
        problems.append(f"{describe_object(stored)} on {name}: fragment does not match the object")
        redundancy -= 1
    return ObjectHealth(stored, redundancy, problems, unreachable_count)


def _find_inconsistent_fragments(
    code: ErasureCode, fragments: dict[int, list[memoryview]]
) -> list[int]:
    """A fragment's own digest shows that it is unchanged, not that it was encoded correctly."""
    inconsistent, copy = set(), StripeCopy(code, ROUND_BYTES)
    numbers = [number for number in fragments if code.data_count == 1 or code.is_parity(number)]
    for start in range(0, code.share_size, ROUND_BYTES):
        copy.load_ranges(start)
        for number in numbers:
            data = fragments[number][0][start : start + ROUND_BYTES]
            if bytes(data) != bytes(copy.read_range(number)):
                inconsistent.add(number)
    return sorted(inconsistent)
