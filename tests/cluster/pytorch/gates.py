"""The test's side of gated_job.py."""

import json
from pathlib import Path

import stepmark
from stepmark.state import compute_state_digests

REPOSITORY = Path(__file__).parents[3]
GATED_JOB = f"{Path(__file__).with_name('gated_job.py')}:train"


class GatedRun:
    """gates maps the step of a checkpoint to the rank that blocks soon after it."""

    def __init__(self, cluster, target, *args, gates=None, max_steps=None, **options):
        self.cluster = cluster
        self.directory = cluster.run_dir.with_suffix(".gates")
        self.directory.mkdir()
        self._args = args
        # Only the gates take checkpoints, and a gate is no straggler.
        defaults = {"storage_nodes": 3, "checkpoint_seconds": 3600, "step_timeout": 3600}
        self._options = defaults | options
        self._settings = {
            "target": str(REPOSITORY / target),
            "directory": str(self.directory),
            "gates": list((gates or {}).items()),
            "max_steps": max_steps,
        }

    def start(self, **options):
        environment = {"GATED_JOB": json.dumps(self._settings)}
        self.cluster.start(
            GATED_JOB, *self._args, environment=environment, **self._options | options
        )
        return self

    def wait_for_gate(self, step):
        marker = self.directory / f"gate-{step}"
        self.cluster.wait_for_status(lambda s: marker.exists() and s.committed_step >= step)

    def read_pids(self, rank):
        """Return the process of each call of the job's function."""
        return [int(pid) for pid in (self.directory / f"pids-{rank}").read_text().split()]

    def read_failures(self):
        return [(event["cause"], event["ranks"]) for event in self.cluster.read_events("failure")]

    def wait_for_result(self):
        """Return the output, and the digests of every rank's final state."""
        self.cluster.wait()
        ranks = range(self._options["workers"])
        states = [stepmark.load_state(self.cluster.run_dir, rank) for rank in ranks]
        return self.cluster.read_output(), [compute_state_digests(state) for state in states]
