"""The fingerprint of a job's arguments. They may hold secrets, so no value is stored or shown."""

import json
import re
from itertools import zip_longest

import xxhash

_JSON_STRING = re.compile(r'"((?:[^"\\]|\\.)*)"')
_OPTION_NAME = re.compile(r"--[a-z][a-z_.-]*(?==|$)")


def format_arguments(args: tuple[str, ...]) -> str:
    """Return the text that format versions 1 and 2 stored."""
    text = json.dumps(args)
    return f"{text[:160]}... ({_hash_text(text)})" if len(text) > 200 else text


def digest_arguments(text: str) -> str:
    """Convert the result of format_arguments to a fingerprint. A fingerprint is returned as it is.

    It has a digest of the whole, and each argument's option name and a short digest for messages.
    """
    if not text.startswith("["):
        return text
    items = [
        f"{match[0] if (match := _OPTION_NAME.match(item)) else ''}={_hash_text(item)[:3]}"
        for item in _JSON_STRING.findall(text)
    ]
    return _hash_text(text) + json.dumps(items, separators=(",", ":"))


def describe_argument_difference(expected: str, actual: str) -> str:
    """Both are fingerprints. Those of long arguments list only the first ones."""
    pairs = zip_longest(_JSON_STRING.findall(expected), _JSON_STRING.findall(actual))
    previous = ""
    for position, (old, new) in enumerate(pairs, 1):
        if old != new:
            matches = (_OPTION_NAME.match(text or "") for text in (new, old, previous))
            option = next((f" ({match[0]})" for match in matches if match), "")
            return f"args differ at argument {position}{option}"
        previous = new
    return "args differ"


def _hash_text(text: str) -> str:
    return xxhash.xxh3_64_hexdigest(text.encode())
