"""The capacity of unequal and shared disks."""

import os

import pytest

from stepmark.coordinator.checkpoint.capacity import compute_data_capacity
from stepmark.storage.file_system_id import find_network_source, read_file_system_id

MOUNTS = """\
25 1 8:1 / / rw,relatime shared:1 - ext4 /dev/sda1 rw
61 25 0:52 /runs /mnt/runs rw,relatime - nfs4 server:/export rw,vers=4.2
"""


@pytest.mark.parametrize(
    ("capacities", "width", "expected_bytes"),
    [
        ([400] * 5, 5, 1200),
        ([400] * 4 + [4000], 5, 1200),
        ([400] * 4 + [1], 5, 800),
        ([400] * 19 + [2400], 10, 6755),
        ([400] * 2, 5, 0),
    ],
)
def test_data_capacity_with_two_parity_fragments(capacities, width, expected_bytes):
    assert int(compute_data_capacity(capacities, width, 2)) == expected_bytes


def test_only_a_network_file_system_is_identified_by_its_source():
    assert find_network_source(MOUNTS, os.makedev(0, 52)) == "nfs4 server:/export"
    assert find_network_source(MOUNTS, os.makedev(8, 1)) is None


def test_directories_of_one_file_system_have_one_id(tmp_path):
    assert read_file_system_id(tmp_path) == read_file_system_id(tmp_path.parent) != 0
