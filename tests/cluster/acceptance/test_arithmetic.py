"""A resume on a processor that gives other bits is refused by name."""

JOB = """
import os

import numpy as np

import stepmark

if os.environ.get("OTHER_KERNEL"):
    np.tanh = lambda values, tanh=np.tanh: np.nextafter(tanh(values), 0)


def train(worker):
    dataset = stepmark.GeneratedDataset(lambda ids: ids, record_count=2, shard_count=1)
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
