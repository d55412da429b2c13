"""Runs one scenario on real processes and writes its history to a directory."""

from contextlib import ExitStack, suppress

from tests.audit import (  # noqa: F401 (they register faults)
    archive_faults,
    disk_faults,
    gate_faults,
    guards,
    launch_faults,
    operations,
    overlap_faults,
    timed_faults,
)
from tests.audit.damage import DAMAGE_WEIGHTS
from tests.audit.faults import FAULT_WEIGHTS, LIFECYCLE_WEIGHTS
from tests.audit.job import create_job_directory
from tests.audit.recorder import Run, RunAborted
from tests.audit.scenario import create_scenario


def create_random_scenario(seed):
    return create_scenario(seed, FAULT_WEIGHTS, LIFECYCLE_WEIGHTS, DAMAGE_WEIGHTS)


def record_scenario(scenario, directory):
    create_job_directory(scenario, directory, step_limit=0)
    run = Run(scenario, directory)
    with ExitStack() as resources, suppress(RunAborted):
        if scenario.workload.uses_s3:
            from tests.audit.object_store import open_object_store  # Its imports are slow.

            run.s3_url, run.s3_proxy = resources.enter_context(open_object_store(directory))
        resources.callback(run.deployment.close)
        run.execute()
