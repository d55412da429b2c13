"""A worker's environment describes its own rank, and never a scheduler's."""

import os
import subprocess
from unittest import mock

import pytest

from stepmark.errors import UsageError
from stepmark.worker.rank_variables import (
    explain_missing_group,
    forbid_local_rank_reads,
    forbid_rank_reads,
    set_rank,
)

INHERITED = {"RANK": "7", "LOCAL_RANK": "7", "WORLD_SIZE": "9", "MASTER_ADDR": "127.0.0.1"}


@pytest.fixture(autouse=True)
def inherit_variables():
    with mock.patch.dict(os.environ, INHERITED):
        yield


@pytest.mark.parametrize(
    ("rank", "world_size", "expected"),
    [(2, 3, ["2", "2", "3", None]), (0, 1, ["0", None, "1", None])],
)
def test_inherited_variables_are_replaced(rank, world_size, expected):
    with forbid_rank_reads(world_size):
        assert dict(os.environ).keys() & INHERITED == {"WORLD_SIZE"}
        assert os.environ["WORLD_SIZE"] == str(world_size)
    set_rank(rank, is_distributed=world_size > 1)
    assert list(map(os.environ.get, INHERITED)) == expected


@pytest.mark.parametrize(
    "read_rank",
    [
        lambda: os.environ["RANK"],
        lambda: os.environ.get("RANK", "0"),
        lambda: os.getenv("LOCAL_RANK"),
        lambda: "RANK" in os.environ,
    ],
)
def test_job_may_not_read_the_rank_during_its_import(read_rank):
    with pytest.raises(UsageError, match="RANK while it is imported"), forbid_rank_reads(2):
        read_rank()
    set_rank(1, is_distributed=True)
    assert read_rank()


def test_single_worker_may_read_the_rank_during_its_import():
    with forbid_rank_reads(1):
        assert os.environ.get("RANK", "0") == "0"


def test_library_may_read_the_rank_during_the_import():
    webdataset = pytest.importorskip("webdataset")
    with forbid_rank_reads(2):
        assert webdataset.utils.pytorch_worker_info()[0] == 0


def test_unported_rendezvous_names_its_replacement():
    distributed = pytest.importorskip("torch.distributed")
    with forbid_rank_reads(2):
        pass
    set_rank(1, is_distributed=True)
    with pytest.raises(UsageError, match=r"init_process_group\(worker\)"), explain_missing_group():
        next(distributed.rendezvous("env://"))


@pytest.fixture
def run_on_many_machines():
    environment_class = type(os.environ)
    set_rank(1, is_distributed=True)
    forbid_local_rank_reads()
    yield
    os.environ.__class__ = environment_class


@pytest.mark.parametrize(
    "read_local_rank",
    [
        lambda: os.environ["LOCAL_RANK"],
        lambda: os.getenv("LOCAL_RANK", "0"),
        lambda: pytest.importorskip("accelerate.utils").get_cpu_distributed_information(),
    ],
)
def test_local_rank_may_not_be_read_on_many_machines(run_on_many_machines, read_local_rank):
    with pytest.raises(UsageError, match="pass --accept-global-local-rank"):
        read_local_rank()


def test_whole_environment_may_be_copied_on_many_machines(run_on_many_machines):
    assert "LOCAL_RANK" in os.environ and os.environ["RANK"] == "1"
    assert os.environ.copy() == {**os.environ} == dict(os.environ.items()) == os.environ | {}
    assert subprocess.check_output(["printenv", "RANK"], env=os.environ) == b"1\n"


def test_another_program_cannot_read_a_forbidden_local_rank(run_on_many_machines):
    set_rank(1, is_distributed=True)  # As init_process_group does.
    for environment in (None, os.environ.copy()):
        value = subprocess.check_output(["printenv", "LOCAL_RANK"], env=environment)
        assert value == b"needs --accept-global-local-rank\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="local_rank_zero_on_one_machine")
def test_shell_guard_runs_on_the_only_rank_of_a_machine_or_fails(run_on_many_machines):
    set_rank(1, is_distributed=True)
    script = 'if [ "$LOCAL_RANK" = 0 ]; then echo prepared; fi'
    result = subprocess.run(["sh", "-c", script], capture_output=True)
    assert result.returncode or result.stdout == b"prepared\n"
