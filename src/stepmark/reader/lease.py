"""The lease that gives a run directory to one launch, also across hosts.

A lock on a directory excludes only the processes of one mount. NFS may be mounted without locks,
and version 3 keeps those of a dead host. So the holder rewrites a file, and another host takes over
only once that has stopped. See journal/run-directory-lease.md.
"""

import os
import secrets
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from stepmark.errors import StepmarkError, UsageError
from stepmark.files import create_directory, is_disk_full

LEASE_DIRECTORY_NAME = "lease"
RENEWAL_SECONDS = 1.0
EXPIRY_SECONDS = 10.0
RELEASE_TIMEOUT_SECONDS = 3.0
_MARKER_PREFIX = "holder-"
_FILE_BYTES = 512
"""Constant, so that a renewal needs no truncation and no free disk space."""


class LeaseHolder(msgspec.Struct, frozen=True):
    holder_id: int
    host: str
    pid: int
    mount_id: str
    renewal_time: float
    is_released: bool = False


class DirectoryLease:
    """Each holder creates the file with the next number. The highest number is the valid one."""

    def __init__(self, run_dir: Path) -> None:
        """Acquire the lease, or raise UsageError. The caller holds lock_directory(run_dir)."""
        self._run_dir = run_dir
        self._directory = run_dir / LEASE_DIRECTORY_NAME
        self._holder = LeaseHolder(
            secrets.randbits(62), socket.gethostname(), os.getpid(), _get_mount_id(run_dir), 0.0
        )
        self.marker_path = self._directory / f"{_MARKER_PREFIX}{self._holder.holder_id:x}"
        """Exists only while run_dir is this holder's. Its nodes check that before a write."""
        self._restore_files: Callable[[], None] | None = None
        create_directory(self._directory)
        self._number = self._wait_for_expiry() + 1
        try:
            self._create_holder_file(self._number)
        except FileExistsError:
            raise UsageError(f"directory {run_dir} is in use by another host") from None
        self.check_ownership()  # After a long pause here, the number may be that of a deleted file.
        for number in _list_numbers(self._directory):
            if number < self._number:
                (self._directory / str(number)).unlink(missing_ok=True)
        for path in self._directory.glob(f"{_MARKER_PREFIX}*"):
            path.unlink(missing_ok=True)
        self._renew_lease()
        self._is_closed = threading.Event()
        self._thread = threading.Thread(target=self._renew_periodically, daemon=True)
        self._thread.start()

    def set_file_restorer(self, restore_files: Callable[[], None]) -> None:
        """After each renewal, restore_files writes the holder's files that a wipe has deleted."""
        self._restore_files = restore_files

    def check_ownership(self) -> None:
        """Raise StepmarkError if another launch has taken over.

        Its number may be lower, because the numbers of a deleted directory start again at 1.
        """
        with suppress(OSError):  # A failing disk is no evidence of that.
            number, holder = _read_newest(self._directory)
            has_other_holder = holder and holder.holder_id != self._holder.holder_id
            if has_other_holder or (holder is None and number > self._number):
                raise StepmarkError(
                    f"{_describe_holder(holder)} has taken over {self._run_dir}, which was "
                    f"deleted, or whose lease this process did not renew for {EXPIRY_SECONDS:g} s"
                )

    def close(self) -> None:
        """If the disk hangs, the lease expires instead."""
        self._is_closed.set()
        thread = threading.Thread(target=self._release_lease, daemon=True)
        thread.start()
        thread.join(RELEASE_TIMEOUT_SECONDS)

    def _release_lease(self) -> None:
        self._thread.join()
        self._holder = replace(self._holder, is_released=True)
        self._renew_lease()
        with suppress(OSError):
            self.marker_path.unlink()

    def _wait_for_expiry(self) -> int:
        """Return the number of the last holder's file. No clocks are compared."""
        number, holder = _read_newest(self._directory)
        if not number or (holder and not _may_be_live(holder, self._run_dir)):
            return number
        deadline = time.monotonic() + EXPIRY_SECONDS
        while (newest := _read_newest(self._directory)) == (number, holder):
            if time.monotonic() > deadline:
                return number
            time.sleep(RENEWAL_SECONDS / 10)
        if newest[1] and newest[1].is_released:
            return newest[0]
        raise UsageError(f"directory {self._run_dir} is in use by {_describe_holder(newest[1])}")

    def _renew_periodically(self) -> None:
        while not self._is_closed.wait(RENEWAL_SECONDS):
            self._renew_lease()

    def _renew_lease(self) -> None:
        with suppress(OSError, StepmarkError):
            self.check_ownership()
            try:
                self._rewrite_holder_file()
            except FileNotFoundError:  # After a wipe, a new launch competes for the same number.
                self._directory.mkdir(mode=0o700, exist_ok=True)
                self._create_holder_file(1)
                self._number = 1
                self.check_ownership()
            if not self.marker_path.exists():
                self.marker_path.touch(0o600)
            if self._restore_files:
                self._restore_files()

    def _create_holder_file(self, number: int) -> None:
        path = self._directory / str(number)
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
        try:
            with open(descriptor, "wb") as file:
                file.write(self._encode_holder())
        except OSError as error:  # The empty file holds the number until a renewal succeeds.
            if not is_disk_full(error):
                raise

    def _rewrite_holder_file(self) -> None:
        """NFS shows a write to other hosts once the file is closed."""
        with (self._directory / str(self._number)).open("r+b") as file:
            holder = _decode_holder(file.read())
            if holder and holder.holder_id != self._holder.holder_id:
                raise StepmarkError(f"{_describe_holder(holder)} has replaced {file.name}")
            file.seek(0)
            file.write(self._encode_holder())

    def _encode_holder(self) -> bytes:
        content = msgspec.json.encode(replace(self._holder, renewal_time=time.time()))
        return content.ljust(_FILE_BYTES)


def find_remote_holder(run_dir: Path) -> LeaseHolder | None:
    """Return the live holder on another host. It compares clocks, so it serves only for display."""
    _, holder = _read_newest(run_dir / LEASE_DIRECTORY_NAME)
    if holder is None or abs(time.time() - holder.renewal_time) > EXPIRY_SECONDS:
        return None
    return holder if _may_be_live(holder, run_dir) else None


def _may_be_live(holder: LeaseHolder, run_dir: Path) -> bool:
    """Whether holder could run without holding this mount's lock on run_dir."""
    return not holder.is_released and holder.mount_id != _get_mount_id(run_dir)


def _get_mount_id(run_dir: Path) -> str:
    """Virtual machines that were restored from one snapshot have the same boot id."""
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return f"{socket.gethostname()} {boot_id} {run_dir.stat().st_dev}"


def _list_numbers(directory: Path) -> list[int]:
    try:
        return [int(name) for name in os.listdir(directory) if name.isdecimal()]
    except FileNotFoundError:
        return []


def _read_newest(directory: Path) -> tuple[int, LeaseHolder | None]:
    number = max(_list_numbers(directory), default=0)
    try:
        return number, _decode_holder((directory / str(number)).read_bytes())
    except FileNotFoundError:
        return number, None


def _decode_holder(content: bytes) -> LeaseHolder | None:
    try:
        return msgspec.json.decode(content, type=LeaseHolder)
    except msgspec.DecodeError:
        return None


def _describe_holder(holder: LeaseHolder | None) -> str:
    return f"process {holder.pid} on host {holder.host}" if holder else "another host"
