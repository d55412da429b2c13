import subprocess
import sys

SCRIPT = """
import sys, stepmark.worker.main
stepmark.JsonlDataset
print(*(name.rpartition(".")[2] for name in sys.modules if ".data.formats." in name))
"""


def test_worker_imports_only_the_format_that_the_job_uses():
    names = subprocess.check_output([sys.executable, "-c", SCRIPT], text=True).split()
    assert {"arrays", "arrow", "jsonl", "parquet", "tar"}.intersection(names) == {"jsonl"}
