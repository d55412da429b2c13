"""Gives a destination to one command at a time. The store needs no lock and no conditional write.

Given that a listing shows every completed write (see journal/destination-claims.md):
- A command writes its claim file and then lists. It holds the claim only if it sees no other.
- The holder keeps changing the size of a second file. If that stays unchanged for EXPIRY_SECONDS,
  the next command revokes the claim. So no clocks are compared, and no file is read.
- The claim file is written only once, so no late renewal undoes a revocation.
- A holder whose renewal is overdue lists its file before each write, and stops once it is revoked.
"""

import random
import re
import secrets
import threading
import time
from contextlib import suppress
from typing import Self

from stepmark.errors import StepmarkError, UsageError
from stepmark.parts.external_directory import (
    PARTIAL_SUFFIX,
    ExternalDirectory,
    open_external_directory,
)

CLAIM_PREFIX = ".stepmark-claim-"
RENEWAL_SECONDS = 2.0
EXPIRY_SECONDS = 15.0
RELEASE_TIMEOUT_SECONDS = 15.0
"""For a renewal in flight, which would write the file again."""
_CLAIM_NAME = re.compile(rf"{re.escape(CLAIM_PREFIX)}[0-9a-f]{{16}}")
_MAX_RENEWAL_BYTES = 251


class DestinationClaim:
    def __init__(self, directory: ExternalDirectory) -> None:
        self.claim_id = ""
        self._directory = directory
        self._renewal_time = 0.0
        self._is_released = threading.Event()
        self._thread = threading.Thread(target=self._renew_periodically, daemon=True)

    @property
    def partial_suffix(self) -> str:
        """For the holder's incomplete files. A revocation deletes them, so none is renamed late."""
        return f".{self.claim_id}{PARTIAL_SUFFIX}"

    def __enter__(self) -> Self:
        """Raise UsageError if another command is writing to the directory."""
        while True:
            self._wait_for_other_claims()
            self.claim_id, self._renewal_time = secrets.token_hex(8), _read_clock()
            self._directory.write(name := CLAIM_PREFIX + self.claim_id, bytes(1))
            if [*self._list_claims()] == [name]:
                self._thread.start()
                return self
            _revoke_claim(self._directory, name)
            time.sleep(random.uniform(0, RENEWAL_SECONDS / 2))

    def __exit__(self, *_: object) -> None:
        self._is_released.set()
        self._thread.join(RELEASE_TIMEOUT_SECONDS)
        with suppress(OSError):  # It then expires.
            directory = open_external_directory(self._directory.url, max_retries=1)
            _revoke_claim(directory, CLAIM_PREFIX + self.claim_id)

    def check_held(self) -> None:
        is_overdue = _read_clock() - self._renewal_time >= EXPIRY_SECONDS / 2
        if is_overdue and CLAIM_PREFIX + self.claim_id not in self._list_claims():
            raise self._create_loss_error()

    def check_exclusive(self) -> None:
        """Unlike check_held, it relies on no clock."""
        if [*self._list_claims()] != [CLAIM_PREFIX + self.claim_id]:
            raise self._create_loss_error()

    def _create_loss_error(self) -> StepmarkError:
        return StepmarkError(
            f"another command has taken over {self._directory.url}, because this one did not "
            f"renew its claim for {EXPIRY_SECONDS:g} s"
        )

    def _list_claims(self) -> dict[str, int]:
        """Return the size of each one's renewal. A revoked one is empty or absent."""
        sizes = self._directory.list_sizes()
        names = (name for name, size in sizes.items() if size and _CLAIM_NAME.fullmatch(name))
        return {name: sizes.get(_format_renewal_name(name), 0) for name in names}

    def _wait_for_other_claims(self) -> None:
        """Return once they are released or revoked."""
        initial_sizes, deadline = self._list_claims(), time.monotonic() + EXPIRY_SECONDS
        sizes = initial_sizes
        while sizes and time.monotonic() < deadline:
            time.sleep(RENEWAL_SECONDS / 5)
            sizes = {n: size for n, size in self._list_claims().items() if n in initial_sizes}
            if any(size != initial_sizes[name] for name, size in sizes.items()):
                raise UsageError(
                    f"another command is writing to {self._directory.url}; "
                    "wait for it, or choose another destination"
                )
        for name in sizes:
            self._expire_claim(name)

    def _expire_claim(self, name: str) -> None:
        _revoke_claim(self._directory, name)
        for other in self._directory.list_sizes():
            if other.endswith(name.removeprefix(CLAIM_PREFIX) + PARTIAL_SUFFIX):
                self._directory.delete(other)

    def _renew_periodically(self) -> None:
        """A renewal counts one round later, because a revocation may already be under way."""
        name, size = _format_renewal_name(CLAIM_PREFIX + self.claim_id), 0
        previous_time = self._renewal_time
        while not self._is_released.wait(RENEWAL_SECONDS):
            with suppress(OSError, StepmarkError):  # The command's next write reports it.
                start_time = _read_clock()
                self.check_held()
                self._directory.write(name, bytes(size := size % _MAX_RENEWAL_BYTES + 1))
                self._renewal_time, previous_time = previous_time, start_time


def _read_clock() -> float:
    """Unlike time.monotonic, it advances while the system is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def _format_renewal_name(claim_name: str) -> str:
    return f"{CLAIM_PREFIX}renewal-{claim_name.removeprefix(CLAIM_PREFIX)}"


def _revoke_claim(directory: ExternalDirectory, name: str) -> None:
    try:
        directory.delete(name)
        directory.delete(_format_renewal_name(name))
    except PermissionError:  # A bucket may forbid deletion.
        directory.write(name, b"")
