"""Creates the default process group of a worker process."""

import sys
from collections.abc import Sequence

import torch.distributed as dist
from torch._C._distributed_c10d import HashStore, _set_global_rank
from torch.nn.modules.module import register_module_module_registration_hook

from stepmark.errors import UsageError
from stepmark.integrations.torch.collective_thread import CollectiveThread
from stepmark.integrations.torch.process_group import BACKEND_NAME, FencedProcessGroup
from stepmark.state.torch.attributes import register_wrapper
from stepmark.state.torch.ddp_hooks import install_hook_wrapper
from stepmark.worker.rank_variables import set_rank
from stepmark.worker.worker import Worker, get_startup


def init_process_group(worker: Worker) -> None:
    """Replace `torch.distributed.init_process_group`. Every rank calls it in the job's function.

    The group runs on the job's exchange, with its encryption, and opens no port of its own.
    The call waits for no other rank: a group connects at its first collective. Nor does it make a
    prestarted process wait for its rank.
    """
    startup = get_startup(worker)
    if dist.is_initialized():
        raise UsageError(
            "a default process group already exists; call "
            "stepmark.integrations.torch.init_process_group(worker) once, in place of "
            "torch.distributed.init_process_group"
        )
    known_rank = startup.session.assignment.rank if startup.session else startup.forecast.rank
    if known_rank is not None:
        set_rank(known_rank, is_distributed=True)
    is_initializing, excepthook = True, sys.excepthook

    def get_rank() -> int:
        """PyTorch reads it during the initialization, but keeps it only for its messages."""
        return (known_rank or 0) if is_initializing else worker.rank

    def create_thread(name: str, members: Sequence[int], is_channel: bool) -> CollectiveThread:
        return CollectiveThread(startup.get_session(), name, members, is_channel)

    def create_group(_options: object, _backend_options: object) -> FencedProcessGroup:
        return FencedProcessGroup(range(worker.world_size), get_rank, create_thread)

    register_module_module_registration_hook(register_wrapper)
    install_hook_wrapper()
    dist.Backend.register_backend(BACKEND_NAME, create_group, extended_api=True, devices=["cpu"])
    # PyTorch requires a store, but nothing is exchanged through it.
    dist.init_process_group(
        BACKEND_NAME, store=HashStore(), rank=get_rank(), world_size=worker.world_size
    )
    is_initializing = False
    if known_rank is None:
        sys.excepthook = excepthook  # PyTorch's would name rank 0.
        startup.call_with_session(lambda session: _set_global_rank(session.assignment.rank))
    startup.cleanup.callback(lambda: dist.is_initialized() and dist.destroy_process_group())
