"""Turns the DataLoader that a framework was given into one whose position can be saved."""

from typing import Any

from torch.utils.data import DataLoader, IterableDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.errors import UsageError

_COPIED_OPTIONS = (
    *("num_workers", "collate_fn", "pin_memory", "timeout", "worker_init_fn", "generator"),
    *("multiprocessing_context", "prefetch_factor", "persistent_workers", "in_order"),
)


def create_stateful_loader(loader: Any) -> Any:
    """Return a StatefulDataLoader with the dataset, samplers, collator and options of `loader`.

    A StatefulDataLoader is returned itself. A copy of another subclass would lose its overrides.
    """
    if isinstance(loader, StatefulDataLoader):
        return loader
    if type(loader) is not DataLoader:
        raise UsageError(
            f"the training loader is a {type(loader).__name__}, whose position cannot be saved; "
            "pass one torch.utils.data.DataLoader, or a StatefulDataLoader or a subclass of that"
        )
    options = {name: getattr(loader, name) for name in _COPIED_OPTIONS}
    if loader.batch_size is None and loader.batch_sampler is not None:
        return StatefulDataLoader(loader.dataset, batch_sampler=loader.batch_sampler, **options)
    sampler = None if isinstance(loader.dataset, IterableDataset) else loader.sampler
    return StatefulDataLoader(
        loader.dataset, loader.batch_size, sampler=sampler, drop_last=loader.drop_last, **options
    )
