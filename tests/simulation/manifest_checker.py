"""Checks promise 1, and the deletion rule, from the manifest files that reach each disk.

It shares the decoding of those files with the production code, and none of its decisions.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from stepmark.quorum.manifests.catalog import EMPTY_CATALOG, Catalog, CatalogLoader
from stepmark.quorum.record import NO_VERSION, ControlRecord, FragmentId, ObjectKey, Version
from tests.simulation.event_loop import Disk
from tests.simulation.violations import require


def load_catalog(
    digest: bytes, files: Mapping[bytes, bytes], previous: Catalog = EMPTY_CATALOG
) -> Catalog | None:
    """Return None if files lacks one of the catalog's files."""
    loader = CatalogLoader(previous)
    while (catalog := loader.load_catalog(digest)) is None:
        if not loader.add_files(files[name] for name in loader.missing_digests if name in files):
            break
    return catalog


class ManifestChecker:
    def __init__(self) -> None:
        self.digests: dict[Version, frozenset[bytes]] = {}
        """The files of each record that a node has accepted."""
        self._contents: dict[bytes, bytes] = {}
        self._catalog = EMPTY_CATALOG
        self._stored: dict[int, set[bytes]] = defaultdict(set)
        """By node: what it has synced and not deleted. A fault may have destroyed it since."""
        self._checked: set[tuple[bytes, tuple[int, ...]]] = set()
        self._checked_attempts: set[tuple[int, int]] = set()
        self._commits: list[tuple[ControlRecord, set[ObjectKey]]] = []
        self._newest_version = NO_VERSION
        self._retired: set[bytes] = set()

    def observe_files(self, disk: Disk, files: Mapping[bytes, bytes]) -> None:
        self._contents |= files
        self._stored[disk.state.node_id].update(files)

    def observe_image(self, disk: Disk) -> None:
        """An old image may bring deleted files back."""
        self._stored[disk.state.node_id].update(disk.manifests)

    def has_damaged_files(self, disk: Disk) -> bool:
        """Whether a fault has destroyed a file that no commit has retired."""
        digests = self._stored[disk.state.node_id] - self._retired
        return not all(map(disk.has_manifest, digests))

    def observe_accepted_record(self, record: ControlRecord) -> ControlRecord:
        """Return its resolved form. Once one node has accepted it, an election may commit it."""
        if record.catalog is None:
            is_first_record = not (record.index.next_attempt or record.storage_nodes)
            message = f"{record.version} holds a manifest itself"
            require(is_first_record or not record.checkpoints, "majority", message)
            self.digests[record.version] = frozenset()
            return record
        digest = record.catalog.digest
        catalog = load_catalog(digest, self._contents, self._catalog)
        require(catalog, "majority", f"no node has a manifest file of {record.version}")
        self._catalog = catalog
        self.digests[record.version] = frozenset(self._catalog.files)
        if (digest, record.storage_nodes) not in self._checked:
            self._checked.add((digest, record.storage_nodes))
            self._check_majority(record)
        return self._catalog.resolve_record(record)

    def observe_commit(self, record: ControlRecord, keys: Iterable[ObjectKey]) -> None:
        self._commits.append((record, set(keys)))
        if record.version > self._newest_version:
            self._retired |= self.digests.get(self._newest_version, set())
            self._retired -= self.digests.get(record.version, set())
            self._newest_version = record.version

    def observe_file_deletion(self, disk: Disk, digest: bytes) -> None:
        node_id, live = disk.state.node_id, self.digests.get(self._newest_version, frozenset())
        was_complete = live <= self._stored[node_id] and live <= disk.manifests.keys()
        message = f"node {node_id} deleted the live manifest file {digest.hex()}"
        require(not (was_complete and digest in live), "collection", message)
        self._stored[node_id].discard(digest)

    def observe_retirement(self, disk: Disk, fragments: Iterable[FragmentId]) -> None:
        """The node must have every manifest of a commit that has retired all of fragments."""
        node_id, keys = disk.state.node_id, {fragment.key for fragment in fragments}
        has_manifests = any(
            self.digests[record.version] <= self._stored[node_id]
            and live_keys.isdisjoint(keys)
            and all(record.is_attempt_resolved(*key[:2]) for key in keys)
            for record, live_keys in reversed(self._commits)
        )
        message = f"node {node_id} deletes {min(keys)} without the manifests that retire it"
        require(has_manifests, "collection", message)

    def _check_majority(self, record: ControlRecord) -> None:
        digests, node_ids = self.digests[record.version], {*record.storage_nodes, *record.voters}
        count = sum(digests <= self._stored[node] for node in node_ids)
        message = f"{count} of {len(node_ids)} storage nodes have the manifests of {record.version}"
        require(2 * count > len(node_ids), "majority", message)
        self._check_domains(record, {node for node in node_ids if digests <= self._stored[node]})

    def _check_domains(self, record: ControlRecord, holders: set[int]) -> None:
        """A new manifest outlives its parts, as far as these are on nodes that are still listed."""
        for newest in self._catalog.checkpoints[-1:]:
            if (newest.generation, newest.attempt) in self._checked_attempts:
                return
            self._checked_attempts.add((newest.generation, newest.attempt))
            domains = {
                n: record.membership.node_locations[n].failure_domain for n in record.storage_nodes
            }
            tolerated_count = min(
                len({domains[node] for node in stored.holders if node in domains})
                - stored.data_count
                for stored in newest.list_objects()
            )
            count = len({domains[node] for node in holders if node in domains})
            message = f"{count} domains have a manifest whose parts may lose {tolerated_count}"
            require(count > tolerated_count, "majority", message)
