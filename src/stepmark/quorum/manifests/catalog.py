"""Converts between the two forms of a control record.

The *resolved* form has all checkpoints and outputs. Leaders, readers and archives use it. The
*replicated* form, which the nodes vote on, has the digest of a catalog instead.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from msgspec.structs import replace

from stepmark.quorum.envelope import decode_envelope, encode_envelope
from stepmark.quorum.manifests.files import (
    RANKS_PER_OUTPUT_INDEX,
    CatalogEntry,
    CatalogFile,
    Chain,
    Outputs,
    decode_checkpoint_chain,
    decode_output_chain,
    encode_manifest,
    encode_output_index,
    encode_output_overlay,
    encode_repair_overlay,
)
from stepmark.quorum.manifests.spooled import (
    FileContent,
    FileContents,
    Spool,
    copy_summary,
    is_spooled,
    spool_checkpoint,
)
from stepmark.quorum.record import CatalogReference, Checkpoint, ControlRecord

MIN_OVERLAID_BYTES = 4096
"""A smaller file is written again, because its overlay would take a disk block too."""
MAX_DECODED_PARTS = 16_384
MIN_DECODED_CHECKPOINTS = 3
"""A leader spools the checkpoints that are older than the newest ones within both limits."""
StateT = TypeVar("StateT")


@dataclass(frozen=True, slots=True)
class _Layer(Generic[StateT]):
    """One file of a chain, and what the chain holds up to that file."""

    file: FileContent
    state: StateT


@dataclass(frozen=True, eq=False)
class Catalog:
    """The manifest files of one record, and their decoded content."""

    digest: bytes = b""
    """Empty if there are no files."""
    files: FileContents = field(default_factory=FileContents)
    checkpoints: tuple[Checkpoint, ...] = ()
    outputs: Outputs = field(default_factory=dict)
    checkpoint_chains: Sequence[list[_Layer[Checkpoint]]] = ()
    output_chains: Sequence[list[_Layer[Outputs]]] = ()

    def can_be_inlined(self, max_bytes: int) -> bool:
        return self.files.size <= max_bytes and not any(map(is_spooled, self.checkpoints))

    def resolve_record(self, record: ControlRecord) -> ControlRecord:
        if record.catalog is None:
            return record
        if record.catalog.digest != self.digest:
            raise RuntimeError(f"{record.version} does not name catalog {self.digest.hex()}")
        return replace(record, catalog=None).replace_index(
            checkpoints=self.checkpoints, outputs=self.outputs
        )

    def create_replicated_record(self, record: ControlRecord) -> ControlRecord:
        if not self.digest:
            return record
        headers = tuple(replace(newest, parts=(), shared=()) for newest in self.checkpoints[-1:])
        reference = CatalogReference(self.digest, record.find_newest_object())
        return replace(record, catalog=reference).replace_index(checkpoints=headers, outputs={})


EMPTY_CATALOG = Catalog()


def build_catalog(record: ControlRecord, previous: Catalog, spool: Spool | None = None) -> Catalog:
    """Return the catalog of a resolved record. It reuses the files of previous, or is previous.

    With a spool, the caller should replace the record's checkpoints by the catalog's equal ones.
    """
    if (record.checkpoints, record.outputs) == (previous.checkpoints, previous.outputs):
        return previous
    by_step = {layers[0].state.step: layers for layers in previous.checkpoint_chains}
    checkpoint_chains = [
        _update_layers(
            by_step.get(checkpoint.step, []),
            replace(checkpoint, pinned=False, is_milestone=False),
            encode_manifest,
            encode_repair_overlay,
        )
        for checkpoint in record.checkpoints
    ]
    groups: dict[int, Outputs] = defaultdict(dict)
    for rank in sorted(record.outputs):
        groups[rank // RANKS_PER_OUTPUT_INDEX][rank] = record.outputs[rank]
    by_group = {
        min(layers[0].state) // RANKS_PER_OUTPUT_INDEX: layers for layers in previous.output_chains
    }
    output_chains = [
        _update_layers(by_group.get(group, []), outputs, encode_output_index, encode_output_overlay)
        for group, outputs in groups.items()
    ]
    checkpoints = list(record.checkpoints)
    for index in range(_count_old_checkpoints(len(checkpoints), record.world_size)):
        checkpoint_chains[index], checkpoints[index] = _spool_chain(
            checkpoint_chains[index], checkpoints[index], spool
        )
    entries = _list_entries(checkpoint_chains, checkpoints)
    catalog = CatalogFile(record.version, entries, tuple(map(_get_chain, output_chains)))
    file = FileContent(encode_envelope(catalog))
    return _create_catalog(file, checkpoints, record.outputs, checkpoint_chains, output_chains)


class CatalogLoader:
    """Decodes each chain once, as soon as its files have arrived."""

    def __init__(self, previous: Catalog = EMPTY_CATALOG, spool: Spool | None = None) -> None:
        self.missing_digests: list[bytes] = []
        """Of the last load_catalog. Without the catalog's own file, only that is known."""
        self._spool = spool
        self._retain_catalog(previous)

    def add_files(self, contents: Iterable[bytes]) -> bool:
        """Keep those that were missing, and return whether there are any."""
        missing = set(self.missing_digests) - self._files.keys()
        files = {file.digest: file for file in map(FileContent, contents) if file.digest in missing}
        self._files |= files
        return bool(files)

    def load_catalog(self, digest: bytes) -> Catalog | None:
        """Return None while missing_digests is not empty."""
        self.missing_digests = [] if digest in self._files else [digest]
        if digest == self._catalog.digest or self.missing_digests:
            return None if self.missing_digests else self._catalog
        catalog = decode_envelope(self._files[digest].read_bytes(), CatalogFile)
        self.missing_digests = [name for name in catalog.list_digests() if name not in self._files]
        count = len(catalog.checkpoints)
        for index, entry in enumerate(catalog.checkpoints):
            self._load_checkpoint(entry, count - index)
        if self.missing_digests:
            return None
        self._retain_catalog(self._assemble_catalog(digest, catalog))
        return self._catalog

    def load_intact_checkpoints(self, digest: bytes) -> Catalog | None:
        """After load_catalog has failed, leave out the checkpoints whose files are missing.

        Return None if none remains, or if another file is missing. No record may name the result.
        """
        if digest not in self._files:
            return None
        catalog = decode_envelope(self._files[digest].read_bytes(), CatalogFile)
        entries = tuple(entry for entry in catalog.checkpoints if entry in self._checkpoints)
        if not (entries and all(name in self._files for c in catalog.outputs for name in c)):
            return None
        return self._assemble_catalog(digest, replace(catalog, checkpoints=entries))

    def list_decoded_checkpoints(self) -> list[Checkpoint]:
        return list(self._checkpoints.values())

    def _assemble_catalog(self, digest: bytes, catalog: CatalogFile) -> Catalog:
        checkpoints = [self._checkpoints[entry] for entry in catalog.checkpoints]
        checkpoint_chains = [self._checkpoint_chains[entry.chain] for entry in catalog.checkpoints]
        output_chains = [
            self._output_chains.get(chain) or self._decode_layers(chain, decode_output_chain)
            for chain in catalog.outputs
        ]
        outputs = {rank: s for layers in output_chains for rank, s in layers[-1].state.items()}
        return _create_catalog(
            self._files[digest], checkpoints, outputs, checkpoint_chains, output_chains
        )

    def _retain_catalog(self, catalog: Catalog) -> None:
        """Release whatever catalog does not name."""
        self._catalog, self._files = catalog, dict(catalog.files.files)
        self._output_chains = {_get_chain(layers): layers for layers in catalog.output_chains}
        self._checkpoint_chains = {_get_chain(each): each for each in catalog.checkpoint_chains}
        entries = _list_entries(catalog.checkpoint_chains, catalog.checkpoints)
        self._checkpoints = dict(zip(entries, catalog.checkpoints, strict=True))

    def _load_checkpoint(self, entry: CatalogEntry, recent_count: int) -> None:
        """recent_count is the number of checkpoints from this one to the newest."""
        chain, chains = entry.chain, self._checkpoint_chains
        if entry not in self._checkpoints and all(digest in self._files for digest in chain):
            chains[chain] = chains.get(chain) or self._decode_layers(chain, decode_checkpoint_chain)
            checkpoint = replace(
                chains[chain][-1].state, pinned=entry.pinned, is_milestone=entry.is_milestone
            )
            if _count_old_checkpoints(recent_count, len(checkpoint.parts)):
                chains[chain], checkpoint = _spool_chain(chains[chain], checkpoint, self._spool)
            self._checkpoints[entry] = checkpoint

    def _decode_layers(
        self, chain: Chain, decode_chain: Callable[[Sequence[bytes]], list[StateT]]
    ) -> list[_Layer[StateT]]:
        files = [self._files[digest] for digest in chain]
        return list(map(_Layer, files, decode_chain([file.read_bytes() for file in files])))


def _create_catalog(
    file: FileContent,
    checkpoints: Sequence[Checkpoint],
    outputs: Outputs,
    checkpoint_chains: Sequence[list[_Layer[Checkpoint]]],
    output_chains: Sequence[list[_Layer[Outputs]]],
) -> Catalog:
    files = FileContents([file, *_list_files(output_chains), *_list_files(checkpoint_chains)])
    return Catalog(file.digest, files, (*checkpoints,), outputs, checkpoint_chains, output_chains)


def _count_old_checkpoints(count: int, world_size: int) -> int:
    return max(0, count - max(MIN_DECODED_CHECKPOINTS, MAX_DECODED_PARTS // max(1, world_size)))


def _spool_chain(
    layers: list[_Layer[Checkpoint]], checkpoint: Checkpoint, spool: Spool | None
) -> tuple[list[_Layer[Checkpoint]], Checkpoint]:
    """checkpoint is the last layer's state, with its flags."""
    if spool is None or (is_spooled(checkpoint) and checkpoint.parts is layers[-1].state.parts):
        return layers, checkpoint
    files = tuple(layer.file for layer in layers)
    layers = [
        _Layer(layer.file, spool_checkpoint(layer.state, files[:count], spool))
        for count, layer in enumerate(layers, 1)
    ]
    spooled = replace(checkpoint, parts=layers[-1].state.parts)
    copy_summary(checkpoint, spooled)
    return layers, spooled


def _list_entries(
    chains: Sequence[list[_Layer[Checkpoint]]], checkpoints: Sequence[Checkpoint]
) -> tuple[CatalogEntry, ...]:
    return tuple(
        CatalogEntry(_get_chain(layers), checkpoint.pinned, checkpoint.is_milestone)
        for layers, checkpoint in zip(chains, checkpoints, strict=True)
    )


def _update_layers(
    layers: list[_Layer[StateT]],
    state: StateT,
    encode_base: Callable[[StateT], bytes],
    encode_overlay: Callable[[StateT, StateT], bytes | None],
) -> list[_Layer[StateT]]:
    """Each file has less than half the size of its predecessor, so a chain stays short."""
    if layers and layers[-1].state == state:
        return layers
    while layers:
        size = layers[-1].file.size
        content = encode_overlay(layers[-1].state, state) if size >= MIN_OVERLAID_BYTES else None
        if content and 2 * len(content) < size:
            return [*layers, _Layer(FileContent(content), state)]
        layers = layers[:-1]
    return [_Layer(FileContent(encode_base(state)), state)]


def _get_chain(layers: list[_Layer[StateT]]) -> Chain:
    return tuple(layer.file.digest for layer in layers)


def _list_files(chains: Sequence[list[_Layer[StateT]]]) -> list[FileContent]:
    return [layer.file for layers in chains for layer in layers]
