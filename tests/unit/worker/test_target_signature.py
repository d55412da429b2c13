import sys

import pytest

from stepmark.errors import UsageError
from stepmark.worker.user_code import load_function


def test_function_without_a_worker_parameter_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "argv", [])
    monkeypatch.setattr(sys, "path", [*sys.path])
    (tmp_path / "job.py").write_text("def main(): pass")
    with pytest.raises(UsageError, match=r"def main\(worker\)"):
        load_function(f"{tmp_path}/job.py:main", ())
