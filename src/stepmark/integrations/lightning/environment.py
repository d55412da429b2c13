"""Gives Lightning the job's ranks and process group, in place of its own launcher."""

import fcntl
from pathlib import Path
from typing import Any

import torch.distributed as dist
from lightning.fabric.plugins.environments.cluster_environment import ClusterEnvironment
from lightning.pytorch.strategies import DDPStrategy
from lightning.pytorch.trainer import call
from lightning.pytorch.utilities.model_helpers import is_overridden

from stepmark.errors import UsageError
from stepmark.integrations.torch import init_process_group
from stepmark.worker.worker import Worker, get_session

_STRATEGY_NAMES = (
    *("auto", "ddp"),
    *("ddp_find_unused_parameters_true", "ddp_find_unused_parameters_false"),
)


class JobEnvironment(ClusterEnvironment):
    """The ranks of `torchrun --standalone`, on any number of machines."""

    def __init__(self, worker: Worker) -> None:
        self._worker = worker

    @property
    def creates_processes_externally(self) -> bool:
        return True

    @property
    def main_address(self) -> str:
        raise UsageError("Stepmark's process group has no main_address")

    @property
    def main_port(self) -> int:
        raise UsageError("Stepmark's process group has no main_port")

    @staticmethod
    def detect() -> bool:
        return False

    def world_size(self) -> int:
        return self._worker.world_size

    def set_world_size(self, size: int) -> None:
        pass

    def global_rank(self) -> int:
        return self._worker.rank

    def set_global_rank(self, rank: int) -> None:
        pass

    def local_rank(self) -> int:
        return self._worker.rank

    def node_rank(self) -> int:
        return 0


def configure_ranks(worker: Worker, arguments: dict[str, Any]) -> dict[str, Any]:
    """Return the arguments of Lightning's Trainer for this job, and create the process group."""
    strategy, accelerator = arguments.get("strategy", "auto"), arguments.get("accelerator", "auto")
    if accelerator not in ("auto", "cpu"):
        raise UsageError(f'accelerator={accelerator!r} is not supported; pass accelerator="cpu"')
    if strategy not in _STRATEGY_NAMES and not _is_plain_ddp(strategy):
        raise UsageError(
            f'strategy={strategy!r} is not supported; pass strategy="ddp", or a DDPStrategy '
            "without start_method, cluster_environment and model_averaging_period"
        )
    devices, node_count = arguments.get("devices", "auto"), arguments.get("num_nodes", 1)
    if devices != "auto" and str(devices) != f"{worker.world_size / node_count:g}":
        raise UsageError(
            f"devices={devices!r} with num_nodes={node_count} differs from --workers "
            f"{worker.world_size}; omit both arguments"
        )
    plugins = arguments.get("plugins") or []
    plugins = plugins if isinstance(plugins, list) else [plugins]
    if any(isinstance(plugin, ClusterEnvironment) for plugin in plugins):
        raise UsageError("plugins has a ClusterEnvironment; omit it, as Stepmark assigns the ranks")
    if not dist.is_initialized() and (worker.world_size > 1 or strategy != "auto"):
        init_process_group(worker)
    return arguments | {
        "accelerator": "cpu",
        "devices": worker.world_size,
        "num_nodes": 1,
        "plugins": [*plugins, JobEnvironment(worker)],
    }


def _is_plain_ddp(strategy: object) -> bool:
    return (
        type(strategy) is DDPStrategy
        and strategy._start_method == "popen"
        and strategy.cluster_environment is None
        and strategy._model_averaging_period is None
    )


def prepare_data(worker: Worker, trainer: Any) -> None:
    """Call the `prepare_data` hooks. Any rank may be alone on its machine, so each takes a turn.

    Lightning's barrier before `setup` follows.
    """
    hooks = (
        (trainer.datamodule, call._call_lightning_datamodule_hook),
        (trainer.lightning_module, call._call_lightning_module_hook),
    )
    for owner, call_hook in hooks:
        if is_overridden("prepare_data", owner) and (
            owner.prepare_data_per_node or worker.rank == 0
        ):
            with Path(get_session(worker).config.run_dir, "prepare-data.lock").open("w") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                call_hook(trainer, "prepare_data")
