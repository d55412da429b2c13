"""The fingerprint of a job's arguments. They may hold secrets, so no value is stored or shown.

Whoever has a fingerprint can test guesses against it. So it has only one digest, of all arguments
together, and that digest is slow to compute.
"""

import functools
import hashlib
import json
import re
from itertools import zip_longest

import xxhash

SCRYPT_COST = 1 << 16
_SALT = b"stepmark arguments"
"""Constant, because machines compare fingerprints before the job has an id."""
_JSON_STRING = re.compile(r'"((?:[^"\\]|\\.)*)"')
_OPTION_NAME = re.compile(r"--[a-z][a-z_.-]*(?==|$)")
_VERSION_3_FINGERPRINT = re.compile(r"([0-9a-f]{16})\[.*\]")


def format_arguments(args: tuple[str, ...]) -> str:
    """Return the text that format versions 1 and 2 stored."""
    text = json.dumps(args)
    return f"{text[:160]}... ({_hash_text(text)})" if len(text) > 200 else text


@functools.cache
def digest_arguments(text: str) -> str:
    """Convert the result of format_arguments, or a fingerprint of any version, to a fingerprint.

    It has the digest, and each argument's option name for messages.
    """
    if text.startswith("["):
        fast_digest = _hash_text(text)
    elif match := _VERSION_3_FINGERPRINT.fullmatch(text):
        fast_digest = match[1]
    else:
        return text
    if fast_digest == _hash_text("[]"):  # There is no argument to protect.
        return f"{fast_digest}[]"
    digest = hashlib.scrypt(
        fast_digest.encode(),
        salt=_SALT,
        n=SCRYPT_COST,
        r=8,
        p=1,
        maxmem=2048 * SCRYPT_COST,
        dklen=16,
    )
    return f"scrypt:{digest.hex()}{json.dumps(_list_option_names(text), separators=(',', ':'))}"


def describe_argument_difference(expected: str, actual: str) -> str:
    """Both are fingerprints. Those of long arguments list only the first ones."""
    pairs = zip_longest(_list_option_names(expected), _list_option_names(actual))
    for position, (old, new) in enumerate(pairs, 1):
        if old != new:
            option = f" ({new or old})" if new or old else ""
            return f"args differ at argument {position}{option}"
    return "args differ in a value"


def _list_option_names(text: str) -> list[str]:
    """Return one for each argument; an empty one if the argument is not an option."""
    matches = map(_OPTION_NAME.match, _JSON_STRING.findall(text))
    return [match[0] if match else "" for match in matches]


def _hash_text(text: str) -> str:
    return xxhash.xxh3_64_hexdigest(text.encode())
