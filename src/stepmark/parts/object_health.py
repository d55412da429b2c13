"""Verifies objects, either here or on storage nodes, which divide the reads among them."""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import msgspec

from stepmark.parts.download import describe_object, is_lost
from stepmark.parts.fragment_source import FragmentSource, RemoteFragmentSource
from stepmark.parts.messages import ObjectHealth, Refusal, RefusedError, VerifyObjects
from stepmark.parts.object_check import check_object
from stepmark.parts.transfer import Transfer
from stepmark.protocol.agent import Holder
from stepmark.quorum.record import StoredObject, summarize_objects
from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import receive_message, send_message

MIN_DELEGATED_OBJECTS = 128
MAX_BATCH_OBJECTS = 64
MAX_BATCH_BYTES = 256 << 20
MIN_PARALLEL_BATCHES = 64
MAX_PARALLEL_BATCHES = 512
"""Each takes a descriptor of the command, whose limit is often 1,024."""
MIN_BYTES_PER_SECOND = 10e6
"""A slower node's objects are left to the caller."""
_DECODER: msgspec.msgpack.Decoder[ObjectHealth | Refusal] = msgspec.msgpack.Decoder(
    ObjectHealth | Refusal
)


def verify_object(source: FragmentSource, job_id: int, stored: StoredObject) -> ObjectHealth:
    if not stored.holders:
        problem = f"{describe_object(stored)} is not yet imported"
        return ObjectHealth(stored, -1, [problem], unreachable_count=1)
    errors, matches_digest, inconsistent = check_object(source, stored, Transfer(job_id))
    redundancy = len(stored.holders) - len(errors) - stored.data_count
    subject, names = describe_object(stored), list(map(source.get_name, stored.holders))
    problems = [f"{subject} on {names[number]}: {errors[number]}" for number in sorted(errors)]
    if isinstance(source, RemoteFragmentSource):
        # Otherwise a silent node would cost one timeout for each of its fragments.
        silent = [number for number in errors if isinstance(errors[number], TimeoutError)]
        source.update_holders(Holder(stored.holders[n], names[n], None) for n in silent)
    if redundancy >= 0:
        if not matches_digest:
            problems.append(f"{subject} does not match the manifest's digest")
            return ObjectHealth(stored, -1, problems)
        for number in sorted(inconsistent):
            problems.append(f"{subject} on {names[number]}: fragment does not match the object")
            redundancy -= 1
    return ObjectHealth(stored, redundancy, problems, sum(not is_lost(e) for e in errors.values()))


def iterate_results(credentials: Credentials, request: VerifyObjects) -> Iterator[ObjectHealth]:
    """Execute request on a storage node."""
    with closing(RemoteFragmentSource(credentials, request.timeout_seconds)) as source:
        source.job_id = request.job_id
        source.update_holders(request.holders)
        for stored in request.objects:
            yield verify_object(source, request.job_id, stored)


def verify_on_nodes(
    source: RemoteFragmentSource, objects: Sequence[StoredObject]
) -> dict[StoredObject, ObjectHealth]:
    """Return the results for those of objects that a node has verified. Few are not delegated."""
    if len(objects) < MIN_DELEGATED_OBJECTS:
        return {}
    batch_counts: Counter[int] = Counter()
    futures = []
    # A node reads one fragment at a time, so small objects cost it round trips, not bandwidth.
    delegate_count = min(len(summarize_objects(objects).node_ids) or 1, MAX_PARALLEL_BATCHES)
    batch_size = min(MAX_BATCH_OBJECTS, math.ceil(len(objects) / delegate_count))
    with ThreadPoolExecutor(max(MIN_PARALLEL_BATCHES, delegate_count)) as executor:
        for batch in _divide_objects(objects, batch_size):
            node_ids = list(dict.fromkeys(node for stored in batch for node in stored.holders))
            if reachable := list(filter(source.is_reachable, node_ids)):
                delegate = min(reachable, key=batch_counts.__getitem__)
                batch_counts[delegate] += 1
                futures.append(executor.submit(_request_results, source, delegate, batch, node_ids))
        try:
            return {health.stored: health for future in futures for health in future.result()}
        finally:
            executor.shutdown(cancel_futures=True)


def _divide_objects(objects: Sequence[StoredObject], size: int) -> Iterator[list[StoredObject]]:
    """Neighbouring ranks share their holders, so a batch needs few connections."""
    batch: list[StoredObject] = []
    for stored in objects:
        batch.append(stored)
        if len(batch) == size or sum(o.size for o in batch) >= MAX_BATCH_BYTES:
            yield batch
            batch = []
    yield batch


def _request_results(
    source: RemoteFragmentSource, delegate: int, objects: list[StoredObject], node_ids: list[int]
) -> list[ObjectHealth]:
    """A delegate that cannot read an object may only be cut off, so that result is left out."""
    results, holders = [], tuple(map(source.get_holder, node_ids))
    request = VerifyObjects(source.job_id, tuple(objects), holders, source.timeout_seconds)
    with suppress(OSError), closing(source.acquire_connection(delegate)) as connection:
        send_message(connection, request)
        for stored in objects:
            # One holder may be silent.
            connection.settimeout(2 * source.timeout_seconds + stored.size / MIN_BYTES_PER_SECOND)
            if isinstance(reply := receive_message(connection, _DECODER), Refusal):
                raise RefusedError(reply)
            if reply.redundancy >= 0:
                results.append(reply)
    return results
