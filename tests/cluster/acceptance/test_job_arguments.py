SCRIPT = """
import argparse

def train(worker):
    parser = argparse.ArgumentParser(prog="train")
    parser.add_argument("--rate", type=float)
    parser.parse_args(worker.args)
"""


def test_refused_argument_fails_the_job_at_once_with_the_usage(cluster, tmp_path):
    script = tmp_path / "job.py"
    script.write_text(SCRIPT)
    cluster.run(f"{script}:train", "--rate", "high", workers=1, storage_nodes=3, exit_code=1)
    assert [event["cause"] for event in cluster.read_events("failure")] == ["fatal"]
    assert cluster.read_log().splitlines()[-2:] == [
        "usage: train [-h] [--rate RATE]",
        "train: error: argument --rate: invalid float value: 'high'",
    ]
