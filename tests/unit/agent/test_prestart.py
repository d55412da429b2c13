"""The forecast's comparison, the memory of a prestarted standby, and what users are told."""

import os
from functools import partial
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from stepmark.agent import memory_usage, prestart_memory, process_memory
from stepmark.agent.memory_usage import MemoryUsage
from stepmark.agent.prestart import MEMORY_ERROR, NEW_JOB_VERSIONS, EarlyStart, PrestartPolicy
from stepmark.agent.prestart_memory import PrestartMemory
from stepmark.agent.worker_process import WorkerProcess
from stepmark.cli.display import format_prestart
from stepmark.monitoring.report import render_report
from stepmark.protocol.agent import AgentDirective, Assignment
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import PrestartStatus
from stepmark.protocol.events import Event
from stepmark.protocol.packing import MemoryReport
from stepmark.protocol.prestart import Forecast, SetupComplete
from stepmark.protocol.timeline_builder import build_timeline

GIGABYTE = 10**9
ASSIGNMENT = Assignment(1, 4, {}, 10, {}, {"dataset": "any", **NEW_JOB_VERSIONS})


@pytest.mark.parametrize(
    ("rank", "changes", "expected"),
    [
        (1, {}, None),
        (None, {"rank": 3}, None),
        (1, {"start_step": None, "input_fingerprint": {}}, None),
        (1, {"rank": 3}, "rank 1"),
        (None, {"world_size": 2}, "worker count 4"),
        (None, {"input_fingerprint": {"sampler_version": "2"}}, "input rules"),
    ],
)
def test_forecast_is_compared_with_the_assignment(rank, changes, expected):
    early = EarlyStart(Forecast(rank, 4, None), 0.0)
    mismatch = early.describe_mismatch(replace(ASSIGNMENT, **changes), NEW_JOB_VERSIONS)
    assert expected in mismatch if expected else not mismatch


@pytest.mark.parametrize(
    ("available", "standby", "expected"),
    [(5, 0, (False, True)), (4, 0, (False, False)), (3, 1, (False, False)), (2, 1, (True, False))],
)
def test_peak_of_the_rank_has_precedence_over_the_standby(
    monkeypatch, available, standby, expected
):
    """The rank uses 2 GB, of which its worker has 2, and will need 2 more."""
    monkeypatch.setattr(prestart_memory, "read_available_bytes", lambda: {0: available * GIGABYTE})
    report = MemoryReport((2 + standby) * GIGABYTE, {}, peak_bytes=4 * GIGABYTE)
    policy = PrestartPolicy(JobConfig())
    PrestartMemory(policy).update_policy(0.0, report, 2 * GIGABYTE, standby * GIGABYTE)
    assert (policy.is_memory_short, policy.has_standby_memory) == expected


@pytest.mark.parametrize(
    ("available", "rankless", "expected"),
    [
        (5, 1, [1]),
        (4, 1, [None]),
        (4, 2, []),
        (4, None, []),
        (2, 1, []),
        (2, 0, [None]),
        (0, 0, []),
    ],
)
def test_standby_omits_its_rank_if_only_the_code_before_that_read_fits(
    monkeypatch, available, rankless, expected
):
    monkeypatch.setattr(prestart_memory, "read_available_bytes", lambda: {0: available * GIGABYTE})
    policy = PrestartPolicy(JobConfig(workers=4, prestart=True))
    if rankless is not None:
        policy.observe_setup(SetupComplete(60.0, rankless * GIGABYTE), None)
    report = MemoryReport(2 * GIGABYTE, {}, peak_bytes=4 * GIGABYTE)
    PrestartMemory(policy).update_policy(0.0, report, 2 * GIGABYTE, 0)
    forecast = policy.start_standby(0.0, AgentDirective(generation=1, assignment=ASSIGNMENT))
    assert ([forecast.rank] if forecast else []) == expected


def test_standby_returns_twice_after_the_snapshots_have_moved_to_the_disk(monkeypatch):
    """The worker and one buffer use 2 GB each, and 3 GB are left."""
    monkeypatch.setattr(prestart_memory, "read_available_bytes", lambda: {0: 3 * GIGABYTE})
    policy = PrestartPolicy(JobConfig(workers=4, prestart=True))
    memory, directive = PrestartMemory(policy), AgentDirective(generation=1, assignment=ASSIGNMENT)
    report = MemoryReport(4 * GIGABYTE, {}, peak_bytes=8 * GIGABYTE, buffer_count=3)
    assert policy.start_standby(0.0, directive)
    memory.update_policy(0.0, report, 2 * GIGABYTE, 0)
    assert policy.is_memory_short
    policy.drop_standby(directive, MEMORY_ERROR)
    assert not policy.start_standby(0.0, directive)
    memory.update_policy(2.0, report, 2 * GIGABYTE, 0, disk_part_bytes=2 * GIGABYTE)
    for _ in range(2):
        assert policy.start_standby(2.0, directive).rank == ASSIGNMENT.rank
        policy.drop_standby(directive, MEMORY_ERROR)
    assert not policy.start_standby(4.0, directive)
    assert policy.start_standby(122.0, directive)
    policy.drop_standby(directive, MEMORY_ERROR)
    assert not policy.start_standby(361.0, directive)
    assert policy.start_standby(362.0, directive)


@pytest.mark.parametrize(
    ("available", "standby", "expected"),
    [(2, 0.07, False), (2, 1, True), (0.1, 0.07, True), (3, 1, False)],
)
def test_small_standby_is_dropped_only_if_the_memory_is_nearly_used_up(
    monkeypatch, available, standby, expected
):
    """The rank uses 2 GB, and will need 2 more."""
    monkeypatch.setattr(prestart_memory, "read_available_bytes", lambda: {0: available * GIGABYTE})
    report = MemoryReport((2 + standby) * GIGABYTE, {}, peak_bytes=4 * GIGABYTE)
    policy = PrestartPolicy(JobConfig())
    PrestartMemory(policy).update_policy(0.0, report, 2 * GIGABYTE, standby * GIGABYTE)
    assert policy.must_drop_standby == expected


def test_prestarted_memory_is_used_but_not_part_of_the_peak(monkeypatch):
    monkeypatch.setattr(process_memory, "read_process_sizes", lambda _: {"RssAnon": GIGABYTE})
    monkeypatch.setattr(memory_usage, "list_children", lambda _: [])
    plain, prestarted = (
        MemoryUsage((), may_pack=True).measure_memory(0.0, os.getppid(), 1, 0, size)
        for size in (0, 20_000_000)
    )
    assert prestarted.used_bytes == plain.used_bytes
    assert plain.peak_bytes - prestarted.peak_bytes == 20_000_000


def test_output_before_the_assignment_goes_to_the_log_of_the_agent(tmp_path):
    (tmp_path / "logs").mkdir()
    process = Mock(_log_name="host:7450/agent-0", **{"_setup.config.run_dir": tmp_path})
    process._append_to_files = partial(WorkerProcess._append_to_files, process)
    WorkerProcess._write_lines(process, b"loading\n")
    assert (tmp_path / "logs/agent-0.log").read_text() == "loading\n"


def test_status_says_what_the_option_would_save():
    assert format_prestart(PrestartStatus(0.5)) == []
    [line] = format_prestart(PrestartStatus(60.0))
    assert "60" in line and "--prestart would save" in line
    summary, warning = format_prestart(PrestartStatus(60.0, 3, 2, {"a": "it exited with code 1"}))
    assert "prestarted on 2 of 3 agents" in summary and "it exited with code 1" in warning


@pytest.mark.parametrize("setup_seconds", [0.0, 20.0])
def test_report_says_what_the_option_would_have_saved(setup_seconds):
    events = [
        Event(0.0, "generation", 1, launch_id=1),
        Event(1.0, "assignment", 1, workers=2),
        Event(21.0, "running", 1, setup_seconds=setup_seconds),
        Event(50.0, "failure", 1, step=5, cause="exit"),
        Event(51.0, "generation", 2, launch_id=1),
        Event(51.0, "assignment", 2, workers=2),
        Event(72.0, "running", 2, step=5, setup_seconds=setup_seconds),
    ]
    html = render_report(build_timeline(events), "job")
    assert ("would have saved up to 20" in html) == bool(setup_seconds)
