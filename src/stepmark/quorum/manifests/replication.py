"""How a leader spreads manifest files, and when they count as durable. No I/O happens here.

The leader pushes each new file once, through the relay tree. A node that has missed it pulls it
from the peer that its next directive names.
"""

import math
from collections.abc import Callable, Mapping, Set
from typing import NamedTuple

from msgspec.structs import replace

from stepmark.quorum.manifests.catalog import Catalog
from stepmark.quorum.manifests.files import MAX_FILE_BYTES
from stepmark.quorum.messages import CatalogOffer, StorageReport, WriteManifests, send_through_tree
from stepmark.quorum.record import ControlRecord
from stepmark.quorum.tolerance import get_tolerance

MAX_PUSHED_BYTES = MAX_FILE_BYTES
"""The nodes pull the rest. Only a migration or a repair of many checkpoints has more."""
PEER_STALL_RETRIES = 3
"""After this many retry intervals without a new holder, one node may pull from the leader."""


class StorageSet(NamedTuple):
    """The storage nodes that the next record should list."""

    domains: Mapping[int, str]
    """The failure domain of each node that is available and not draining, or may be restarting."""

    def list_nodes(self, record: ControlRecord) -> tuple[int, ...]:
        """A voter is listed for as long as it votes."""
        return tuple(sorted({*self.domains, *record.voters}))

    def is_durable(self, record: ControlRecord, holders: Set[int]) -> bool:
        """Whether holders are a majority, and survive every loss that the parts of record do."""
        node_ids = self.list_nodes(record)
        if 2 * sum(node in holders for node in node_ids) <= len(node_ids):
            return False
        count_copies = get_tolerance(record).count_fragments
        count = count_copies(domain for node, domain in self.domains.items() if node in holders)
        return count >= min(record.membership.parity_count + 1, count_copies(self.domains.values()))


def find_catalog_holders(
    digest: bytes, generation: int, nodes: Mapping[int, StorageReport]
) -> set[int]:
    """Return the storage nodes that have synced every file of the catalog.

    The promise of generation is what protects uncommitted files across a node's restart.
    """
    return {
        node
        for node, report in nodes.items()
        if not report.is_witness
        and (not digest or (digest in report.catalogs and report.promised_generation == generation))
    }


class ManifestReplication:
    def __init__(self, retry_seconds: float, send: Callable[[int, object], None]) -> None:
        self._retry_seconds = retry_seconds
        self._send = send
        self._offer: CatalogOffer | None = None
        self._sources: list[StorageReport] = []
        self._progress_time = -math.inf
        self._direct_process_id = 0
        """Of the node whose next offer lets it pull from the leader."""
        self._offer_count = self._stall_count = 0

    def push_files(
        self,
        record: ControlRecord,
        catalog: Catalog,
        previous: Catalog,
        nodes: Mapping[int, StorageReport],
    ) -> None:
        contents, size = [], 0
        for digest, file in catalog.files.files.items():
            if digest not in previous.files and size + file.size <= MAX_PUSHED_BYTES:
                contents.append(file.read_bytes())
                size += file.size
        offer = CatalogOffer(record.version, catalog.digest)
        write = WriteManifests(record.job_id, offer, tuple(contents))
        send_through_tree(self._send, write, nodes.values())

    def observe_nodes(
        self,
        now: float,
        record: ControlRecord,
        catalog: Catalog,
        nodes: Mapping[int, StorageReport],
    ) -> None:
        """Call it before create_offer, with the newest record that this leader has proposed."""
        sources = [report for report in nodes.values() if catalog.digest in report.catalogs]
        is_new = self._offer is None or self._offer.digest != catalog.digest
        if is_new or len(sources) > len(self._sources):
            self._progress_time, self._direct_process_id = now, 0
        self._sources = sources
        self._offer = CatalogOffer(record.version, catalog.digest) if catalog.digest else None
        timeout = self._retry_seconds * (PEER_STALL_RETRIES if sources else 1)
        if self._offer and now - self._progress_time >= timeout:
            lacking = [r for r in nodes.values() if r.disk_is_healthy and self._lacks_files(r)]
            self._progress_time = now
            if lacking:
                self._stall_count += 1
                self._direct_process_id = lacking[self._stall_count % len(lacking)].info.process_id

    def create_offer(self, report: StorageReport) -> CatalogOffer | None:
        """Successive offers name different peers, so that no slow or cut-off one blocks a node."""
        if self._offer is None or not self._lacks_files(report):
            return None
        if report.info.process_id == self._direct_process_id:
            self._direct_process_id = 0
            return replace(self._offer, is_direct=True)
        if not self._sources:
            return self._offer
        self._offer_count += 1
        source = self._sources[hash((self._offer_count, report.node_id)) % len(self._sources)]
        return replace(self._offer, source=source.info.address)

    def _lacks_files(self, report: StorageReport) -> bool:
        return bool(
            self._offer and not (report.is_witness or self._offer.digest in report.catalogs)
        )
