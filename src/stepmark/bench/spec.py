"""The parameters of the synthetic job, and their form as job arguments."""

import argparse
import math
from collections.abc import Sequence
from typing import NoReturn

import msgspec

from stepmark.errors import UsageError

TARGET = "stepmark.bench.job:train"


class JobSpec(msgspec.Struct, frozen=True, kw_only=True):
    """docs/benchmark.md describes the fields. MB means 10^6 bytes."""

    steps: int = 20
    state_mb: float = 400.0
    state_skew: float = 0.0
    arrays: int = 300
    frozen_fraction: float = 0.0
    hash_rounds: int = 5000
    setup_hash_rounds: int = 0
    control_plane_sleep_seconds: float = 0.0
    exchange_mb: float = 1.0
    records: int = 9_000_000_000
    shards: int = 20_000
    batch_size: int = 326
    seed: int = 0
    near_end: bool = False
    emit_ids: bool = False

    def __post_init__(self) -> None:
        limits = {
            "steps": (1, 10**8),
            "state_mb": (0.001, 10**6),
            "state_skew": (0, 0.99),
            "arrays": (1, 10**6),
            "frozen_fraction": (0, 1),
            "hash_rounds": (0, 10**9),
            "setup_hash_rounds": (0, 10**9),
            "control_plane_sleep_seconds": (0, 3600),
            "exchange_mb": (0.000004, 1000),
            "records": (1, 2**40),
            "shards": (1, 2**22),
            "batch_size": (1, 2**24),
            "seed": (0, math.inf),
        }
        for name, (minimum, maximum) in limits.items():
            if not minimum <= (value := getattr(self, name)) <= maximum:
                raise UsageError(f"{name}={value} is outside {minimum} to {maximum}")


class _Parser(argparse.ArgumentParser):
    def error(self, message: str) -> NoReturn:
        raise UsageError(f"{TARGET}: {message}")


def _format_flag(name: str) -> str:
    return "--" + name.replace("_", "-")


def parse_spec(args: Sequence[str]) -> JobSpec:
    parser = _Parser(add_help=False, allow_abbrev=False)
    for field in msgspec.structs.fields(JobSpec):
        if field.type is bool:
            parser.add_argument(_format_flag(field.name), action="store_true")
        else:
            parser.add_argument(_format_flag(field.name), type=field.type, default=field.default)
    return JobSpec(**vars(parser.parse_args(args)))


def format_spec(spec: JobSpec) -> list[str]:
    """Return the arguments that parse_spec turns into spec."""
    return [
        _format_flag(name) + ("" if value is True else f"={value}")
        for name, value in msgspec.structs.asdict(spec).items()
        if value is not False
    ]
