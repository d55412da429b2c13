"""Datasets that are made of other datasets."""

import math
from collections.abc import Callable, Iterable, Iterator
from numbers import Real
from typing import Any

from numpy.typing import ArrayLike

from stepmark.data.arguments import check_integer
from stepmark.data.generated import Dataset
from stepmark.errors import UsageError

MIN_SHARE = 1e-5
MAX_SEQUENCE_LENGTH = 2**27


class MixedDataset:
    """Interleaves `datasets` so that their record counts are proportional to `weights`.

    Each dataset is shuffled separately, and repeats only after all of its records were used. An
    epoch ends once every dataset has been read completely. `Batch.ids` are
    `id * len(datasets) + dataset_index`, where a nested mix counts as its datasets.
    """

    def __init__(self, datasets: Iterable["AnyDataset"], weights: Iterable[float]) -> None:
        if not isinstance(datasets, Iterable) or not isinstance(weights, Iterable):
            raise UsageError(
                f"datasets and weights must be lists, got {datasets!r} and {weights!r}"
            )
        datasets, weights = list(datasets), list(weights)
        if not 0 < len(datasets) == len(weights) or not all(
            isinstance(weight, Real) and 0 < weight < math.inf for weight in weights
        ):
            raise UsageError(
                f"weights must have one positive number for each of the {len(datasets)} datasets, "
                f"got {weights!r:.500}"
            )
        self.datasets: list[Dataset | PackedDataset] = []
        self.shares: list[float] = []
        for dataset, weight in zip(datasets, weights, strict=True):
            check_dataset(dataset)
            share = float(weight) / math.fsum(weights)
            if isinstance(dataset, MixedDataset):
                self.datasets += dataset.datasets
                self.shares += [share * inner_share for inner_share in dataset.shares]
            else:
                self.datasets.append(dataset)
                self.shares.append(share)
        if (share := min(self.shares)) < MIN_SHARE:
            raise UsageError(
                f"each weight must be at least {MIN_SHARE} of the sum, but dataset "
                f"{self.shares.index(share)} of {len(self.shares)} has {share:.3g}"
            )


class PackedDataset:
    """Concatenates the tokens of the records of `dataset`, and cuts them into sequences.

    `Batch.records` is an int64 array with shape (sequences, sequence_length).

    Args:
        tokenize: A deterministic function from a record to its token ids. By default the records
            are sequences of token ids.
        separator_token: Appended to each record that has tokens.
        pad_token: Fills each stream's last sequence, after the last epoch.
        drop_remainder: Omits that sequence instead.
    """

    def __init__(
        self,
        dataset: Dataset | MixedDataset,
        sequence_length: int,
        tokenize: Callable[[Any], ArrayLike] | None = None,
        *,
        separator_token: int | None = None,
        pad_token: int | None = None,
        drop_remainder: bool = False,
    ) -> None:
        self.documents = MixedDataset([dataset], [1])
        if any(isinstance(inner, PackedDataset) for inner in self.documents.datasets):
            raise UsageError("the dataset of a PackedDataset must not be packed already")
        if tokenize is not None and not callable(tokenize):
            raise UsageError(f"tokenize must be a function of a record, got {tokenize!r}")
        if pad_token is not None and drop_remainder:
            raise UsageError("pad_token cannot be combined with drop_remainder=True")
        self.sequence_length = check_integer(
            "sequence_length", sequence_length, 1, MAX_SEQUENCE_LENGTH
        )
        self.tokenize = tokenize
        self.separator_token = _check_token("separator_token", separator_token)
        self.pad_token = _check_token("pad_token", pad_token)
        self.drop_remainder = bool(drop_remainder)


AnyDataset = Dataset | MixedDataset | PackedDataset


def list_inner_datasets(dataset: AnyDataset) -> Iterator[Dataset]:
    """Yield `dataset`, or those that it mixes or packs."""
    if isinstance(dataset, PackedDataset):
        yield from list_inner_datasets(dataset.documents)
    elif isinstance(dataset, MixedDataset):
        for inner in dataset.datasets:
            yield from list_inner_datasets(inner)
    else:
        yield dataset


def check_dataset(dataset: object) -> None:
    if not isinstance(dataset, AnyDataset):
        raise UsageError(
            "dataset must be a Stepmark dataset such as JsonlDataset, or have the methods "
            f"get_shard_sizes, get_fingerprint and read_records; got {type(dataset).__name__}"
        )


def _check_token(name: str, token: int | None) -> int | None:
    return None if token is None else check_integer(name, token, -(2**63))
