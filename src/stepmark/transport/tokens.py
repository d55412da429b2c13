"""A job's token file, and the secret that its processes share. See journal/encryption.md."""

import hashlib
import re
from pathlib import Path

from stepmark.errors import UsageError

MIN_TOKEN_CHARACTERS = 16
MIN_GUESS_COUNT = 10**11
"""Trying, or tabulating, this many tokens takes over 1,000 core-years of scrypt."""
SCRYPT_COST = 1 << 17
_MAX_ESTIMATED_CHARACTERS = 72  # zxcvbn's limit
# At least 128 bits in hexadecimal or 256 bits in Base64, in which no 12 characters repeat.
_GENERATED_TOKEN = re.compile(r"(?=([0-9a-f]{32,128}|[A-Za-z0-9+/]{43}=)\Z)(?!.*(.{12}).*\2)")


def read_secret(token_file: Path, job_name: str = "default") -> str:
    """Stretch a token that may be a password. A launcher passes the result to its processes."""
    token = _read_token(token_file)
    if _GENERATED_TOKEN.match(token):
        return token
    salt = f"stepmark {job_name}".encode()
    return hashlib.scrypt(
        token.encode(), salt=salt, n=SCRYPT_COST, r=8, p=1, maxmem=2048 * SCRYPT_COST, dklen=32
    ).hex()


def check_token_strength(token_file: Path, job_name: str) -> None:
    token = _read_token(token_file)
    if _GENERATED_TOKEN.match(token):
        return
    from zxcvbn import zxcvbn  # Its word lists take memory that a generated token does not need.

    estimate = zxcvbn(token[:_MAX_ESTIMATED_CHARACTERS], ["stepmark", job_name])
    if estimate["guesses"] < MIN_GUESS_COUNT:
        raise UsageError(
            f"the token in {token_file} is easy to guess; replace it on every machine by the "
            "output of: python -c 'import secrets; print(secrets.token_hex(32))'"
        )


def _read_token(token_file: Path) -> str:
    try:
        token = token_file.read_text(encoding="utf-8-sig").strip()
    except UnicodeDecodeError:
        raise UsageError(f"the token in {token_file} is not UTF-8 text; encode it") from None
    if len(token) < MIN_TOKEN_CHARACTERS:
        raise UsageError(
            f"the token in {token_file} has {len(token)} characters; "
            f"it needs at least {MIN_TOKEN_CHARACTERS}"
        )
    return token
