"""The job of jobs.py, which SIGUSR1 fails with an error that is never retried."""

import signal

import jobs

from stepmark.errors import UsageError


def raise_usage_error(*_):
    raise UsageError("injected by SIGUSR1")


def train(worker):
    signal.signal(signal.SIGUSR1, raise_usage_error)
    jobs.train(worker)
