import pytest
from typer.testing import CliRunner

from stepmark.cli.main import app
from stepmark.errors import UsageError


@pytest.mark.parametrize("option", ["--join", "--host", "--bind"])
def test_invalid_host_name_is_refused_by_name(tmp_path, option):
    token_file = tmp_path / "token"
    token_file.touch(0o600)
    token_file.write_text("a token of the unit tests")
    arguments = ["node", "--dir", tmp_path / "run", "--token-file", token_file]
    arguments += ["--join", "127.0.0.1", "--host", "127.0.0.1", option, "nöde..1"]
    with pytest.raises(UsageError, match=r"host 'nöde\.\.1' is not a valid name"):
        CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
