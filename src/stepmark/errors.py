"""Exceptions that are part of the public interface, and what their messages must not show."""

import re

_URL_PASSWORD = re.compile(r"(://[^\s/:]*:)[^\s/]+(?=@)")
_URL_QUERY = re.compile(r"(://[^\s?'\"]{0,2000}\?)[\w.-]+=[^\s'\"]*")


def redact_credentials(text: str) -> str:
    """Hide the password and the query, which may be a signature, of each URL in text."""
    return _URL_QUERY.sub(r"\1***", _URL_PASSWORD.sub(r"\1***", text))


class StepmarkError(Exception):
    """An error that a retry cannot fix. In a worker it stops the job at once."""


class UsageError(StepmarkError):
    """The caller passed an invalid argument or broke a rule of the interface."""


class ForkError(UsageError):
    """A process that the worker has forked called a collective."""


class MismatchError(StepmarkError):
    """The configuration differs from the checkpoint's, or between ranks."""


class DataError(StepmarkError):
    """An input shard is malformed, changed or missing. Another machine may retry the rank."""

    is_from_peer = False
    """Another rank met the error, and a collective has raised it on every rank."""


class CorruptionError(StepmarkError):
    """Stored bytes do not match their checksum or format."""


class ReplayError(StepmarkError):
    """A repeated step did not reproduce its first execution."""


class Rollback(BaseException):
    """Unwinds the user's function when the job has stopped or failed.

    It derives from BaseException so that `except Exception` does not catch it.
    """


def check_utf8(name: str, *texts: str | None) -> None:
    """A command line may hold any bytes, but messages and records hold only UTF-8."""
    if any(text and text != text.encode(errors="replace").decode() for text in texts):
        raise UsageError(f"{name} is not valid UTF-8")
