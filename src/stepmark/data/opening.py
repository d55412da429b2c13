"""Opens a dataset of any kind. This is a collective."""

from dataclasses import replace

from stepmark.data.compositions import AnyDataset, MixedDataset, PackedDataset
from stepmark.data.formats.file_dataset import FileDataset, omitted_details
from stepmark.data.generated import Dataset, GeneratedDataset
from stepmark.data.order.mixing import MixedSource
from stepmark.data.order.packing import PackedSource
from stepmark.data.order.permutation import derive_key
from stepmark.data.order.sampler_version import used_versions
from stepmark.data.order.streams import EpochSource, ReadSettings, RecordSource
from stepmark.data.rules import apply_rule, get_rules_version
from stepmark.data.wrappers import open_user_dataset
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
    is_user_code = has_user_code(dataset)
    if isinstance(dataset, FileDataset) and not is_user_code:
        layout = dataset.open(settings.context)
    else:
        layout = open_user_dataset(dataset, settings.context)
        if get_rules_version() > 1:
            details = "".join(sorted(omitted_details))
            layout = replace(layout, fingerprint=layout.fingerprint + details)
    if layout.min_sampler_version > 1:
        used_versions.add(settings.context.sampler_version)
    if layout.record_count == 0:
        raise DataError(f"the dataset has no records ({layout.fingerprint})")
    # A stored job keeps its thread, whose settings, such as autocast, may decide its bits.
    is_pure = not is_user_code or (type(dataset) is GeneratedDataset and get_rules_version() < 5)
    return EpochSource(layout, settings, is_user_code, is_pure)


def has_user_code(dataset: Dataset) -> bool:
    """A file dataset that overrides a method of the Dataset protocol is read like a wrapper."""
    if not isinstance(dataset, FileDataset):
        return True
    names = [
        name
        for name in ("get_shard_sizes", "get_fingerprint", "read_records")
        if getattr(getattr(dataset, name), "__func__", None) is not getattr(FileDataset, name)
    ]
    defect = f"{type(dataset).__name__}'s own {' and '.join(names)} is ignored"
    return bool(names) and apply_rule(2, defect)


def _open_mix(mix: MixedDataset, settings: ReadSettings) -> MixedSource:
    seeds = [settings.seed] * len(mix.datasets)
    if len(seeds) > 1:
        used_versions.add(settings.context.sampler_version)
        if settings.context.sampler_version > 1 and settings.seed is not None:
            seeds = [derive_key("dataset", settings.seed, index) for index in range(len(seeds))]
    sources = [
        open_source(dataset, replace(settings, seed=seed, share=settings.share * share))
        for dataset, seed, share in zip(mix.datasets, seeds, mix.shares, strict=True)
    ]
    return MixedSource(sources, mix.shares, settings)
