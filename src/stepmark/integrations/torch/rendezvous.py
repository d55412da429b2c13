"""Creates the default process group of a worker process."""

from typing import Any

import torch.distributed as dist
from torch._C._distributed_c10d import HashStore
from torch.nn.modules.module import register_module_module_registration_hook

from stepmark.errors import UsageError
from stepmark.integrations.torch.collective_thread import CollectiveThread
from stepmark.integrations.torch.process_group import BACKEND_NAME, FencedProcessGroup
from stepmark.state.torch.attributes import register_wrapper
from stepmark.worker.rank_variables import set_rank
from stepmark.worker.worker import Worker, get_session


def init_process_group(worker: Worker) -> None:
    """Replace `torch.distributed.init_process_group`. Every rank calls it in the job's function.

    The group runs on the job's exchange, with its encryption, and opens no port of its own.
    The call waits for no other rank: a group connects at its first collective.
    """
    session = get_session(worker)
    if dist.is_initialized():
        raise UsageError(
            "a default process group already exists; call "
            "stepmark.integrations.torch.init_process_group(worker) once, in place of "
            "torch.distributed.init_process_group"
        )
    set_rank(worker.rank, is_distributed=True)

    def create_group(options: Any, _backend_options: object) -> FencedProcessGroup:
        thread = CollectiveThread(session, f"torch/{options.group_id}", range(worker.world_size))
        return FencedProcessGroup(thread)

    register_module_module_registration_hook(register_wrapper)
    dist.Backend.register_backend(BACKEND_NAME, create_group, extended_api=True, devices=["cpu"])
    # PyTorch requires a store, but nothing is exchanged through it.
    dist.init_process_group(
        BACKEND_NAME, store=HashStore(), rank=worker.rank, world_size=worker.world_size
    )
    session.cleanup.callback(lambda: dist.is_initialized() and dist.destroy_process_group())
