"""Checks stored fragments: for a commit, after a failed read, and periodically."""

import asyncio
import logging
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from typing import NamedTuple

from stepmark.parts.priority import lower_thread_priority
from stepmark.protocol.config import JobConfig
from stepmark.protocol.gate import Gate
from stepmark.quorum.fragment_batches import expand_batches
from stepmark.quorum.messages import ConfirmFragments
from stepmark.quorum.record import FragmentId
from stepmark.storage.fragment_store import FragmentStore
from stepmark.storage.machine import StorageMachine
from stepmark.storage.warning_log import WarningLog

READ_THREAD_COUNT = 4
SCRUB_WAIT_SECONDS = 0.1
"""Each read of 1 MiB waits this long for the gate."""
logger = logging.getLogger(__name__)


class _FencedError(Exception):
    """Further reads would only delay the restore of the next generation."""


class _EarlyRead(NamedTuple):
    """The read-back of a new fragment, before the leader has asked for it."""

    start_time: float
    file_version: Future[tuple[int, ...] | None]
    """As it was before the read, if that has ended. A damaged fragment is discarded by then."""


class FragmentVerifier:
    def __init__(
        self,
        config: JobConfig,
        store: FragmentStore,
        machine: StorageMachine,
        machine_lock: threading.Lock,
        gate: Gate,
    ) -> None:
        self._gate = gate
        self._config = config
        self._store = store
        self._machine = machine
        self._lock = machine_lock
        self._warnings = WarningLog(logger)
        self._active_fragments: dict[int, FragmentId] = {}
        """By the thread that checks it."""
        self._early_reads: dict[FragmentId, _EarlyRead] = {}
        self._readers = ThreadPoolExecutor(READ_THREAD_COUNT, initializer=lower_thread_priority)

    async def verify_fragments(self, request: ConfirmFragments) -> bool:
        """Discard the damaged fragments of request. Return whether every check has ended."""
        submit, generation = self._readers.submit, request.generation
        futures = [
            submit(self._verify_batch, generation, expand_batches(request.presence_only), False)
        ]
        fragments, now = expand_batches(request.fragments), time.monotonic()
        with self._lock:
            self._expire_early_reads(now)
            early_reads = [self._early_reads.pop(fragment, None) for fragment in fragments]
        for fragment, early_read in zip(fragments, early_reads, strict=True):
            futures.append(submit(self._read_back, generation, fragment, early_read))
        return all(await asyncio.gather(*map(asyncio.wrap_future, futures)))

    def start_early_read(self, fragment: FragmentId) -> None:
        """Read a new fragment back now, while the slower ranks still upload.

        The result serves one request, within one failure timeout and while the file is unchanged.
        """
        now, future = time.monotonic(), self._readers.submit(self._read_early, fragment)
        with self._lock:
            self._expire_early_reads(now)
            self._early_reads.pop(fragment, None)
            self._early_reads[fragment] = _EarlyRead(now, future)

    def scrub_periodically(self) -> None:
        """Check each fragment that has outlived one interval. Newer ones were just verified."""
        lower_thread_priority()
        previous: set[FragmentId] = set()
        while True:
            with self._lock:
                current = set(self._machine.inventory)
            for fragment in sorted(previous & current):
                self.scrub_fragment(fragment, SCRUB_WAIT_SECONDS)
            previous = current
            time.sleep(self._config.scrub_seconds)

    def retry_unreadable_periodically(self) -> None:
        lower_thread_priority()
        while True:
            time.sleep(self._config.failure_timeout / 2)
            with self._lock:
                fragments = sorted(self._machine.unreadable)
            for fragment in fragments:
                self.scrub_fragment(fragment, SCRUB_WAIT_SECONDS)

    def scrub_fragment(self, fragment: FragmentId, wait_seconds: float = 0.0) -> None:
        self._check_fragment(fragment, True, lambda: self._gate.wait_until_open(wait_seconds))

    def probe_active_fragments(self) -> None:
        """Block if a file that is being checked hangs. Its own reader may only lack CPU time."""
        with self._lock:
            fragments = set(self._active_fragments.values())
        for fragment in fragments:
            with suppress(OSError):
                self._store.is_intact(fragment, check_data=False)

    def mark_unreadable(self, fragment: FragmentId, error: OSError) -> None:
        """Start the fragment's repair. Its file stays until a commit has replaced it."""
        self._warnings.log_warning("cannot read %s: %s", fragment, error)
        with self._lock:
            self._machine.set_readable(fragment, False)

    def discard_fragment(self, fragment: FragmentId) -> None:
        """Report the fragment as missing from now on, which starts its repair."""
        with self._lock:
            was_listed = fragment in self._machine.inventory
            self._machine.discard_fragment(fragment)
        if was_listed:
            logger.warning("%s is corrupt or missing", fragment)
            with suppress(OSError):
                self._store.set_aside(fragment)

    def _check_fragment(
        self, fragment: FragmentId, check_data: bool, begin_read: Callable[[], None]
    ) -> None:
        with self._lock:
            self._active_fragments[threading.get_ident()] = fragment
        try:
            is_intact = self._store.is_intact(fragment, check_data, begin_read)
        except OSError as error:
            self.mark_unreadable(fragment, error)
            return
        finally:
            with self._lock:
                del self._active_fragments[threading.get_ident()]
        if not is_intact:
            self.discard_fragment(fragment)
        elif check_data:
            with self._lock:
                self._machine.set_readable(fragment, True)

    def _expire_early_reads(self, now: float) -> None:
        """The caller holds the lock. The oldest entry is the first."""
        oldest_time = now - self._config.failure_timeout
        while self._early_reads:
            fragment, early_read = next(iter(self._early_reads.items()))
            if early_read.start_time >= oldest_time:
                return
            early_read.file_version.cancel()
            del self._early_reads[fragment]

    def _read_early(self, fragment: FragmentId) -> tuple[int, ...] | None:
        version = self._store.get_file_version(fragment)
        has_ended = self._verify_batch(fragment.key.generation, (fragment,), True)
        with self._lock:
            return version if has_ended and fragment not in self._machine.unreadable else None

    def _read_back(
        self, generation: int, fragment: FragmentId, early_read: _EarlyRead | None
    ) -> bool:
        """early_read was queued before this call, so it never waits for this thread."""
        if early_read and generation == fragment.key.generation:
            version = early_read.file_version.result()
            if version and version == self._store.get_file_version(fragment):
                return True
        return self._verify_batch(generation, (fragment,), True)

    def _verify_batch(
        self, generation: int, fragments: tuple[FragmentId, ...], check_data: bool
    ) -> bool:
        def begin_read() -> None:
            with self._lock:
                self._machine.read_count += 1
                if generation < self._machine.acceptor.state.promised_generation:
                    raise _FencedError

        try:
            for fragment in fragments:
                self._check_fragment(fragment, check_data, begin_read)
        except _FencedError:
            return False
        return True
