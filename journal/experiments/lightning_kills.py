"""Kills a Lightning job in each of its steps, and compares it with a run without faults.

python -m journal.experiments.lightning_kills WORKERS

The job has shuffling, augmentation, dropout, loader processes, accumulation with a short last
window, two validations in an epoch, torchmetrics, a plateau schedule and early stopping.
"""

import sys
import tempfile
from pathlib import Path

from tests.cluster import harness
from tests.cluster.pytorch import test_lightning

KILL_DISTANCE = 3
"""A checkpoint needs a step to request it and a reference step, so three runs share the kills."""
test_lightning.FRAMEWORK_TIMEOUT_SECONDS = 1200


def run_job(directory, workers, kills):
    trainer = {"accumulate_grad_batches": 2, "limit_train_batches": 5, "val_check_interval": 2}
    settings = {"noise": 0.1, "loader_processes": 1, "stop_after": 5}
    cluster = harness.Cluster(directory)
    try:
        result = test_lightning.run_job(
            cluster, workers, kills, trainer=trainer | {"max_epochs": 9}, **settings
        )
        return result, cluster.read_events()
    finally:
        cluster.kill()


def compare_runs(workers):
    with tempfile.TemporaryDirectory() as directory:
        expected, _ = run_job(Path(directory, "clean"), workers, [])
        step_count = expected[0]["counters"][0]
        for first_step in range(KILL_DISTANCE):
            steps = range(first_step, step_count, KILL_DISTANCE)
            kills = [[step, index % workers] for index, step in enumerate(steps, first_step)]
            result, events = run_job(Path(directory, f"kills-{first_step}"), workers, kills)
            restores = [event["step"] for event in events if event["event"] == "assignment"]
            names = [name for name, value in expected[0].items() if result[0][name] != value]
            names += ["metrics"] * (result[1] != expected[1])
            verdict = f"DIFFERENT {names}" if names else "IDENTICAL"
            print(
                f"{verdict}: {workers} ranks, {step_count} steps, kills {kills}, starts {restores}"
            )


if __name__ == "__main__":
    compare_runs(int(sys.argv[1]))
