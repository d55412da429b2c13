"""Identifies a directory's file system, so that the leader counts its free space only once."""

import os
from pathlib import Path

import xxhash

from stepmark.storage.kernel_id import read_kernel_id

NETWORK_TYPES = {
    *("beegfs", "ceph", "cifs", "gpfs", "lustre", "nfs", "nfs4", "panfs", "smb3", "wekafs"),
    *("fuse.ceph-fuse", "fuse.glusterfs", "fuse.juicefs"),
}
"""Every machine that mounts the same source of such a type has the same free space."""


def read_file_system_id(directory: Path) -> int:
    device = directory.stat().st_dev
    mounts = Path("/proc/self/mountinfo").read_text(errors="replace")
    name = find_network_source(mounts, device) or f"{read_kernel_id(True)} {device}"
    return xxhash.xxh3_64_intdigest(name.encode())


def find_network_source(mounts: str, device: int) -> str | None:
    """mounts is the content of /proc/self/mountinfo."""
    for line in mounts.splitlines():
        mount_fields, _, file_system_fields = line.partition(" - ")
        if mount_fields.split()[2:3] == [f"{os.major(device)}:{os.minor(device)}"]:
            file_system_type, source, *_ = file_system_fields.split(" ")
            return f"{file_system_type} {source}" if file_system_type in NETWORK_TYPES else None
    return None
