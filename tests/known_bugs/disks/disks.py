"""Gives each machine an ext4 file system on a loop device, which can hang, fill, fail or lose power. Needs root."""

import contextlib
import fcntl
import json
import os
import signal
import struct
import subprocess
import sys
import tempfile
import time

from harness import Cluster, SetupError, require, send_signal

FIFREEZE, FITHAW, EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0xC0045877, 0xC0045878, 0x8004587D, 2
LOOP_MAJOR = 7


class DiskCluster(Cluster):
    def __init__(self, root, disk_mb=300, **options):
        super().__init__(root, **options)
        self.disk_mb, self.mounted, self.frozen = disk_mb, set(), set()

    def __exit__(self, *arguments):
        for index in list(self.frozen):
            self.thaw_disk(index)
        super().__exit__(*arguments)
        for index in self.mounted:
            subprocess.run(["umount", "-l", self.get_mount_point(index)])

    def get_mount_point(self, index):
        return self.root / f"mount-{index}"

    def get_directory(self, index):
        if index not in self.mounted:
            image = self.root / f"image-{index}"
            if not image.exists():
                subprocess.run(
                    ["mkfs.ext4", "-q", "-m0", "-b4096", image, f"{self.disk_mb}M"], check=True, capture_output=True
                )
                self.get_mount_point(index).mkdir(exist_ok=True)
            subprocess.run(["mount", "-o", "loop,commit=300", image, self.get_mount_point(index)], check=True)
            self.mounted.add(index)
        return self.get_mount_point(index) / "run"

    def _call_ioctl(self, index, request, argument=0):
        descriptor = os.open(self.get_mount_point(index), os.O_RDONLY)
        try:
            device = os.fstat(descriptor).st_dev
            is_own = index in self.mounted and os.major(device) == LOOP_MAJOR and device != self.root.stat().st_dev
            require(is_own, f"disk {index} is not this script's loop device")
            fcntl.ioctl(descriptor, request, argument)
        finally:
            os.close(descriptor)

    def freeze_disk(self, index):
        self._call_ioctl(index, FIFREEZE)
        self.frozen.add(index)

    def thaw_disk(self, index):
        self._call_ioctl(index, FITHAW)
        self.frozen.discard(index)

    def fail_disk(self, index):
        """Discard the unsynced writes. Every later access fails with EIO, until unmount_disk."""
        self._call_ioctl(index, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))

    def fill_disk(self, index, free_bytes=0):
        with open(self.get_mount_point(index) / "filler", "ab", buffering=0) as file:
            for size in (1 << 24, 1 << 20, 1 << 16, 1 << 12):
                with contextlib.suppress(OSError):
                    while (
                        status := os.statvfs(self.get_mount_point(index))
                    ).f_bavail * status.f_frsize >= free_bytes + size:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)

    def free_disk(self, index):
        (self.get_mount_point(index) / "filler").unlink(missing_ok=True)

    def unmount_disk(self, index):
        for _ in range(100):
            if not subprocess.run(["umount", self.get_mount_point(index)], capture_output=True).returncode:
                return self.mounted.discard(index)
            time.sleep(0.1)
        raise SetupError(f"disk {index} is busy")

    def cut_power(self, indexes):
        send_signal([process for index in indexes for process in self.list_processes(index)], signal.SIGSTOP)
        for index in indexes:
            self.fail_disk(index)
        self.kill_machines(indexes)
        for index in indexes:
            self.unmount_disk(index)

    def read_events(self):
        events = []
        for index in self.mounted:
            with contextlib.suppress(OSError):
                for line in (self.get_directory(index) / "events.jsonl").read_bytes().splitlines():
                    with contextlib.suppress(ValueError):
                        events.append(json.loads(line))
        return sorted(events, key=lambda event: event["time"])


def enter_mount_namespace():
    require(os.geteuid() == 0, "loop devices need root")
    if not os.environ.get("HAS_PRIVATE_MOUNTS"):
        os.execvpe(
            "unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"HAS_PRIVATE_MOUNTS": "1"}
        )


def run_main(run_scenario, **options):
    """run_scenario(cluster, has_trigger) returns whether the bug has shown, and the verdict's text."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        enter_mount_namespace()
        with tempfile.TemporaryDirectory() as directory, DiskCluster(directory, **options) as cluster:
            has_bug, verdict = run_scenario(cluster, "--control" not in sys.argv)
    except (SetupError, OSError, subprocess.SubprocessError) as error:
        print(f"SETUP FAILED: {error}")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'HOLDS'}: {verdict}")
    sys.exit(int(has_bug))
