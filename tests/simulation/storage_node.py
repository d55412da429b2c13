"""The simulated counterpart of stepmark.storage.node and its fragment server."""

import errno

from stepmark.protocol.actions import Publish, Reply
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.fragment_batches import expand_batches
from stepmark.quorum.messages import ConfirmFragments, ManifestContents, StorageDirective
from stepmark.quorum.record import FragmentId, ObjectKey
from stepmark.storage.machine import (
    ApplyCommit,
    CreateBackup,
    PersistState,
    Relay,
    ServeManifests,
    StorageMachine,
    VerifyFragments,
)
from stepmark.storage.manifest_replica import PullManifests
from stepmark.storage.manifest_store import DeleteManifests, ManifestStore, SyncManifests
from tests.simulation.checker import require
from tests.simulation.network import Node


class ManifestDirectory:
    def __init__(self, disk, checker) -> None:
        self._disk, self._checker = disk, checker

    def list_digests(self) -> set[bytes]:
        return set(self._disk.manifests)

    def read_file(self, digest: bytes) -> bytes | None:
        is_readable = self._disk.has_manifest(digest) and not self._disk.has_read_errors
        return self._disk.manifests[digest] if is_readable else None

    def write_files(self, files) -> None:
        if self._disk.is_failing:
            raise OSError(errno.EIO, "Input/output error")
        self._disk.manifests |= files
        if not self._disk.is_copy:
            self._checker.manifests.observe_files(self._disk, files)

    def delete_files(self, digests) -> None:
        for digest in digests:
            self._checker.manifests.observe_file_deletion(self._disk, digest)
            del self._disk.manifests[digest]


class StorageNode(Node):
    def __init__(self, cluster, host, role: str = "storage") -> None:
        super().__init__(cluster, host, role)
        self.disk = disk = host.disk
        config = cluster.config
        self.machine = StorageMachine(
            self.info, disk.state, disk.fragments, config.failure_timeout, role == "witness"
        )
        self.machine.capacity_bytes = disk.capacity_bytes
        self._leader: Node | None = None
        self._unsynced: AcceptorState | None = None
        self.sync_delay_seconds = 0.0
        self._manifest_directory = ManifestDirectory(disk, cluster.checker)
        self._manifests = ManifestStore(self._manifest_directory)
        self._manifest_queue: list[SyncManifests | DeleteManifests] = []
        self._pull: PullManifests | None = None
        self.call_periodically(config.retry_seconds, self._handle_tick)

    def handle_message(self, source, message) -> None:
        if isinstance(message, ManifestContents) and source.role == "storage":
            self._finish_pull(self._pull, message.contents)
            return
        self._execute_actions(self.machine.handle_message(self.read_clock(), message), source)
        if (
            isinstance(message, StorageDirective)
            and message.coordinator_id == self.machine.acceptor.state.promised_to
        ):
            self._leader = source

    def handle_disconnect(self, peer) -> None:
        if peer is self._leader:
            self._execute_actions(self.machine.handle_leader_disconnected(self.read_clock()))

    def kill(self) -> None:
        """A write that was not synced may or may not have reached the disk."""
        super().kill()
        if self._unsynced and self.cluster.rng.random() < 0.3:
            self._write_state(self._unsynced)
        for action in self._manifest_queue[:1]:
            if isinstance(action, SyncManifests) and not self.disk.is_failing:
                files = {d: c for d, c in action.files.items() if self.cluster.rng.random() < 0.3}
                self._manifest_directory.write_files(files)

    def shut_down(self) -> None:
        self.kill()
        if not (self.disk.is_failing or self.disk.is_hung):
            self._write_state(self.machine.acceptor.get_final_state())

    def discard_if_damaged(self, fragments, check_data: bool = True) -> None:
        for fragment in fragments:
            if self.disk.has_read_errors or fragment in self.disk.unreadable:
                self.machine.set_readable(fragment, False)
            elif fragment not in self.disk.fragments or (
                check_data and fragment in self.disk.corrupt
            ):
                self.machine.discard_fragment(fragment)
                self.disk.fragments.pop(fragment, None)
            elif check_data:
                self.machine.set_readable(fragment, True)

    def write_fragment(
        self, fragment: FragmentId, content: bytes, fenced_key: ObjectKey
    ) -> str | None:
        """Sync an admitted fragment. Return the reason for a refusal, or None to acknowledge."""
        if self.disk.is_hung:
            return "timeout"
        if self.disk.is_failing or self.disk.is_full:
            self.machine.health.refuse_fragments()
            return "write_failed"
        self.disk.fragments[fragment] = content
        self.disk.corrupt.discard(fragment)
        self.cluster.checker.observe_fragment(self.disk, fragment, content)
        if self.disk.corrupts_writes:
            self.cluster.corrupt_fragments(self.disk, [fragment])
        if refusal := self.machine.add_fragment(fragment, fenced_key):
            return refusal.reason
        accepted = self.cluster.checker.synced.get(self.disk.state.accepted)
        if not (accepted and fenced_key[:2] in accepted.index.open_rewrites):
            self.cluster.checker.observe_access(self.disk, fenced_key.generation)
        return None

    def read_fragment(self, job_id: int, generation: int, fragment: FragmentId) -> bytes | str:
        """Return the content, or the reason for a refusal."""
        if refusal := self.machine.check_access(job_id, generation):
            return refusal.reason
        self.cluster.checker.observe_access(self.disk, generation)
        if self.disk.is_hung:
            return "timeout"
        self.discard_if_damaged([fragment])
        if self.disk.has_read_errors or fragment in self.disk.unreadable:
            return "unreadable"
        return self.disk.fragments.get(fragment, "lost")

    def _handle_tick(self) -> None:
        health = self.machine.health
        health.begin_operation("read")
        if not self.disk.is_hung:
            health.end_operation("read", "Input/output error" if self.disk.has_read_errors else "")
            self.discard_if_damaged(sorted(self.machine.unreadable))
        self._execute_actions(self.machine.handle_tick(self.read_clock()))

    def _call_after_io(
        self, callback, *arguments, delay_seconds: float = 0.0, needs_sync: bool = True
    ) -> None:
        def call_unless_hung() -> None:
            if self.disk.is_hung:
                self.call_later(0.1, call_unless_hung)
            else:
                callback(*arguments)

        delay_seconds += self._draw_sync_seconds() if needs_sync else 0.001
        self.call_later(delay_seconds, call_unless_hung)

    def _execute_actions(self, actions, sender: Node | None = None) -> None:
        network = self.network
        for action in actions:
            match action:
                case Publish():
                    self.publish(action.message)
                case Reply():
                    self.send_reply(sender, action.message)
                case PersistState():
                    self._unsynced = action.state
                    self._call_after_io(self._finish_sync, delay_seconds=self.sync_delay_seconds)
                case CreateBackup():
                    self._call_after_io(self._create_backup)
                case VerifyFragments():
                    self._call_after_io(self._verify_fragments, action.request, sender)
                case ApplyCommit():
                    if action.retired and not self.disk.is_copy:
                        self.cluster.checker.manifests.observe_retirement(self.disk, action.retired)
                    self._call_after_io(self._delete_fragments, action.retired)
                case SyncManifests() | DeleteManifests():
                    self._manifest_queue.append(action)
                    if len(self._manifest_queue) == 1:
                        self._start_manifest_action()
                case PullManifests():
                    self._pull = action
                    network.send(self, network.nodes_by_address.get(action.address), action.request)
                    timeout = self.cluster.config.failure_timeout
                    self.call_later(timeout, self._finish_pull, action, ())
                case ServeManifests():
                    self._call_after_io(
                        self._serve_manifests, action.request, sender, needs_sync=False
                    )
                case Relay():
                    network.send(self, network.nodes_by_address.get(action.address), action.message)

    def _create_backup(self) -> None:
        if has_succeeded := not self.disk.is_failing:
            self.disk.backups.append(self.disk.create_image())
        self._execute_actions(self.machine.handle_backup_finished(self.read_clock(), has_succeeded))

    def _start_manifest_action(self) -> None:
        action = self._manifest_queue[0]
        if isinstance(action, SyncManifests) and action.files:
            self._call_after_io(self._finish_manifest_action, delay_seconds=self.sync_delay_seconds)
        else:
            self._call_after_io(self._finish_manifest_action, needs_sync=False)

    def _finish_manifest_action(self) -> None:
        action = self._manifest_queue.pop(0)
        if self._manifest_queue:
            self._start_manifest_action()
        if isinstance(action, DeleteManifests):
            self._manifests.delete_retired_files(action)
        else:
            now, result = self.read_clock(), self._manifests.sync_files(action)
            self._execute_actions(self.machine.handle_manifests_synced(now, action, result))

    def _finish_pull(self, action: PullManifests | None, contents) -> None:
        if action and action is self._pull:
            self._pull = None
            self._execute_actions(self.machine.handle_manifests_pulled(self.read_clock(), contents))

    def _serve_manifests(self, request, sender: Node) -> None:
        self.send_reply(sender, self._manifests.read_files(request))

    def _verify_fragments(self, request: ConfirmFragments, sender: Node) -> None:
        attempt = (request.generation, request.attempt)
        self.cluster.checker.observe_read_back(attempt, expand_batches(request.fragments))
        self.discard_if_damaged(expand_batches(request.fragments))
        self.discard_if_damaged(expand_batches(request.presence_only), check_data=False)
        self._execute_actions(self.machine.handle_verified(self.read_clock(), request), sender)

    def _draw_sync_seconds(self) -> float:
        return 2 * self.disk.sync_seconds * self.cluster.rng.random()

    def _finish_sync(self) -> None:
        state, self._unsynced = self._unsynced, None
        has_failed = self.disk.is_failing
        if not has_failed or self.cluster.rng.random() < 0.3:
            self._write_state(state)
        result = None if has_failed else state
        self._execute_actions(self.machine.handle_persisted(self.read_clock(), result))

    def _write_state(self, state: AcceptorState) -> None:
        if self.disk.is_copy:
            require(state.accepted == self.disk.state.accepted, "copy", "a copy was overwritten")
        else:
            self.cluster.checker.observe_sync(self.disk.state, state)
        self.disk.state = state

    def _delete_fragments(self, fragments) -> None:
        for fragment in fragments:
            self.cluster.checker.observe_deletion(self.disk, fragment)
            self.disk.fragments.pop(fragment, None)
