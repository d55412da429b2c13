import sys
from types import SimpleNamespace

from stepmark.worker.user_code import is_job_module


def test_library_in_a_target_directory_is_not_job_code(tmp_path, monkeypatch):
    (tmp_path / "library-1.0.dist-info").mkdir()
    (tmp_path / "library-1.0.dist-info/RECORD").write_text("library/core.py,sha256=abc,10\n")
    for name, file in {"library.core": "library/core.py", "own_helper": "own_helper.py"}.items():
        monkeypatch.setitem(sys.modules, name, SimpleNamespace(__file__=str(tmp_path / file)))
    assert not is_job_module("library.core")
    assert is_job_module("own_helper")
