"""Opens a dataset of any kind. This is a collective."""

from dataclasses import replace

import numpy as np

from stepmark.data.compositions import AnyDataset, MixedDataset, PackedDataset
from stepmark.data.contexts import WrapperScope, wrapper_scope
from stepmark.data.file_dataset import FileDataset
from stepmark.data.generated import Dataset, compute_layout
from stepmark.data.layout import Layout
from stepmark.data.mixing import MixedSource
from stepmark.data.packing import PackedSource
from stepmark.data.permutation import derive_key
from stepmark.data.sampler_version import mix_versions
from stepmark.data.source import InputContext
from stepmark.data.streams import EpochSource, ReadSettings, RecordSource
from stepmark.errors import DataError, UsageError


def check_packing_options(dataset: AnyDataset, epochs: int | None, skip_steps: int) -> None:
    """The length of a PackedDataset is unknown until it has been read."""
    datasets = dataset.datasets if isinstance(dataset, MixedDataset) else [dataset]
    if not any(isinstance(inner, PackedDataset) for inner in datasets):
        return
    if skip_steps:
        raise UsageError(f"skip_steps={skip_steps} cannot be combined with a PackedDataset")
    if epochs is None:
        return
    if not isinstance(dataset, PackedDataset):
        raise UsageError(f"a mix with a PackedDataset needs epochs=None, got epochs={epochs}")
    if dataset.pad_token is None and not dataset.drop_remainder:
        raise UsageError(
            f"with epochs={epochs}, each rank ends with a partial sequence; pass pad_token or "
            "drop_remainder=True to PackedDataset, or epochs=None and max_steps to Loader"
        )


def open_source(dataset: AnyDataset, settings: ReadSettings) -> RecordSource:
    if isinstance(dataset, PackedDataset):
        return PackedSource(dataset, _open_mix(dataset.documents, settings))
    if isinstance(dataset, MixedDataset):
        return _open_mix(dataset, settings)
    if isinstance(dataset, FileDataset):
        layout = dataset.open(settings.context)
    else:
        layout = _open_user_dataset(dataset, settings.context)
    if layout.record_count == 0:
        raise DataError(f"the dataset has no records ({layout.fingerprint})")
    return EpochSource(layout, settings, has_user_code=not isinstance(dataset, FileDataset))


def _open_mix(mix: MixedDataset, settings: ReadSettings) -> MixedSource:
    seeds = [settings.seed] * len(mix.datasets)
    if len(seeds) > 1:
        mix_versions.add(settings.context.sampler_version)
        if settings.context.sampler_version > 1 and settings.seed is not None:
            seeds = [derive_key("dataset", settings.seed, index) for index in range(len(seeds))]
    sources = [
        open_source(dataset, replace(settings, seed=seed))
        for dataset, seed in zip(mix.datasets, seeds, strict=True)
    ]
    return MixedSource(sources, mix.shares, settings)


def _open_user_dataset(dataset: Dataset, context: InputContext) -> Layout:
    """A wrapper with the shard sizes of a file dataset gets its order, in which reads are cheap."""
    scope = WrapperScope(context)
    token = wrapper_scope.set(scope)
    try:
        layout = compute_layout(dataset)
        for inner, inner_layout in scope.layouts.items():
            if np.array_equal(inner.get_shard_sizes(), dataset.get_shard_sizes()):
                return replace(
                    inner_layout,
                    fingerprint=layout.fingerprint,
                    create_reader=layout.create_reader,
                    read_ahead_records=0,
                )
        return layout
    finally:
        wrapper_scope.reset(token)
