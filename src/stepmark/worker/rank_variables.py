"""torchrun's environment variables, from which libraries such as Accelerate take the rank.

The values are those of `torchrun --standalone` on any number of machines, because a rank moves
between machines and its results must not change. See journal/rank-variables.md.
"""

import os
import sys
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from stepmark.errors import UsageError
from stepmark.worker.user_code import is_job_module

_RANK_NAMES = ("RANK", "LOCAL_RANK", "ROLE_RANK")
_SIZE_NAMES = ("WORLD_SIZE", "LOCAL_WORLD_SIZE", "ROLE_WORLD_SIZE")
_CONSTANTS = {"GROUP_RANK": "0", "GROUP_WORLD_SIZE": "1", "ROLE_NAME": "default"}
_RENDEZVOUS_NAMES = ("MASTER_ADDR", "MASTER_PORT")
_DEFERRED_RANK = "unassigned"
"""Native code that parses it fails, where it would take a default for a missing variable."""
_FORBIDDEN_RANK = "needs --accept-global-local-rank"
_PROGRAM_EVENTS = frozenset(("subprocess.Popen", "os.system", "os.posix_spawn", "os.exec"))
_GROUP_ADVICE = (
    "in the job's function, call stepmark.integrations.torch.init_process_group(worker) in place "
    "of torch.distributed.init_process_group, and before Accelerator() or TrainingArguments()"
)


@contextmanager
def forbid_rank_reads(world_size: int) -> Iterator[None]:
    """Replace a scheduler's variables before the import of the job, which precedes the assignment.

    Raise UsageError if the job's own code reads the rank in the block, because a default such as
    that of `os.environ.get("RANK", 0)` would give every worker the same one.
    """
    for name in (*_RANK_NAMES, *_RENDEZVOUS_NAMES):
        os.environ.pop(name, None)
    os.environ.update(dict.fromkeys(_SIZE_NAMES, str(world_size)) | _CONSTANTS)
    if world_size == 1:
        yield
        return
    # Without an accelerator or this variable, Accelerate ignores the others.
    os.environ.setdefault("ACCELERATE_USE_CPU", "true")
    environment_class: Any = type(os.environ)

    class RanklessEnvironment(environment_class):  # type: ignore[misc]
        def __getitem__(self, name: str) -> Any:
            if name in _RANK_NAMES and _is_called_by_job():
                raise UsageError(
                    f"the job reads the environment variable {name} while it is imported, before "
                    "this process has a rank; read it, or worker.rank, in the job's function"
                )
            return super().__getitem__(name)

    os.environ.__class__ = RanklessEnvironment
    try:
        yield
    finally:
        os.environ.__class__ = environment_class


def forbid_local_rank_reads() -> None:
    """From now on, raise UsageError if any code reads LOCAL_RANK by its name.

    Call it in a job on many machines, where no value suits both of the variable's uses. A copy of
    the whole environment is no such read: it uses the key object that the iteration has returned.
    That copy, other programs and native code get a value that is no number.
    """
    os.environ["LOCAL_RANK"] = _FORBIDDEN_RANK
    environment_class: Any = type(os.environ)
    iterated_key = "local_rank".upper()  # Not interned, unlike a literal.

    class MultiMachineEnvironment(environment_class):  # type: ignore[misc]
        def __iter__(self) -> Iterator[str]:
            return (iterated_key if key == iterated_key else key for key in super().__iter__())

        def __contains__(self, key: object) -> Any:
            return super().__contains__(iterated_key if key == iterated_key else key)

        def __getitem__(self, key: str) -> Any:
            if key == iterated_key and key is not iterated_key:
                raise UsageError(
                    "the job, or a library such as Accelerate, reads LOCAL_RANK in a job on many "
                    "machines. It equals RANK, so work under LOCAL_RANK == 0 or "
                    "is_local_main_process runs on only one machine. Guard such work with a file "
                    "lock instead, and pass --accept-global-local-rank"
                )
            return super().__getitem__(key)

    os.environ.__class__ = MultiMachineEnvironment


def _is_called_by_job() -> bool:
    names = (frame.f_globals.get("__name__") for frame, _ in traceback.walk_stack(sys._getframe()))
    skipped_names = (__name__, "os", "collections.abc", "_collections_abc")
    return is_job_module(next((name for name in names if name not in skipped_names), None) or "")


def set_rank(rank: int, is_distributed: bool) -> None:
    """Libraries require a process group if LOCAL_RANK is set, which a single worker may lack."""
    _set_rank_variables(str(rank))
    if not is_distributed:
        del os.environ["LOCAL_RANK"]


def _set_rank_variables(value: str) -> None:
    for name in _RANK_NAMES:
        if os.environb.get(name.encode()) != _FORBIDDEN_RANK.encode():
            os.environ[name] = value


def defer_rank(wait_for_rank: Callable[[], object]) -> None:
    """Make each read of a rank's value call wait_for_rank, until resolve_deferred_rank."""
    _set_rank_variables(_DEFERRED_RANK)
    environment_class: Any = type(os.environ)

    class DeferredRankEnvironment(environment_class):  # type: ignore[misc]
        def __getitem__(self, key: str) -> Any:
            if (value := super().__getitem__(key)) != _DEFERRED_RANK or key not in _RANK_NAMES:
                return value
            wait_for_rank()
            return super().__getitem__(key)

    os.environ.__class__ = DeferredRankEnvironment


def defer_programs(wait_for_rank: Callable[[], object]) -> None:
    """Make each start of a program call wait_for_rank, because the program inherits the rank."""
    sys.addaudithook(lambda event, _: wait_for_rank() if event in _PROGRAM_EVENTS else None)


def resolve_deferred_rank(rank: int) -> None:
    """A value that the job has assigned meanwhile stays."""
    for name in _RANK_NAMES:
        if os.environb.get(name.encode()) == _DEFERRED_RANK.encode():
            os.environ[name] = str(rank)


@contextmanager
def explain_missing_group() -> Iterator[None]:
    """PyTorch and Accelerate ask for MASTER_ADDR, which would create a group without fencing."""
    try:
        yield
    except ValueError as error:
        if "env:// rendezvous" in str(error) or "`MASTER_ADDR` env" in str(error):
            raise UsageError(f"the job needs a process group; {_GROUP_ADVICE}") from error
        raise


def check_accelerate_size(world_size: int) -> None:
    """Raise UsageError if Accelerate has ignored the variables, as `PartialState()` does."""
    module = sys.modules.get("accelerate.state")
    count = module.PartialState._shared_state.get("num_processes") if module else None
    if count not in (None, world_size):
        raise UsageError(
            f"Accelerate has num_processes={count}, but the job has {world_size} workers; pass "
            f"cpu=True to PartialState and Accelerator, and {_GROUP_ADVICE}"
        )
