"""A resume on a processor that gives other bits is refused by name."""

JOB = """
import os

import numpy as np

import stepmark

if os.environ.get("OTHER_KERNEL"):
    np.tanh = lambda values, tanh=np.tanh: np.nextafter(tanh(values), 0)


def train(worker):
    dataset = stepmark.GeneratedDataset(lambda ids: ids, record_count=2, version="1")
    for _ in worker.steps({}, stepmark.Loader(dataset, batch_size=1)):
        pass
"""


def test_other_floating_point_results_need_allow_change(cluster, tmp_path):
    (tmp_path / "job.py").write_text(JOB)
    target, options = f"{tmp_path}/job.py:train", {"workers": 1, "storage_nodes": 3}
    cluster.start(target, **options).wait()
    options["environment"] = {"OTHER_KERNEL": "1"}
    log = cluster.start(target, **options).wait(exit_code=1).read_log()
    assert "--allow-change arithmetic accepts this" in log
    cluster.start(target, allow_change=["arithmetic"], **options).wait()


def test_allowed_change_does_not_cover_the_next_launch(cluster, tmp_path):
    path, options = tmp_path / "job.py", {"workers": 1, "storage_nodes": 3}
    path.write_text(JOB)
    cluster.run(f"{path}:train", **options)
    path.write_text(JOB.replace("batch_size=1", "batch_size=1, epochs=2"))
    changes = {"allow_change": ["arithmetic", "code"], "environment": {"OTHER_KERNEL": "1"}}
    cluster.run(f"{path}:train", **changes, **options)
    log = cluster.run(f"{path}:train", exit_code=1, **options).read_log()
    assert "--allow-change arithmetic accepts this" in log
