"""Bugs that the checks of notices must catch. Each function returns a context that plants one."""

from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from unittest.mock import patch

from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.checkpoint.rewrites import RewriteLimits
from stepmark.coordinator.drains import Drains
from stepmark.coordinator.repair_policy import RepairPolicy
from stepmark.launch import notice


def plant_ignored_relay_status() -> AbstractContextManager:
    return patch.object(notice, "choose_status", lambda polled, _relayed: polled)


def plant_early_release() -> AbstractContextManager:
    return patch.object(notice.Launcher, "is_released", lambda _, status: status.is_evacuating)


@contextmanager
def plant_commit_on_signalled() -> Iterator[None]:
    with (
        patch.object(StorageMap, "may_replace", lambda *_: True),
        patch.object(StorageMap, "is_endangered", lambda *_: False),
    ):
        yield


def plant_serial_evacuation() -> AbstractContextManager:
    original = RepairPolicy.choose_limits

    def choose_limits(*arguments, **options) -> RewriteLimits:
        limits = original(*arguments, **options)
        return limits._replace(idle_agents=limits.idle_agents[:1], rank_agents=())

    return patch.object(RepairPolicy, "choose_limits", choose_limits)


def plant_endless_drain() -> AbstractContextManager:
    return patch.object(Drains, "_list_idle_drains", lambda *_: [])


@contextmanager
def plant_clamped_redundancy() -> Iterator[None]:
    original = StorageMap.get_reported_redundancy
    with patch.object(StorageMap, "get_reported_redundancy", lambda *a: max(0, original(*a))):
        yield


NOTICE_BUGS = {
    "ignored_relay_status": plant_ignored_relay_status,
    "early_release": plant_early_release,
    "commit_on_signalled": plant_commit_on_signalled,
    "serial_evacuation": plant_serial_evacuation,
    "endless_drain": plant_endless_drain,
    "clamped_redundancy": plant_clamped_redundancy,
}
