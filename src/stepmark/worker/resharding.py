"""Restores a rank from a checkpoint of another worker count. See journal/resizing.md."""

import itertools
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import closing, contextmanager
from functools import partial
from typing import NamedTuple, TypeVar

from msgspec import Struct, msgpack

from stepmark.parts.fragment_source import RemoteFragmentSource
from stepmark.parts.ranges.checkpoint import CheckpointRanges, run_in_threads
from stepmark.parts.ranges.objects import ObjectRanges
from stepmark.parts.transfer import Transfer, TransferError
from stepmark.protocol.agent import ManifestSlice
from stepmark.protocol.worker import ProgressMessage, ReshardingWait
from stepmark.quorum.record import Part, SharedContent, StoredObject
from stepmark.state.resharding.request import ReshardFunctions
from stepmark.worker.resize_prefetch import create_source, list_objects
from stepmark.worker.session import Session

ResultT = TypeVar("ResultT")


class ReshardingRules(NamedTuple):
    """The arguments of Worker.steps with these names."""

    replicated_keys: Collection[str] = ()
    reshard: ReshardFunctions | None = None


class _VerifiedSlice(Struct, frozen=True, array_like=True):
    manifest: ManifestSlice
    block_digests: dict[bytes, bytes]


@contextmanager
def open_saved_parts(session: Session) -> Iterator[CheckpointRanges]:
    """A collective. Each rank verifies the block digests of one slice, and gets all others."""
    own = session.wait_until(lambda directive: directive.resharding).resharding
    assert own
    prefetch, count = session.resize_prefetch, session.assignment.saved_world_size
    session.link.send(ProgressMessage(f"resharding the checkpoint of {count} workers"))
    with closing(create_source(session.config, session.generation, own)) as source:
        objects = ObjectRanges(source, Transfer(own.job_id))
        run_tasks = _RetryingTasks(session, source).run_tasks

        def obtain_digests(stored: StoredObject) -> bytes:
            return prefetch.wait_for_digests(stored) or objects.fetch_block_digests(stored)

        by_digest = list_objects(own.manifest)
        digests = run_tasks([partial(obtain_digests, stored) for stored in by_digest.values()])
        verified = _VerifiedSlice(own.manifest, dict(zip(by_digest, digests, strict=True)))
        gathered = session.run_all_gather(msgpack.encode(verified))
        slices = [msgpack.decode(encoded, type=_VerifiedSlice) for encoded in gathered]
        block_digests = {key: d for each in slices for key, d in each.block_digests.items()}
        parts, shared = join_slices([each.manifest for each in slices])
        yield CheckpointRanges(parts, shared, block_digests, objects, run_tasks)


def join_slices(slices: Sequence[ManifestSlice]) -> tuple[list[Part], list[SharedContent]]:
    """Return Checkpoint.parts and Checkpoint.shared. slices is indexed by rank."""
    shared = zip(*(each.shared for each in slices), strict=True)
    return (
        [part for each in slices for part in each.parts],
        [tuple(itertools.chain(*shares)) for shares in shared],
    )


class _RetryingTasks:
    """Waits for unavailable storage nodes until the generation ends, as an agent's restore does."""

    def __init__(self, session: Session, source: RemoteFragmentSource) -> None:
        self._session = session
        self._source = source

    def run_tasks(self, tasks: Sequence[Callable[[], ResultT]]) -> list[ResultT]:
        return run_in_threads([partial(self._run_task, task) for task in tasks])

    def _run_task(self, task: Callable[[], ResultT]) -> ResultT:
        session, source, delay = self._session, self._source, 0.0
        while True:
            session.check_fence()
            try:
                result = task()
            except TransferError as error:
                session.link.send(ReshardingWait(session.generation, str(error)))
                delay = min(2 * delay + 0.05, 1.0)
                source.timeout_seconds = min(1.5 * source.timeout_seconds, 60.0)
                if resharding := session.wait_until(lambda _: False, delay).resharding:
                    source.update_holders(resharding.holders)
            else:
                if delay:
                    session.link.send(ReshardingWait(session.generation, ""))
                return result
            finally:
                session.set_activity("starting")  # Or the rank would count as stalled.
