"""Converts between the two forms of a control record.

The *resolved* form has all checkpoints and outputs. Leaders, readers and archives use it. The
*replicated* form, which the nodes vote on, has the digest of a catalog instead.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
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
    compute_file_digest,
    decode_checkpoint_chain,
    decode_output_chain,
    encode_manifest,
    encode_output_index,
    encode_output_overlay,
    encode_repair_overlay,
)
from stepmark.quorum.record import CatalogReference, Checkpoint, ControlRecord

MIN_OVERLAID_BYTES = 4096
"""A smaller file is written again, because its overlay would take a disk block too."""
StateT = TypeVar("StateT")


@dataclass(frozen=True, slots=True)
class _Layer(Generic[StateT]):
    """One file of a chain, and what the chain holds up to that file."""

    digest: bytes
    content: bytes
    state: StateT


@dataclass(frozen=True, eq=False)
class Catalog:
    """The manifest files of one record, and their decoded content."""

    digest: bytes = b""
    """Empty if there are no files."""
    files: Mapping[bytes, bytes] = field(default_factory=dict)
    checkpoints: tuple[Checkpoint, ...] = ()
    outputs: Outputs = field(default_factory=dict)
    checkpoint_chains: Sequence[list[_Layer[Checkpoint]]] = ()
    output_chains: Sequence[list[_Layer[Outputs]]] = ()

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


def build_catalog(record: ControlRecord, previous: Catalog) -> Catalog:
    """Return the catalog of a resolved record. It reuses the files of previous, or is previous."""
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
    entries = _list_entries(checkpoint_chains, record.checkpoints)
    content = encode_envelope(
        CatalogFile(record.version, entries, tuple(map(_get_chain, output_chains)))
    )
    digest = compute_file_digest(content)
    files = {digest: content} | _collect_files(output_chains) | _collect_files(checkpoint_chains)
    return Catalog(
        digest, files, record.checkpoints, record.outputs, checkpoint_chains, output_chains
    )


class CatalogLoader:
    """Decodes each chain once, as soon as its files have arrived."""

    def __init__(self, previous: Catalog = EMPTY_CATALOG) -> None:
        self.missing_digests: list[bytes] = []
        """Of the last load_catalog. Without the catalog's own file, only that is known."""
        self._retain_catalog(previous)

    def add_files(self, contents: Iterable[bytes]) -> bool:
        """Keep those that were missing, and return whether there are any."""
        missing = set(self.missing_digests) - self._files.keys()
        files = {digest: c for c in contents if (digest := compute_file_digest(c)) in missing}
        self._files |= files
        return bool(files)

    def load_catalog(self, digest: bytes) -> Catalog | None:
        """Return None while missing_digests is not empty."""
        self.missing_digests = [] if digest in self._files else [digest]
        if digest == self._catalog.digest or self.missing_digests:
            return None if self.missing_digests else self._catalog
        catalog = decode_envelope(self._files[digest], CatalogFile)
        self.missing_digests = [name for name in catalog.list_digests() if name not in self._files]
        checkpoints = [self._load_checkpoint(entry) for entry in catalog.checkpoints]
        if self.missing_digests:
            return None
        checkpoint_chains = [self._checkpoint_chains[entry.chain] for entry in catalog.checkpoints]
        output_chains = [
            self._output_chains.get(chain) or self._decode_layers(chain, decode_output_chain)
            for chain in catalog.outputs
        ]
        outputs = {rank: s for layers in output_chains for rank, s in layers[-1].state.items()}
        files = {digest: self._files[digest]}
        files |= _collect_files(output_chains) | _collect_files(checkpoint_chains)
        complete = tuple(filter(None, checkpoints))
        self._retain_catalog(
            Catalog(digest, files, complete, outputs, checkpoint_chains, output_chains)
        )
        return self._catalog

    def list_decoded_checkpoints(self) -> list[Checkpoint]:
        return list(self._checkpoints.values())

    def _retain_catalog(self, catalog: Catalog) -> None:
        """Release whatever catalog does not name."""
        self._catalog, self._files = catalog, dict(catalog.files)
        self._output_chains = {_get_chain(layers): layers for layers in catalog.output_chains}
        self._checkpoint_chains = {_get_chain(each): each for each in catalog.checkpoint_chains}
        entries = _list_entries(catalog.checkpoint_chains, catalog.checkpoints)
        self._checkpoints = dict(zip(entries, catalog.checkpoints, strict=True))

    def _load_checkpoint(self, entry: CatalogEntry) -> Checkpoint | None:
        chain, chains = entry.chain, self._checkpoint_chains
        if entry not in self._checkpoints and all(digest in self._files for digest in chain):
            chains[chain] = chains.get(chain) or self._decode_layers(chain, decode_checkpoint_chain)
            self._checkpoints[entry] = replace(
                chains[chain][-1].state, pinned=entry.pinned, is_milestone=entry.is_milestone
            )
        return self._checkpoints.get(entry)

    def _decode_layers(
        self, chain: Chain, decode_chain: Callable[[Sequence[bytes]], list[StateT]]
    ) -> list[_Layer[StateT]]:
        contents = [self._files[digest] for digest in chain]
        return list(map(_Layer, chain, contents, decode_chain(contents)))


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
        size = len(layers[-1].content)
        content = encode_overlay(layers[-1].state, state) if size >= MIN_OVERLAID_BYTES else None
        if content and 2 * len(content) < size:
            return [*layers, _Layer(compute_file_digest(content), content, state)]
        layers = layers[:-1]
    content = encode_base(state)
    return [_Layer(compute_file_digest(content), content, state)]


def _get_chain(layers: list[_Layer[StateT]]) -> Chain:
    return tuple(layer.digest for layer in layers)


def _collect_files(chains: Sequence[list[_Layer[StateT]]]) -> dict[bytes, bytes]:
    return {layer.digest: layer.content for layers in chains for layer in layers}
