"""A guessable token is refused, and one that may be a password is stretched once for a launch."""

import base64
import hashlib
import random
import string
from unittest import mock

import pytest
from cryptography.hazmat.primitives.kdf.scrypt import Scrypt
from typer.testing import CliRunner

from stepmark.cli.main import app
from stepmark.errors import UsageError
from stepmark.transport.handshake import Credentials
from stepmark.transport.noise import SessionCiphers
from stepmark.transport.tokens import check_token_strength, read_secret
from tests.unit.transport.test_encryption import run_key_agreement


@pytest.fixture
def write_token(tmp_path):
    def write_token(token):
        (path := tmp_path / "token").touch(0o600)
        path.write_text(f"{token}\n")
        return path

    return write_token


@pytest.mark.parametrize(
    "token",
    [
        "passwordpassword",
        "Password1234567!",
        "0123456789abcdef" * 4,
        "0" * 200,
        "zyxelian-run-2027",
    ],
)
def test_node_refuses_a_guessable_token(tmp_path, write_token, token):
    arguments = ["node", "--dir", tmp_path / "run", "--token-file", write_token(token)]
    arguments += ["--join", "127.0.0.1", "--host", "127.0.0.1", "--bind", "127.0.0.1"]
    arguments += ["--job-name", "zyxelian-run"]
    with pytest.raises(UsageError, match="easy to guess") as error:
        CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    assert token not in str(error.value)


@pytest.mark.parametrize("alphabet", ["0123456789abcdef", string.ascii_letters + string.digits])
def test_random_tokens_of_the_minimum_length_are_accepted(write_token, alphabet):
    generator = random.Random(0)
    for _ in range(200):
        token_file = write_token("".join(generator.choices(alphabet, k=16)))
        assert check_token_strength(token_file, "default") is None


def test_password_is_stretched_once_and_never_by_a_connection(write_token):
    token = "a token of the unit tests"
    with mock.patch.object(hashlib, "scrypt", wraps=hashlib.scrypt) as scrypt:
        credentials = Credentials(read_secret(write_token(token), "night"), "night")
        assert (
            list(map(type, run_key_agreement(credentials, credentials)[1])) == [SessionCiphers] * 2
        )
    assert scrypt.call_count == 1
    expected = Scrypt(b"stepmark night", 32, n=2**17, r=8, p=1).derive(token.encode())
    assert credentials.token == expected.hex()


@pytest.mark.parametrize("encode", [bytes.hex, lambda data: base64.b64encode(data).decode()])
def test_generated_token_is_its_own_secret(write_token, encode):
    for seed in range(200):
        token = encode(random.Random(seed).randbytes(32))
        assert read_secret(write_token(token)) == token


def test_binary_token_is_refused_by_name(tmp_path):
    (tmp_path / "token").write_bytes(b"\xff" * 32)
    with pytest.raises(UsageError, match="is not UTF-8 text"):
        read_secret(tmp_path / "token")
