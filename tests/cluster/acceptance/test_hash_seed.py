SCRIPT = """
import stepmark

def train(worker):
    dataset = stepmark.GeneratedDataset(lambda ids: ids, record_count=2)
    for _ in worker.steps({}, stepmark.Loader(dataset, batch_size=1)):
        worker.emit(b"%d " % hash("word"))
"""


def test_string_hashes_are_equal_on_all_ranks(cluster, tmp_path, monkeypatch):
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    script = tmp_path / "job.py"
    script.write_text(SCRIPT)
    first, second = cluster.run(f"{script}:train", workers=2, storage_nodes=3).read_output().split()
    assert first == second
