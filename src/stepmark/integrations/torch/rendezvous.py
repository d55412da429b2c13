"""Creates the default process group of one generation, and destroys it when that has ended."""

from collections import Counter
from typing import Any

import torch.distributed as dist
from torch._C._distributed_c10d import HashStore
from torch.nn.modules.module import register_module_module_registration_hook

from stepmark.errors import UsageError
from stepmark.integrations.torch.collective_thread import CollectiveThread
from stepmark.integrations.torch.process_group import BACKEND_NAME, FencedProcessGroup
from stepmark.state.attributes import register_wrapper
from stepmark.worker.session import Session
from stepmark.worker.worker import Worker, get_session


def init_process_group(worker: Worker) -> None:
    """Replace `torch.distributed.init_process_group`. Every rank calls it in the job's function.

    The group runs on the job's exchange, with its token and TLS, and opens no port of its own. It
    is destroyed when the generation ends.
    """
    session = get_session(worker)
    with session.enter_library():
        if dist.is_initialized():
            raise UsageError(
                "a default process group already exists; call "
                "stepmark.integrations.torch.init_process_group(worker) once, in place of "
                "torch.distributed.init_process_group"
            )
        factory = _GroupFactory(session)
        session.cleanup.callback(factory.destroy_groups)
        session.cleanup.enter_context(register_module_module_registration_hook(register_wrapper))
        dist.Backend.register_backend(
            BACKEND_NAME, factory.create_group, extended_api=True, devices=["cpu"]
        )
        # PyTorch requires a store, but nothing is exchanged through it.
        dist.init_process_group(
            BACKEND_NAME, store=HashStore(), rank=worker.rank, world_size=worker.world_size
        )


class _GroupFactory:
    """Owns the default group and every `new_group` of one generation."""

    def __init__(self, session: Session) -> None:
        self._session = session
        # Addresses differ between generations, so they bypass the replay check.
        self._addresses = session.run_all_gather(tuple(session.resources.config.address))
        self._threads: list[CollectiveThread] = []
        self._group_counts: Counter[str] = Counter()

    def create_group(self, options: Any, _backend_options: object) -> FencedProcessGroup:
        # PyTorch's group names come from a counter that an interrupted call leaves advanced.
        key = str(options.global_ranks_in_group)
        members = list(options.global_ranks_in_group or range(options.group_size))
        self._group_counts[key] += 1
        with self._session.enter_library():
            name = f"{key}/{self._group_counts[key]}"
            self._threads.append(CollectiveThread(self._session, name, members, self._addresses))
        return FencedProcessGroup(self._threads[-1])

    def destroy_groups(self) -> None:
        while self._threads:  # The backend registry keeps this factory until the next generation.
            self._threads.pop().close()
        if dist.is_initialized():
            dist.destroy_process_group()
