"""Describes an exception of the user's code for the job's status and log."""

import argparse
import json
import os
import shlex
import sys
import traceback
from itertools import pairwise
from urllib.parse import quote, quote_plus

from stepmark.errors import redact_credentials
from stepmark.protocol.limits import describe_limit
from stepmark.state.snapshot.credentials import is_credential_name

MAX_ERROR_CHARACTERS = 8000
USAGE_EXIT_CODE = 2
"""What argparse, optparse and Click exit with when they refuse an argument."""
_MINIMUM_SECRET_CHARACTERS = 6
"""A shorter value, such as `false`, is too common in other text."""
_MINIMUM_KEY_CHARACTERS = 16
"""A shorter value of an option such as `--eos-token` or `--sort-key` is no credential."""


def is_usage_exit(error: BaseException) -> bool:
    return isinstance(error, SystemExit) and error.code == USAGE_EXIT_CODE


def describe_error(error: BaseException) -> str:
    """Return argparse's own message, or the error with a traceback of the user's frames."""
    text = _find_parser_message(error) or "".join(_extract_traceback(error).format())
    text = redact_text(text.rstrip()) + describe_limit(error)
    return text[-MAX_ERROR_CHARACTERS:].encode(errors="backslashreplace").decode()


def locate_error(error: BaseException) -> str:
    """Return "file:line" of the last frame outside Stepmark, or an empty string."""
    frames = _extract_traceback(error).stack[-1:]
    text = "".join(f"{os.path.basename(frame.filename)}:{frame.lineno}" for frame in frames)
    return text.encode(errors="backslashreplace").decode()


def redact_text(text: str) -> str:
    """Call it on each text of the job's exceptions that leaves the worker, before truncating it."""
    return redact_credentials(_redact_settings(text))


def _redact_settings(text: str) -> str:
    """Hide the value of each environment variable and option that is named like a credential."""
    options = [argument.partition("=")[::2] for argument in sys.argv[1:]]
    options += (pair for pair in pairwise(sys.argv[1:]) if pair[0].startswith("-"))
    secrets = {value for name, value in (*options, *os.environ.items()) if _is_secret(name, value)}
    spellings = {spelling for secret in secrets for spelling in _list_spellings(secret)}
    for spelling in sorted(spellings, key=len, reverse=True):
        text = text.replace(spelling, "***")
    return text


def _is_secret(name: str, value: str) -> bool:
    if is_credential_name(name.lstrip("-")) or name.endswith("_TOKEN"):
        return len(value) >= _MINIMUM_SECRET_CHARACTERS
    return name.lower().endswith(("token", "key")) and len(value) >= _MINIMUM_KEY_CHARACTERS


def _list_spellings(secret: str) -> list[str]:
    """Return it as it is, and as it appears inside a literal, a URL or a shell command."""
    data = os.fsencode(secret)
    literals = repr(secret), repr(f'{secret}"')[:-1], repr(data)[1:], json.dumps(secret)
    urls = quote(data), quote(data, safe=""), quote_plus(data)
    return [secret, *(literal[1:-1] for literal in literals), *urls, shlex.quote(secret)]


def _find_parser_message(error: BaseException) -> str | None:
    """The SystemExit holds only a number. The text is an argument of the call that raised it."""
    for frame, _ in traceback.walk_tb(error.__traceback__):
        is_parser_exit = frame.f_code is argparse.ArgumentParser.exit.__code__
        if is_parser_exit and is_usage_exit(error) and (message := frame.f_locals["message"]):
            usage = frame.f_locals["self"].format_usage()
            return f"the job refused its arguments (the strings after --):\n{usage}{message}"
    return None


def _extract_traceback(error: BaseException) -> traceback.TracebackException:
    report = traceback.TracebackException.from_exception(error)
    own_files = (os.path.dirname(os.path.dirname(__file__)) + os.sep, "<frozen importlib")
    report.stack[:] = [frame for frame in report.stack if not frame.filename.startswith(own_files)]
    return report
