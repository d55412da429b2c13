"""The parameters that DDP has seen used under `no_sync`. This module imports torch.

With find_unused_parameters, DDP reduces only the gradients of parameters that were used since the
last reduction. Its record of them cannot be read, so hooks keep a copy that a restore replays.
"""

import weakref
from functools import partial
from types import SimpleNamespace
from typing import Any

import torch
from torch.nn.parallel import DistributedDataParallel

_records: weakref.WeakKeyDictionary[Any, SimpleNamespace] = weakref.WeakKeyDictionary()


def track_usage(owner: Any) -> SimpleNamespace | None:
    """Return the record of a DDP wrapper that needs one. The first call installs its hooks."""
    if not issubclass(type(owner), DistributedDataParallel):
        return None
    if owner not in _records and owner.find_unused_parameters and not owner.static_graph:
        _records[owner] = record = SimpleNamespace(is_syncing=True, used_indexes=set())
        owner.register_forward_hook(partial(_record_pass, record))
        for index, parameter in enumerate(_list_reduced_parameters(owner)):
            hook = partial(_record_use, record, index)
            weakref.finalize(owner, parameter.register_post_accumulate_grad_hook(hook).remove)
    return _records.get(owner)


def replay_usage(owner: Any) -> None:
    """Call once the gradients and the record are restored."""
    if record := track_usage(owner):
        for index in record.used_indexes:
            owner.reducer._autograd_hook(index)


def _list_reduced_parameters(wrapper: Any) -> list[torch.Tensor]:
    """Return the parameters in the order of the reducer's indexes."""
    return [
        parameter
        for name, parameter in wrapper.module.named_parameters()
        if parameter.requires_grad and name not in wrapper.parameters_to_ignore
    ]


def _record_pass(record: SimpleNamespace, wrapper: Any, *_arguments: object) -> None:
    if torch.is_grad_enabled():
        record.is_syncing = wrapper.require_backward_grad_sync
        if record.is_syncing:
            record.used_indexes.clear()


def _record_use(record: SimpleNamespace, index: int, _parameter: torch.Tensor) -> None:
    if not record.is_syncing:
        record.used_indexes.add(index)
