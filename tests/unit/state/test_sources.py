import json
from pathlib import Path

from stepmark.state import sources


def test_symbolic_link_is_classified_by_its_target(tmp_path, monkeypatch):
    library, job_file = tmp_path.resolve() / "library", tmp_path.resolve() / "library_job.py"
    monkeypatch.setattr(sources, "_LIBRARY_DIRECTORIES", (*sources._LIBRARY_DIRECTORIES, library))
    library.mkdir()
    (library / "job.py").symlink_to(job_file)
    (library / "package").symlink_to(tmp_path)
    (tmp_path / "installed.py").symlink_to(json.__file__)
    (tmp_path / "json").symlink_to(Path(json.__file__).parent)
    for path in (job_file, library / "job.py", library / "package" / job_file.name):
        assert sources.resolve_uninstalled_source(str(path)) == job_file
    for path in (library / "other.py", tmp_path / "installed.py", tmp_path / "json" / "tool.py"):
        assert sources.resolve_uninstalled_source(str(path)) is None
