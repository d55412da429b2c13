"""The context in which a file dataset is indexed when worker.steps does not open it itself."""

import tempfile
from contextvars import ContextVar
from dataclasses import dataclass, field
from pathlib import Path

from stepmark.data.generated import Dataset
from stepmark.data.index.index_exchange import IndexExchange, OpenDataset
from stepmark.data.layout import DatasetLayout
from stepmark.data.source import InputContext


@dataclass
class WrapperScope:
    """The opening of a user's dataset, and the file datasets that it has called meanwhile."""

    context: InputContext
    layouts: dict[Dataset, DatasetLayout] = field(default_factory=dict)


wrapper_scope: ContextVar[WrapperScope | None] = ContextVar("wrapper_scope", default=None)
_index_exchange: IndexExchange | None = None


def set_index_exchange(exchange: IndexExchange) -> None:
    global _index_exchange
    _index_exchange = exchange


def open_outside_steps(cache_name: str, open_dataset: OpenDataset) -> None:
    """Like IndexExchange.open_dataset, but it also works in a process that has no rank."""
    if _index_exchange:
        _index_exchange.open_dataset(cache_name, open_dataset)
        return
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as path:
        open_dataset(InputContext(0, 1, Path(path), lambda value: [value], lambda *_: None))
