"""Exceptions that are part of the public interface."""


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
