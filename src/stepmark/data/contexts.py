"""The context in which a file dataset is indexed when worker.steps does not open it itself."""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from contextvars import ContextVar
from dataclasses import dataclass, field
from pathlib import Path

from stepmark.data.generated import Dataset
from stepmark.data.layout import Layout
from stepmark.data.source import InputContext


@dataclass
class WrapperScope:
    """The opening of a user's dataset, and the file datasets that it has called meanwhile."""

    context: InputContext
    layouts: dict[Dataset, Layout] = field(default_factory=dict)


wrapper_scope: ContextVar[WrapperScope | None] = ContextVar("wrapper_scope", default=None)
_cache_directory: Path | None = None


def set_cache_directory(directory: Path) -> None:
    """Keep the indexes that this process builds alone, so that later generations reuse them."""
    global _cache_directory
    _cache_directory = directory


@contextmanager
def create_local_context() -> Iterator[InputContext]:
    """Yield a context with one rank, which needs no collective."""
    with (
        nullcontext(_cache_directory) if _cache_directory else tempfile.TemporaryDirectory() as path
    ):
        yield InputContext(0, 1, Path(path), lambda value: [value], lambda *_: None)
