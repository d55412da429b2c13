"""A model of stepmark.agent.transfers. Each generator yields the seconds that its I/O takes."""

from collections.abc import Iterable, Iterator
from functools import partial
from itertools import chain

from stepmark.agent.actions import (
    StartRestore,
    StartRewrite,
    StartSeal,
    StartUnitListing,
    StartUpload,
    StartVerification,
)
from stepmark.parts.blocks import (
    CHANGED_BUFFER_ERROR,
    combine_digests,
    encode_bitmap,
    find_changed_blocks,
)
from stepmark.parts.units import sample_digests
from stepmark.protocol.agent import (
    Holder,
    Placement,
    PreparedPart,
    Rewrite,
    RewriteResult,
    Seal,
    Upload,
)
from stepmark.quorum.record import FragmentId, ObjectKey, OutputSegment, Share, StoredObject
from tests.simulation import sharing_model
from tests.simulation.job import SLOW_BLOCK_BYTES, compute_digest, split_units
from tests.simulation.links import Flow, get_transfer_bytes

READ_DELAY_SECONDS = 0.001
PROGRESS_FIELDS = {
    "upload": "transferred_bytes",
    "rewrite": "rewrite_progress",
    "archive": "archive_progress",
}
"""Of AgentMachine, by task."""


class TransferFailed(Exception):
    pass


class ObjectLost(TransferFailed):
    pass


class Transfers:
    def __init__(self, agent) -> None:
        self.cancelled: set[str] = set()
        self.upload_seconds = agent.cluster.settings.upload_seconds
        self._agent = agent
        self._cluster = agent.cluster
        self._holders: dict[int, Holder] = {}
        self._slow_blocks: dict[bytes, bytes] = {}
        """The first block of each base that a delta may refer to, by the base's digest."""
        self._share_bases: dict[bytes, bytes] = {}
        self._rewrite: Rewrite | None = None

    def start_task(self, task: str) -> None:
        self.cancelled.discard(task)
        if self._cluster.links and task in PROGRESS_FIELDS:
            setattr(self._agent.machine, PROGRESS_FIELDS[task], 0)

    def update_holders(self, holders: Iterable[Holder]) -> None:
        self._holders.update((holder.node_id, holder) for holder in holders)

    def seal_snapshot(self, action: StartSeal) -> Iterator[float]:
        yield self._draw_seconds(0.002)
        return Upload(action.snapshot, seal=self._compute_seal(action.buffer_index))

    def list_unit_ids(self, action: StartUnitListing) -> Iterator[float]:
        yield self._draw_seconds(0.002)
        yield from self._load_snapshot(action)
        if not self._matches_seal(action):
            return Upload(action.snapshot, error=CHANGED_BUFFER_ERROR)
        unit_ids = sharing_model.encode_unit_ids(self._agent.buffers[action.buffer_index][0])
        return Upload(action.snapshot, seal=action.seal, unit_ids=unit_ids)

    def upload_part(self, action: StartUpload) -> Iterator[float]:
        buffers = self._agent.buffers
        yield from self._load_snapshot(action)
        content = buffers[action.buffer_index]
        try:
            sent = yield from self._read_buffer(action)
            prepared = yield from self._prepare_part(action, *sent)
            upload = Upload(action.snapshot, prepared, seal=action.seal)
        except TransferFailed as error:
            upload = Upload(action.snapshot, error=str(error))
        self._cluster.checker.observe_upload_end(content, buffers[action.buffer_index])
        return upload

    def verify_buffer(self, action: StartVerification) -> Iterator[float]:
        yield self._draw_seconds(0.02)
        return compute_digest(self._agent.buffers[action.buffer_index][0]) == action.digest

    def restore_part(self, action: StartRestore) -> Iterator[float]:
        part, buffers = action.restore.part, self._agent.buffers

        def is_intact() -> bool:
            return compute_digest(buffers[action.buffer_index][0]) == part.digest

        if not action.download:
            yield self._draw_seconds(0.02)
            return is_intact(), None
        if action.disk_index is not None and (
            yield from self._agent.files.load_buffer(self._agent, action, is_intact)
        ):
            return True, None
        while "restore" not in self.cancelled:
            buffers[action.buffer_index] = (b"partly downloaded", b"")
            buffers[action.workspace_index] = (b"parity fragments", b"")
            try:
                data, base = yield from self.download_part(part, action.restore.contents, "restore")
            except ObjectLost as error:
                return False, str(error)
            except TransferFailed as error:
                if self._cluster.settings.reports_restore_errors:
                    self._agent.machine.restore_error = str(error)
                yield 0.2
            else:
                buffers[action.buffer_index] = (data, b"")
                self._slow_blocks[part.base.digest] = base[:SLOW_BLOCK_BYTES]
                return True, None
        return False, None

    def download_part(self, part, contents, task: str = "reshard") -> Iterator[float]:
        """Return the part and its base."""
        data = base = yield from self._download_object(task, part.base)
        if part.delta:
            data = base[:SLOW_BLOCK_BYTES] + (yield from self._download_object(task, part.delta))
        objects = {}
        for share in chain(*contents):
            for stored in share.list_objects():
                objects[stored.key] = yield from self._download_object(task, stored)
            self._share_bases[share.base.digest] = objects[share.base.key]
        return sharing_model.assemble_part(data, part, contents, objects), base

    def rewrite_object(self, action: StartRewrite) -> Iterator[float]:
        rewrite, disk = action.rewrite, self._agent.host.disk
        while disk and disk.is_hung:
            yield 0.1
        if disk and disk.is_full:
            return RewriteResult(rewrite.key, None, "No space left on device")
        self._rewrite = rewrite
        try:
            if rewrite.replacement:
                return RewriteResult(rewrite.key, (yield from self._replace_fragments(rewrite)))
            data = yield from self.download_sources(rewrite, "rewrite")
            stored = yield from self._store_object("rewrite", data, rewrite.key, action.placement)
        except TransferFailed as error:
            return RewriteResult(rewrite.key, None, str(error))
        return RewriteResult(rewrite.key, stored)

    def _replace_fragments(self, rewrite: Rewrite) -> Iterator[float]:
        stored, replacement = rewrite.sources[0], rewrite.replacement
        targets, holders, data = list(replacement.targets), {}, None
        fragments = stored.list_fragments()

        def store_fragments(numbers: list[int]) -> Iterator[float]:
            while numbers:
                if len(targets) < len(numbers):
                    raise TransferFailed("too few storage nodes accept fragments")
                streams = [(fragments[number][0], targets.pop(0)) for number in numbers]
                numbers = yield from self._send_fragments("rewrite", data, streams, rewrite.key)
                holders.update((f.number, h.node_id) for f, h in streams if f.number not in numbers)

        for number in replacement.numbers if replacement.may_copy else ():
            if not isinstance(data := (yield from self._read_fragment(stored, number)), bytes):
                break
            yield from store_fragments([number])
        if numbers := [number for number in replacement.numbers if number not in holders]:
            data = yield from self._download_object("rewrite", stored)
            yield from store_fragments(numbers)
        stored = stored.replace_holders(holders)
        self._cluster.checker.observe_replacement(stored)
        return stored

    def _read_fragment(self, stored: StoredObject, number: int) -> Iterator[float]:
        fragment, node_id = stored.list_fragments()[number]
        if self._cluster.links and (node := self._connect_holder(self._holders[node_id])):
            size = get_transfer_bytes(stored.key, stored.size) / stored.data_count
            yield from self._move_bytes("rewrite", [(node.host, self._agent.host, size)])
        yield self._draw_seconds(0.02)
        directive, node = (
            self._agent.machine.directive,
            self._connect_holder(self._holders[node_id]),
        )
        return node and node.read_fragment(directive.job_id, directive.read_generation, fragment)

    def download_sources(self, work, task: str = "archive") -> Iterator[float]:
        data = b""
        for source, size in zip(work.sources, work.sizes, strict=True):
            data += (yield from self._download_object(task, source))[:size]
        return data

    def _load_snapshot(self, action: StartUnitListing | StartUpload) -> Iterator[float]:
        is_intact = partial(self._matches_seal, action)
        if action.disk_index is not None and not is_intact():
            yield from self._agent.files.load_buffer(self._agent, action, is_intact)

    def _read_buffer(self, action: StartUpload) -> Iterator[float]:
        """Return the copy that is sent. It is made some time after the upload has started."""
        yield READ_DELAY_SECONDS
        if not self._matches_seal(action):
            raise TransferFailed(CHANGED_BUFFER_ERROR)
        return self._agent.buffers[action.buffer_index]

    def _compute_seal(self, buffer_index: int) -> Seal:
        part, output = self._agent.buffers[buffer_index]
        sample = sample_digests(split_units(part)[1])
        return Seal(compute_digest(part), compute_digest(output), sample)

    def _matches_seal(self, action: StartUpload) -> bool:
        return self._compute_seal(action.buffer_index) == action.seal

    def _draw_seconds(self, mean: float) -> float:
        return 2 * mean * self._cluster.rng.random()

    def _connect_holder(self, holder: Holder):
        network = self._cluster.network
        node = network.nodes_by_address.get(holder.address)
        is_up = node and node.is_running and network.can_connect(self._agent.host, node.host)
        return (
            node if is_up and self._cluster.rng.random() >= network.loss_probability / 8 else None
        )

    def _prepare_part(self, action: StartUpload, part: bytes, output: bytes) -> Iterator[float]:
        snapshot, placement = action.snapshot, action.placement
        key = ObjectKey(snapshot.generation, snapshot.attempt, action.rank, "part")
        digest, base, delta, segment = compute_digest(part), action.delta_base, None, None
        references, shared_digests, shares = [], [], []
        for plan in action.sharing.contents if action.sharing else ():
            reference, slices = sharing_model.slice_content(part, plan)
            references.append(reference)
            shared_digests.append(combine_digests(list(map(compute_digest, slices))))
            if plan.share_index is not None:
                share_key = key._replace(rank=plan.key_number, kind="share")
                share = yield from self._store_share(
                    slices[plan.share_index], share_key, plan.delta_base, placement
                )
                shares.append((plan.content_index, plan.share_index, share))
        part = sharing_model.extract_remainder(part, references)
        base_block = base and self._slow_blocks.get(base.digest)
        if self._cluster.settings.has_deltas and base_block == part[:SLOW_BLOCK_BYTES]:
            delta = yield from self._store_object("upload", part[SLOW_BLOCK_BYTES:], key, placement)
        else:
            base = yield from self._store_object("upload", part, key, placement)
            self._slow_blocks[digest] = part[:SLOW_BLOCK_BYTES]
        if output:
            stored = yield from self._store_object(
                "upload", output, key._replace(kind="output"), action.output_placement or placement
            )
            segment = OutputSegment(snapshot.output_offset, len(output), stored)
        return PreparedPart(
            action.seal.part_digest,
            base,
            delta,
            output=segment,
            shared=tuple(references),
            shared_digests=tuple(shared_digests),
            shares=tuple(shares),
        )

    def _store_share(
        self, data: bytes, key: ObjectKey, base: StoredObject | None, placement: Placement
    ) -> Iterator[float]:
        digest, delta = compute_digest(data), None
        base_data = self._share_bases.get(base.digest, b"") if base else b""
        changed = find_changed_blocks(base_data, data)
        if not self._cluster.settings.has_deltas or 2 * len(changed) > len(data):
            base = yield from self._store_object("upload", data, key, placement)
            self._share_bases[digest] = data
        elif changed:
            changed_bytes = bytes(data[index] for index in changed)
            delta = yield from self._store_object("upload", changed_bytes, key, placement)
        return Share(len(data), digest, base, delta, encode_bitmap(changed) if delta else b"")

    def _store_object(
        self, task: str, data: bytes, key: ObjectKey, placement: Placement
    ) -> Iterator[float]:
        """Redirect the fragments of failed nodes, and narrow the code when no node is spare."""
        nodes, parity_count = list(placement.candidates), placement.parity_count
        maximum = placement.max_data_count
        while (data_count := min(len(nodes) - parity_count, maximum)) >= 1:
            chosen = nodes[: data_count + parity_count]
            unsent = list(range(len(chosen)))
            while unsent:
                streams = [(FragmentId(key, data_count, n), chosen[n]) for n in unsent]
                unsent = yield from self._send_fragments(task, data, streams, key)
                for number in unsent:
                    nodes.remove(chosen[number])
                spares = [node for node in nodes if node not in chosen]
                if len(spares) < len(unsent):
                    break
                for number, spare in zip(unsent, spares, strict=False):
                    chosen[number] = spare
            if not unsent:
                holders = tuple(holder.node_id for holder in chosen)
                stored = StoredObject(key, len(data), compute_digest(data), data_count, holders)
                self._cluster.checker.observe_stored(stored)
                return stored
        raise TransferFailed(f"fewer than {parity_count + 1} storage nodes accept fragments")

    def _send_fragments(
        self, task: str, data: bytes, streams: list[tuple[FragmentId, Holder]], key: ObjectKey
    ) -> Iterator[float]:
        """Return the numbers of the fragments that were not acknowledged."""
        if task in self.cancelled:
            raise TransferFailed("cancelled")
        job_id, errors, admitted = self._agent.machine.directive.job_id, {}, []
        for fragment, holder in streams:
            if (node := self._connect_holder(holder)) is None:
                errors[fragment.number] = "timeout"
            elif refusal := node.machine.check_write(job_id, key):
                errors[fragment.number] = refusal.reason
            else:
                admitted.append((fragment, holder, node))
        if self._cluster.links:
            size = get_transfer_bytes(streams[0][0].key, len(data)) / streams[0][0].data_count
            flows = [(self._agent.host, node.host, size) for _, _, node in admitted]
            yield from self._move_bytes(task, flows)
        yield self.upload_seconds * (0.5 + self._cluster.rng.random())
        for fragment, holder, node in admitted:
            is_connected = self._connect_holder(holder) is node
            if error := node.write_fragment(fragment, data, key) if is_connected else "timeout":
                errors[fragment.number] = error
        if "fenced" in errors.values():
            raise TransferFailed("fenced")
        if "timeout" in errors.values():
            yield self._cluster.config.failure_timeout * self._cluster.rng.random()
        return list(errors)

    def _move_bytes(self, task: str, flows: list[Flow]) -> Iterator[float]:
        """Wait for the links, and report the progress as the agent's node does."""
        machine, previous_fraction = self._agent.machine, 0.0
        total_bytes, field = sum(size for _, _, size in flows), PROGRESS_FIELDS.get(task)

        def get_limit() -> float | None:
            permit = machine.directive.permit
            is_held = task == "upload" and permit and permit.hold
            is_paced = task in ("upload", "rewrite") and not machine.directive.has_deadline
            limit = (
                self._cluster.config.upload_bytes_per_second if is_paced and not is_held else None
            )
            if is_paced and task == "rewrite" and (rate := self._rewrite.bytes_per_second):
                rate *= total_bytes / self._rewrite.sources[0].size  # As if no rank ever waited.
                return min(rate, limit or rate)
            return limit

        for delay, fraction in self._cluster.links.run_transfer(task, flows, get_limit):
            yield delay
            if task in self.cancelled:
                raise TransferFailed("cancelled")
            if field:
                moved_bytes = round((fraction - previous_fraction) * total_bytes)
                setattr(machine, field, getattr(machine, field) + moved_bytes)
            if task == "upload":
                machine.upload_fraction = max(machine.upload_fraction, fraction)
            previous_fraction = fraction

    def _download_object(self, task: str, stored: StoredObject) -> Iterator[float]:
        if self._cluster.links:
            nodes = [self._connect_holder(self._holders[node_id]) for node_id in stored.holders]
            size = get_transfer_bytes(stored.key, stored.size) / stored.data_count
            size /= self._cluster.config.workers if task == "reshard" else 1  # It reads a range.
            flows = [(node.host, self._agent.host, size) for node in nodes if node]
            if len(flows) >= stored.data_count:
                yield from self._move_bytes(task, flows[: stored.data_count])
        yield self._draw_seconds(0.02)
        directive, replies = self._agent.machine.directive, []
        for fragment, node_id in stored.list_fragments():
            if node := self._connect_holder(self._holders[node_id]):
                replies.append(
                    node.read_fragment(directive.job_id, directive.read_generation, fragment)
                )
        contents = [reply for reply in replies if isinstance(reply, bytes)]
        if len(contents) >= stored.data_count:
            return contents[0]
        if len(stored.holders) - replies.count("lost") < stored.data_count:
            raise ObjectLost(f"{stored.key} is damaged beyond repair")
        raise TransferFailed(f"{stored.key} is on unavailable storage nodes")
