"""Classifies the exception that has ended the job's function."""

import sys

from stepmark.errors import DataError, StepmarkError
from stepmark.protocol.agent import Failure
from stepmark.protocol.progress import NOT_WAITING
from stepmark.worker.error_text import describe_error, is_usage_exit, locate_error
from stepmark.worker.replay import StepReplayError
from stepmark.worker.session import Session


def create_failure(session: Session, error: BaseException) -> Failure:
    generation, step, message = session.generation, session.step, describe_error(error)
    if isinstance(error, StepReplayError):
        origin = session.assignment.rank if error.is_origin else NOT_WAITING
        return Failure(generation, "replay", step, str(error), origin)
    error_type = type(error).__name__
    if isinstance(error, DataError):
        origin = NOT_WAITING if error.is_from_peer else session.assignment.rank
        if not error.is_from_peer:  # While the job waits for a spare, nothing else names the file.
            print(message, file=sys.stderr)
        fingerprint = session.input_fingerprint
        return Failure(generation, "input", step, message, origin, error_type, fingerprint)
    is_starting = session.page.read().activity == "starting"
    if isinstance(error, StepmarkError) or (is_starting and is_usage_exit(error)):
        return Failure(generation, "fatal", step, message, error_type=error_type)
    print(message, file=sys.stderr)
    location = locate_error(error)
    return Failure(generation, "exception", step, message, error_type=error_type, location=location)
