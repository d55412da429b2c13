"""The object that the user's function receives."""

import functools
import time
from collections import ChainMap
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager
from functools import cached_property
from typing import Any, TypeVar, cast, overload

from stepmark.data.rules import apply_rule, get_rules_version
from stepmark.data.source import BatchSource
from stepmark.data.step_range import RangeSource
from stepmark.errors import StepmarkError, UsageError
from stepmark.exchange.group import ExchangeGroup
from stepmark.exchange.nested import ROOT_PATH, list_nodes, replace_leaves
from stepmark.protocol.metric_records import MetricRecord
from stepmark.state.codec.placeholders import check_placeholder_error
from stepmark.state.loop_state import LoopState, create_member_finder
from stepmark.state.resharding.request import ReshardFunctions
from stepmark.state.torch.sharding import reshard_modules
from stepmark.state.variables.declarations import Declarations
from stepmark.state.variables.scopes import find_calling_module
from stepmark.worker.compiled_code import require_static_shapes
from stepmark.worker.loop_options import LoopOptions
from stepmark.worker.machine import FINISH, HAS_STRIDES, NOT_FINISH, WorkerPhase
from stepmark.worker.metric_values import convert_metrics
from stepmark.worker.prefault import prefault_state
from stepmark.worker.session import Session
from stepmark.worker.startup import Startup
from stepmark.worker.step_loop import StepLoop
from stepmark.worker.sum_checks import SumChecks
from stepmark.worker.torch_settings import (
    copy_with_strides,
    disable_script_optimizer,
    get_dense_strides,
)
from stepmark.worker.user_code import is_job_module

BatchT = TypeVar("BatchT")
ValueT = TypeVar("ValueT")
_LOOP_EXIT_ERROR = (
    "the loop over worker.steps() was left before its end, by break, return or a caught "
    "exception; to stop early, call worker.finish() on every rank"
)


class Worker:
    """One rank of a job in one generation. Any method raises Rollback once the job has stopped.

    Call its methods from the thread that runs the job's function. Under `--prestart`, they and
    `generation` block until the process has its generation, and so does `rank` in a spare.

    Attributes:
        rank: This worker's index, from 0.
        world_size: The value of `--workers`.
        generation: Grows with each recovery and resume. Results must not depend on it.
        args: The strings after `--`, which are also `sys.argv[1:]`.
    """

    def __init__(self, startup: Startup) -> None:
        self.world_size = startup.forecast.world_size
        self.args = list(startup.args)
        self._startup = startup
        self._loop: StepLoop[Any] | None = None

    @cached_property
    def rank(self) -> int:
        return self._startup.get_rank()

    @cached_property
    def generation(self) -> int:
        return self._session.generation

    @property
    def _session(self) -> Session:
        return self._startup.get_session()

    @overload
    def steps(
        self,
        state: object,
        loader: range,
        *,
        unverified_keys: Collection[str] = (),
        process_local: Collection[str] = (),
        save_variables: bool = True,
        replicated_keys: Collection[str] = (),
        reshard: ReshardFunctions | None = None,
        last_phase: bool = True,
    ) -> Iterator[int]: ...

    @overload
    def steps(
        self,
        state: object,
        loader: BatchSource[BatchT],
        *,
        unverified_keys: Collection[str] = (),
        process_local: Collection[str] = (),
        save_variables: bool = True,
        replicated_keys: Collection[str] = (),
        reshard: ReshardFunctions | None = None,
        last_phase: bool = True,
    ) -> Iterator[BatchT]: ...

    def steps(
        self,
        state: object,
        loader: Any,
        *,
        unverified_keys: Collection[str] = (),
        process_local: Collection[str] = (),
        save_variables: bool = True,
        replicated_keys: Collection[str] = (),
        reshard: ReshardFunctions | None = None,
        last_phase: bool = True,
    ) -> Iterator[Any]:
        """Restore state in place from the newest checkpoint, and iterate over the batches.

        A batch counts as applied when the next one is requested. The iteration ends after the
        final checkpoint has committed.

        Args:
            state: A dict or list that holds everything a step changes.
            loader: A Loader, a TorchLoader, or a range for a job without a dataset.
            unverified_keys: Key paths that may differ when a step runs again, such as a
                wall-clock time. They are saved and restored, but not compared.
            process_local: The variables outside state that a new process may start afresh. A
                resume is refused if the loop has changed any other variable.
            save_variables: If False, no variable is checked.
            replicated_keys: Key paths whose values are equal on all ranks, at any worker count.
                A resume with another worker count compares them, and gives each rank a copy.
            reshard: By key path, a function that such a resume calls with the old ranks' values
                (`stepmark.OldValues`). It returns this rank's value, and must be deterministic.
            last_phase: If False, another call follows this loop, which takes no final checkpoint.
                A resume in a later phase restores this state as the loop left it, and runs no step.
        """
        options = LoopOptions(
            unverified_keys, process_local, save_variables, replicated_keys, reshard, last_phase
        )
        loop, loop_state = self._open_loop(state, loader, options, find_calling_module())
        return loop_state.wrap_batches(loop.iterate_batches())

    def all_reduce(self, value: ValueT) -> ValueT:
        """Return the sum over all ranks of a number, NumPy or JAX array, or tensor.

        value may also be nested plain dicts, lists and tuples of them and of None. One exchange
        then gives each leaf the bits of a separate call. value must have one structure, type, dtype
        and shape on all ranks, at most 2 GiB, and no booleans. The integer 0 is accepted beside any
        scalar. The sum is a new value. Its order of addition depends only on the ranks.
        """
        nodes = list_nodes(value)
        checks = SumChecks(self._session.hashers, self._session.finiteness)
        total: ValueT = self._run_collective(
            value,
            lambda g, step, bits: g.all_reduce(value, step, bits, checks),
            nodes,
            checks.finish,
        )
        return total

    def all_gather(self, value: ValueT) -> list[ValueT]:
        """Return every rank's value, indexed by rank."""
        return self._run_collective(
            value, lambda g, step, bits: g.all_gather(value, step, bits), {}
        )

    def broadcast(self, value: ValueT, root: int = 0) -> ValueT:
        """Return the value that rank root passed."""
        sent = value if self.rank == root else None
        received: ValueT = self._run_collective(
            sent, lambda g, step, bits: g.broadcast(sent, root, step, bits), {ROOT_PATH: sent}
        )
        return received

    def emit(self, data: bytes | bytearray | memoryview) -> None:
        """Append bytes to this rank's output. They become visible when this step is committed."""
        self._check_in_step("emit")
        if not isinstance(data, bytes | bytearray | memoryview):
            raise UsageError(f"emit takes bytes, got {type(data).__name__}")
        data = bytes(data)
        self._session.machine.output.append_bytes(data)
        self._session.hashers.add_output(data)

    def log(self, values: Mapping[str, Any]) -> None:
        """Record named numbers for this rank and step. They are committed with it, exactly once.

        A value is a number, or an array or tensor of one element. The replay check does not compare
        it, so it may be a clock reading. `stepmark metrics --format` reads the values.
        """
        self._check_in_step("log")
        session = self._session
        if numbers := convert_metrics(values):
            session.machine.output.append_metrics(MetricRecord(session.step, time.time(), numbers))
            session.finiteness.check_metrics(numbers)

    def request_checkpoint(self) -> None:
        """Ask for a checkpoint, from any one rank. It does not block.

        The request travels with the next collective, or with the end of a step that has none.
        The snapshot is taken when that step ends, or as soon as an earlier one has committed.
        """
        self._session.check_fence()
        self._session.machine.is_requested = True

    def finish(self) -> None:
        """Make this step the last of its loop. Every rank must call it in the same step."""
        self._check_in_step("finish")
        machine = self._session.machine
        if not machine.finish_called and self._session.run_barrier(FINISH) & NOT_FINISH:
            raise UsageError("worker.finish() must be called by every rank in the same step")
        machine.finish_called = True

    @contextmanager
    def unverified(self) -> Iterator[None]:
        """Leave the collectives and the output of a `with` block out of the replay check.

        Use it for values that may differ when a step runs again, such as a sum of step times.
        """
        hashers = self._session.hashers
        was_enabled, hashers.is_enabled = hashers.is_enabled, False
        try:
            yield
        finally:
            hashers.is_enabled = was_enabled

    def _open_loop(
        self,
        state: object,
        loader: Any,
        options: LoopOptions,
        loop_module: str = "",
        framework_objects: Collection[object] = (),
    ) -> tuple[StepLoop[Any], LoopState]:
        session = self._session
        session.check_fence()
        self._check_loop_not_abandoned()
        if self._loop and (self._loop.is_last_phase or not self._loop.is_closed):
            raise UsageError(
                "worker.steps() was called twice; use Loader(epochs=N) for epochs. For several "
                "phases, pass last_phase=False to each earlier call, and run its loop to the end"
            )
        if not isinstance(state, dict | list):
            raise UsageError(f"state must be a dict or a list, got {type(state).__name__}")
        source = RangeSource(loader) if isinstance(loader, range) else loader
        if not hasattr(source, "fetch_batch"):
            raise UsageError(
                f"loader must be a stepmark.Loader or a range, got {type(loader).__name__}; for "
                "PyTorch, wrap a StatefulDataLoader in stepmark.integrations.torch.TorchLoader"
            )
        if session.assignment.start_step is not None:
            prefault_state(state)  # Before the wait for the other ranks.
        disable_script_optimizer()
        require_static_shapes(options.process_local)
        reshard_modules()
        program = "{args} {code}".format_map(session.assignment.environment)
        list_verified = getattr(source, "list_verified_objects", lambda _: ())
        get_member_finder = functools.cache(lambda: create_member_finder(state))
        loop_state = LoopState(
            state,
            program,
            is_job_module,
            Declarations(tuple(options.process_local), covers_all=not options.save_variables),
            lambda: [*list_verified(get_member_finder), *framework_objects],
            session.accepted_changes,
            loop_module,
            get_rules_version(),
        )
        self._loop = StepLoop(session, loop_state, source, options, self._loop)
        get_member_finder.cache_clear()  # It would keep the initial arrays alive.
        return self._loop, loop_state

    def _check_in_step(self, method: str) -> None:
        self._session.check_fence()
        self._check_loop_not_abandoned()
        if self._loop is None or not self._loop.in_step:
            raise UsageError(f"worker.{method}() was called outside the loop over worker.steps()")

    def _check_loop_not_abandoned(self) -> None:
        if self._loop and self._loop.is_abandoned:
            raise UsageError(_LOOP_EXIT_ERROR)

    def _run_collective(
        self,
        sent: object,
        call: Callable[[ExchangeGroup, int, int], tuple[ValueT, int]],
        nodes: dict[str, Any],
        check_result: Callable[[object, object], None] | None = None,
    ) -> ValueT:
        """At each path of `nodes`, the result gets the strides of the lowest rank that has any.

        A fused optimizer assumes that a gradient has its parameter's order, and does not check it.
        Sums and draws follow the memory order, so replicas with different ones would diverge.
        """
        session = self._session
        session.check_fence()
        self._check_loop_not_abandoned()
        strides = {path: s for path, node in nodes.items() if (s := get_dense_strides(node))}
        result, control = session.run_collective(call, HAS_STRIDES if strides else 0)
        (check_result or session.hashers.add_collective)(sent, result)
        defect = "a collective returns a tensor in C order, whatever the order of its argument"
        if control & HAS_STRIDES and apply_rule(2, defect):
            offers, _ = session.run_collective(lambda g, s, bits: g.all_gather(strides, s, bits))
            chosen = ChainMap(*offers)

            def apply_strides(path: str, leaf: Any) -> Any:
                return copy_with_strides(leaf, chosen[path]) if path in chosen else leaf

            return cast(ValueT, replace_leaves(result, apply_strides))
        return result


def open_loop(
    worker: Worker,
    state: object,
    source: BatchSource[BatchT],
    options: LoopOptions,
    framework_objects: Collection[object] = (),
) -> StepLoop[BatchT]:
    """Like Worker.steps, for an adapter that calls begin_step, end_step and close itself.

    Only the variables of the job's own modules are checked. `framework_objects` count by identity
    there, so `state` must hold each of their attributes on which a later step depends.
    """
    return worker._open_loop(state, source, options, framework_objects=framework_objects)[0]


def get_session(worker: Worker) -> Session:
    """For Stepmark's own integrations and tools. It is not part of the user's interface."""
    return worker._session


def get_startup(worker: Worker) -> Startup:
    """Like get_session, but it does not make a prestarted process wait for its generation."""
    return worker._startup


def run_function(function: Callable[[Worker], object], startup: Startup) -> None:
    """Call the user's function, and return once it has returned on every rank."""
    worker = Worker(startup)
    try:
        function(worker)
    except SystemExit as request:
        if request.code:
            raise
        if worker._loop and worker._loop.is_frozen:  # A framework's end hook has called sys.exit.
            worker._loop.close()
    except StepmarkError:
        raise
    except Exception as error:
        check_placeholder_error(error)
        start_step = worker._loop and worker._session.assignment.start_step
        if isinstance(error, NameError) and start_step:
            error.add_note(
                f"This process resumed at step {start_step}, so a variable that "
                "only an earlier step binds does not exist. Keep such a value in `state`."
            )
        raise
    if startup.session:
        startup.session.check_fence()
    if worker._loop is None:
        raise UsageError("the job's function returned without calling worker.steps()")
    session = worker._session
    if worker._loop.is_closed and not worker._loop.is_last_phase:
        raise UsageError("the job's function returned after a loop with last_phase=False")
    if session.machine.phase is not WorkerPhase.FINISHED:
        raise UsageError(_LOOP_EXIT_ERROR)
    session.run_barrier()
