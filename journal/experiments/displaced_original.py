"""Lets repairs and restores read from an original disk that its older clone has displaced.

See journal/bugs/clone_displaces_original.md.
Usage: python -m journal.experiments.displaced_original
"""

from contextlib import ExitStack
from unittest.mock import patch

from msgspec.structs import replace

from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.storage.machine import StorageMachine
from tests.simulation.checker import Violation
from tests.simulation.test_copied_disk_scenarios import displace_original


def run_scenario(is_checkpoint_on_clone: bool) -> str:
    """The damaged third disk makes the job need either the original or the clone."""
    cluster, original, clone = displace_original(is_checkpoint_on_clone)
    resolve_holders, check_access = StorageMap.resolve_holders, StorageMachine.check_access

    def prefer_original(storage, record, node_ids):
        address = original.find_acceptor().info.address
        return tuple(
            replace(holder, address=address)
            if holder.node_id == clone.disk.state.node_id
            else holder
            for holder in resolve_holders(storage, record, node_ids)
        )

    with ExitStack() as stack:
        stack.enter_context(patch.object(StorageMap, "resolve_holders", prefer_original))
        stack.enter_context(
            patch.object(
                StorageMachine, "check_access", lambda m, job, _: check_access(m, job, None)
            )
        )
        cluster.relaunch_job()
        try:
            cluster.run_until_step(cluster.get_committed_step() + 2)
        except Violation as error:
            return str(error)
    return "the job commits again"


if __name__ == "__main__":
    for is_on_clone in (False, True):
        print(f"newest checkpoint on the clone: {is_on_clone}: {run_scenario(is_on_clone)}")
