"""What `LightningModule.log` has accumulated. Lightning's own checkpoints omit it."""

import builtins
import dataclasses
from typing import Any

import torch
import torch.distributed as dist
from lightning.pytorch.trainer.connectors.logger_connector.result import (
    _Metadata,
    _ResultMetric,
    _Sync,
)

from stepmark.errors import UsageError
from stepmark.integrations.lightning.monitors import MonitorSettings

_METRIC_FIELDS = (
    *("value", "cumulated_batch_size", "has_reset"),
    *("_forward_cache", "_computed", "_update_count"),
)
_CONNECTOR_FIELDS = (
    *("_progress_bar_metrics", "_logged_metrics", "_callback_metrics"),
    *("_current_fx", "_first_loop_iter"),
)


class LoggedResults:
    """The running sums of an epoch, and the last values, which callbacks and schedulers monitor."""

    def __init__(self, trainer: Any, monitors: MonitorSettings) -> None:
        self._trainer, self.monitors = trainer, monitors
        epoch_loop = trainer.fit_loop.epoch_loop
        self._val_loop = epoch_loop.val_loop
        self._collections = {
            "training": epoch_loop._results,
            "validation": epoch_loop.val_loop._results,
        }

    def state_dict(self) -> dict[str, Any]:
        connector = self._trainer._logger_connector
        fields = {name: _detach(getattr(connector, name)) for name in _CONNECTOR_FIELDS}
        # A logger gets them as the steps of the values that validation_step has logged.
        fields["validation_batch_counts"] = dict(self._val_loop._seen_batches_per_dataloader)
        fields["monitors"] = dict(self.monitors.saved)
        return fields | {
            stage: {key: self._save_metric(metric) for key, metric in collection.items()}
            for stage, collection in self._collections.items()
        }

    def load_state_dict(self, saved: dict[str, Any]) -> None:
        for name in _CONNECTOR_FIELDS:
            if type(values := getattr(self._trainer._logger_connector, name)) is dict:
                values.clear()  # A hook may have kept `trainer.callback_metrics`.
                values.update(saved[name])
            else:
                setattr(self._trainer._logger_connector, name, saved[name])
        self.monitors.saved = dict(saved.get("monitors", {}))
        self._val_loop._seen_batches_per_dataloader.update(saved.get("validation_batch_counts", {}))
        for stage, collection in self._collections.items():
            collection.clear()
            collection.update({key: self._load_metric(m) for key, m in saved[stage].items()})

    def _save_metric(self, metric: Any) -> dict[str, Any]:
        meta, sync = metric.meta, metric.meta.sync
        options = {field.name: getattr(meta, field.name) for field in dataclasses.fields(meta)}
        del options["_sync"]
        if sync.group not in (None, dist.group.WORLD):
            raise UsageError(f"sync_dist_group of self.log({meta.name!r}) is not supported")
        fields = {
            name: _detach(vars(metric)[name]) for name in _METRIC_FIELDS if name in vars(metric)
        }
        if not metric.is_tensor:
            fields["value"] = self._find_metric_name(metric)
        return {
            "options": options | {"reduce_fx": meta.reduce_fx.__name__},
            "is_builtin_reduction": meta.reduce_fx in (sum, min, max),
            "sync": [sync.should, sync.rank_zero_only, sync.op, sync.group is not None],
            "is_tensor": metric.is_tensor,
            "fields": fields,
        }

    def _find_metric_name(self, metric: Any) -> str:
        for name, module in self._trainer.lightning_module.named_modules():
            if module is metric.value:
                return str(name)
        raise UsageError(
            f"the Metric of self.log({metric.meta.name!r}) is not a submodule of the "
            "LightningModule, so a resume could not find it; assign it to an attribute"
        )

    def _load_metric(self, saved: dict[str, Any]) -> Any:
        """Lightning refuses a later `log` call unless its options equal the restored ones."""
        meta = _Metadata(**saved["options"])
        if saved["is_builtin_reduction"]:
            meta.reduce_fx = getattr(builtins, meta.reduce_fx.__name__)
        should, rank_zero_only, operation, has_group = saved["sync"]
        group = dist.group.WORLD if has_group else None
        meta.sync = _Sync(self._trainer.strategy.reduce, should, rank_zero_only, operation, group)
        metric = _ResultMetric(meta, saved["is_tensor"])
        vars(metric).update(saved["fields"])
        if not metric.is_tensor:
            metric.value = self._trainer.lightning_module.get_submodule(saved["fields"]["value"])
        return metric


def _detach(value: Any) -> Any:
    """With `enable_graph=True`, Lightning keeps a logged tensor in its autograd graph."""
    if isinstance(value, dict):
        return {key: _detach(item) for key, item in value.items()}
    return value.detach() if torch.is_tensor(value) and value.requires_grad else value
