"""Which manifest files a storage node pulls, reports and keeps. No I/O happens here.

Invariants:
- A catalog is reported only once all of its files are synced and verified.
- Its files stay until the node applies a commit at or after the catalog's version that does not
  name it. Until then a leader may count the report, or the catalog may be the committed one.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from stepmark.protocol.actions import Reply
from stepmark.quorum.manifests.files import MAX_FILE_BYTES, compute_file_digest
from stepmark.quorum.messages import CatalogOffer, ReadManifests
from stepmark.quorum.record import NO_VERSION, Version
from stepmark.storage.disk_health import DiskHealth
from stepmark.storage.live_objects import LiveObjects, NodeIdentities
from stepmark.storage.manifest_store import DeleteManifests, SyncManifests, SyncResult
from stepmark.transport.sockets import Address

MAX_CHECKED_CATALOGS = 16
"""A node that applies no commit checks and reports only the newest ones, and its accepted one."""
SCRUB_TIMEOUTS = 2
"""At this interval the node lists its files, and reads one of them."""


@dataclass(frozen=True)
class PullManifests:
    """Send request to a peer, and call handle_manifests_pulled with its reply or with none."""

    address: Address
    request: ReadManifests


ManifestAction = SyncManifests | DeleteManifests | PullManifests | Reply


class ManifestReplica:
    def __init__(
        self, process_id: int, node_id: int, health: DiskHealth, failure_timeout: float
    ) -> None:
        self.identities = NodeIdentities(node_id)
        self._process_id = process_id
        self._health = health
        self._scrub_interval = SCRUB_TIMEOUTS * failure_timeout
        self._scrub_seconds = self._scrub_interval
        """When the next scrub is due, in DiskHealth.running_seconds."""
        self._versions: dict[bytes, Version] = {}
        """For each protected catalog, the highest record that is known to name it."""
        self._accepted_digest = b""
        self._complete: dict[bytes, tuple[NodeIdentities, LiveObjects]] = {}
        self._missing: dict[bytes, list[bytes]] = {}
        self._received: dict[bytes, bytes] = {}
        self._source: tuple[int, Address] | None = None
        """The job id and the peer of the last offer, until a pull from that peer gives nothing."""
        self._is_syncing = self._is_pulling = self._has_failed = self._awaits_tick = False
        self._released_version = NO_VERSION
        self._may_have_garbage = True

    def list_protected_catalogs(self) -> tuple[bytes, ...]:
        return tuple(sorted(self._versions, key=self._versions.__getitem__))

    def list_complete_catalogs(self) -> tuple[bytes, ...]:
        return tuple(self._complete)

    def find_live_objects(self, digest: bytes) -> LiveObjects | None:
        identities, objects = self._complete.get(digest, (None, None))
        return objects if identities == self.identities else None

    def protect_catalog(self, version: Version, digest: bytes) -> bool:
        """Return False if a later commit has been applied."""
        if is_current := version >= self._released_version:
            self._versions[digest] = max(version, self._versions.get(digest, NO_VERSION))
        return is_current

    def set_accepted_catalog(self, version: Version, digest: bytes) -> None:
        self._accepted_digest = digest
        self.protect_catalog(version, digest)

    def release_catalogs(self, committed: Version) -> None:
        """Call it once the node has every file of that commit."""
        protected = {d: version for d, version in self._versions.items() if version >= committed}
        self._may_have_garbage |= len(protected) < len(self._versions)
        self._versions, self._released_version = protected, committed
        self._discard_unchecked_results()

    def collect_garbage(self, confirmed_version: Version) -> list[ManifestAction]:
        """Only the commit that confirms this process resolves what its predecessor reported."""
        if not self._may_have_garbage or self._released_version < confirmed_version:
            return []
        self._may_have_garbage = False
        return [DeleteManifests(self.list_protected_catalogs())]

    def add_files(self, contents: Iterable[bytes]) -> None:
        """A disk that fails or falls far behind drops them, and pulls later what is still live."""
        if not self._has_failed and sum(map(len, self._received.values())) < MAX_FILE_BYTES:
            self._received |= {compute_file_digest(content): content for content in contents}

    def add_requested_files(self, contents: Iterable[bytes]) -> bool:
        """Return whether one of them was missing."""
        missing = set(self._list_missing_digests())
        requested = [content for content in contents if compute_file_digest(content) in missing]
        self.add_files(requested)
        return bool(requested)

    def handle_offer(self, job_id: int, offer: CatalogOffer) -> list[ManifestAction]:
        self.protect_catalog(offer.version, offer.digest)
        if offer.source:
            self._source = (job_id, offer.source)
        actions = self.start_operations()
        digests = self._missing.get(offer.digest)
        if offer.is_direct and digests and not (self._is_syncing or self._received):
            actions.append(Reply(ReadManifests(job_id, tuple(digests), self._process_id)))
        return actions

    def handle_pulled(self, contents: Iterable[bytes]) -> list[ManifestAction]:
        self._is_pulling = False
        if not self.add_requested_files(contents):
            self._source = None
        return self.start_operations()

    def handle_synced(self, action: SyncManifests, result: SyncResult) -> None:
        self._is_syncing = False
        self._has_failed = self._awaits_tick = bool(result.error)
        self._health.end_operation("store manifests", result.error)
        if result.error:
            self._received |= action.files
        for digest, missing in result.missing.items():
            self._complete.pop(digest, None)
            if not action.files.keys().isdisjoint(missing):  # The disk did not return a new file.
                self._source = None
        for digest, objects in result.complete.items():
            self._complete[digest] = (action.identities, objects)
            self._missing.pop(digest, None)
        self._missing |= result.missing
        self._discard_unchecked_results()

    def handle_tick(self) -> list[ManifestAction]:
        self._awaits_tick = False
        return self.start_operations(self._health.running_seconds >= self._scrub_seconds)

    def start_operations(self, is_scrub: bool = False) -> list[ManifestAction]:
        """Store what has arrived. Otherwise pull what the newest catalog lacks."""
        if self._is_syncing or self._awaits_tick:
            return []
        catalogs = tuple(
            digest
            for digest in self._list_checked_catalogs()
            if is_scrub
            or not (
                self.find_live_objects(digest) or (digest in self._missing and not self._received)
            )
        )
        if catalogs or self._received:
            files, self._received, self._is_syncing = self._received, {}, True
            if is_scrub:
                self._scrub_seconds = self._health.running_seconds + self._scrub_interval
            if files:
                self._health.begin_operation("store manifests")
            return [SyncManifests(files, catalogs, self.identities, is_scrub)]
        may_pull = not (self._is_pulling or self._has_failed)
        if may_pull and self._source and (digests := self._list_missing_digests()):
            (job_id, address), self._is_pulling = self._source, True
            return [PullManifests(address, ReadManifests(job_id, tuple(digests)))]
        return []

    def _list_missing_digests(self) -> list[bytes]:
        newest = max(self._versions, key=self._versions.__getitem__, default=b"")
        return self._missing.get(newest, [])

    def _list_checked_catalogs(self) -> list[bytes]:
        newest = self.list_protected_catalogs()[-MAX_CHECKED_CATALOGS:]
        return [d for d in self._versions if d in newest or d == self._accepted_digest]

    def _discard_unchecked_results(self) -> None:
        checked = self._list_checked_catalogs()
        self._complete = {d: self._complete[d] for d in checked if d in self._complete}
        self._missing = {d: self._missing[d] for d in checked if d in self._missing}
