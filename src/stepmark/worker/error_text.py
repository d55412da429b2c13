"""Describes an exception of the user's code for the job's status and log."""

import argparse
import os
import sys
import traceback
from itertools import pairwise

from stepmark.errors import redact_credentials
from stepmark.protocol.limits import describe_limit
from stepmark.state.snapshot.credentials import is_credential_name

MAX_ERROR_CHARACTERS = 8000
USAGE_EXIT_CODE = 2
"""What argparse, optparse and Click exit with when they refuse an argument."""
_MINIMUM_SECRET_CHARACTERS = 6
"""A shorter value, such as `false`, is too common in other text."""


def is_usage_exit(error: BaseException) -> bool:
    return isinstance(error, SystemExit) and error.code == USAGE_EXIT_CODE


def describe_error(error: BaseException) -> str:
    """Return argparse's own message, or the error with a traceback of the user's frames."""
    text = _find_parser_message(error) or _format_traceback(error)
    text = redact_credentials(_redact_settings(text.rstrip())) + describe_limit(error)
    return text[-MAX_ERROR_CHARACTERS:].encode(errors="backslashreplace").decode()


def _redact_settings(text: str) -> str:
    """Hide the value of each environment variable and option that is named like a credential."""
    options = [argument.partition("=")[::2] for argument in sys.argv[1:]]
    options += (pair for pair in pairwise(sys.argv[1:]) if pair[0].startswith("-"))
    values = {value for name, value in options if is_credential_name(name.lstrip("-"))}
    values |= {
        value
        for name, value in os.environ.items()
        if is_credential_name(name) or name.endswith("_TOKEN")
    }
    for value in sorted(values, key=len, reverse=True):
        if len(value) >= _MINIMUM_SECRET_CHARACTERS:
            text = text.replace(value, "***")
    return text


def _find_parser_message(error: BaseException) -> str | None:
    """The SystemExit holds only a number. The text is an argument of the call that raised it."""
    for frame, _ in traceback.walk_tb(error.__traceback__):
        is_parser_exit = frame.f_code is argparse.ArgumentParser.exit.__code__
        if is_parser_exit and is_usage_exit(error) and (message := frame.f_locals["message"]):
            usage = frame.f_locals["self"].format_usage()
            return f"the job refused its arguments (the strings after --):\n{usage}{message}"
    return None


def _format_traceback(error: BaseException) -> str:
    report = traceback.TracebackException.from_exception(error)
    own_files = (os.path.dirname(os.path.dirname(__file__)) + os.sep, "<frozen importlib")
    report.stack[:] = [frame for frame in report.stack if not frame.filename.startswith(own_files)]
    return "".join(report.format())
