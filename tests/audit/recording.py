"""Runs one scenario on real processes and writes its history to a directory."""

from contextlib import ExitStack, suppress

import msgspec

from tests.audit import guards, operations, startup_faults  # noqa: F401 (they register faults)
from tests.audit.computation import write_dataset
from tests.audit.damage import DAMAGE_WEIGHTS
from tests.audit.faults import FAULT_WEIGHTS, LIFECYCLE_WEIGHTS
from tests.audit.history import LOG_NAMES
from tests.audit.recorder import Run, RunAborted
from tests.audit.scenario import create_scenario


def create_random_scenario(seed):
    return create_scenario(seed, FAULT_WEIGHTS, LIFECYCLE_WEIGHTS, DAMAGE_WEIGHTS)


def record_scenario(scenario, directory):
    directory.mkdir(parents=True, exist_ok=True)
    write_dataset(scenario.workload, directory / "data")
    (directory / "scenario.json").write_bytes(msgspec.json.encode(scenario))
    (directory / "workload.json").write_bytes(msgspec.json.encode(scenario.workload))
    for name in LOG_NAMES:
        (directory / name).touch()
    run = Run(scenario, directory)
    with ExitStack() as resources, suppress(RunAborted):
        if scenario.workload.uses_s3:
            from tests.audit.object_store import open_object_store  # Its imports are slow.

            run.s3_url, run.s3_proxy = resources.enter_context(open_object_store(directory))
        resources.callback(run.deployment.close)
        run.execute()
