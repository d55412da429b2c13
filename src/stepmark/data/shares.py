"""Checks that the ranks of Loader.iterate_share divide one dataset in one order."""

from collections import Counter

from stepmark.data.compositions import AnyDataset, list_inner_datasets
from stepmark.data.formats.file_dataset import FileDataset
from stepmark.data.index.gathering import gather_results
from stepmark.data.rules import apply_rule, get_rules_version
from stepmark.data.source import InputContext
from stepmark.errors import DataError, MismatchError


def compare_listings(context: InputContext, dataset: AnyDataset) -> None:
    """Raise DataError on every rank unless all list the same files. This is a collective.

    Each rank then opens the dataset alone, and the first to finish fixes the files for all.
    """
    file_datasets = _list_file_datasets(dataset) if get_rules_version() > 1 else []
    flags = context.all_gather(bytes(inner.has_fixed_files() for inner in file_datasets))
    if len(set(map(len, flags))) > 1:
        return  # compare_shares reports it.
    for index, file_dataset in enumerate(file_datasets):
        if not any(is_fixed[index] for is_fixed in flags):
            file_dataset.compare_listings(context)


def compare_shares(context: InputContext, dataset: AnyDataset, settings: dict[str, str]) -> None:
    """Raise an error on every rank unless all have the same `settings`. This is a collective."""
    all_settings = gather_results(context, lambda: settings, dict[str, str])
    for name in settings:
        values = [other.get(name) for other in all_settings]
        [(expected, count)] = Counter(values).most_common(1)
        if count == len(values):
            continue
        rank = next(rank for rank, value in enumerate(values) if value != expected)
        difference = (
            f"{name} is {values[rank]} on rank {rank}, but {expected} on rank "
            f"{values.index(expected)}"
        )
        if not apply_rule(2, f"iterate_share skips and repeats records, because {difference}"):
            return
        message = f"the loader of iterate_share differs between ranks: {difference}"
        if name != "dataset":
            raise MismatchError(f"{message}. Give every rank the same arguments.")
        file_datasets = _list_file_datasets(dataset)
        if len(set(context.all_gather(b"%d" % len(file_datasets)))) == 1:
            for file_dataset in file_datasets:
                file_dataset.compare_files(context)
        error = DataError(f"{message}. Give every rank the whole dataset; the loader divides it.")
        error.is_from_peer = settings[name] == expected
        raise error


def _list_file_datasets(dataset: AnyDataset) -> list[FileDataset[object]]:
    return [inner for inner in list_inner_datasets(dataset) if isinstance(inner, FileDataset)]
