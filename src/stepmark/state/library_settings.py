"""The global settings of libraries that decide results. A resume repeats the loop's changes."""

import importlib
import sys
from collections.abc import Callable
from typing import Any, NamedTuple

from stepmark.errors import CorruptionError

Settings = dict[str, bool | int | str]


class _Setting(NamedTuple):
    module_name: str
    default: bool | int | str
    get_value: Callable[[Any], Any]
    set_value: Callable[[Any, Any], object]


def _create_decimal_setting(name: str, default: int | str) -> _Setting:
    return _Setting(
        "decimal",
        default,
        lambda decimal: getattr(decimal.getcontext(), name),
        lambda decimal, value: setattr(decimal.getcontext(), name, value),
    )


def _create_error_setting(name: str, default: str) -> _Setting:
    return _Setting(
        "numpy",
        default,
        lambda numpy: numpy.geterr()[name],
        lambda numpy, value: numpy.seterr(**{name: value}),
    )


_PRECISION_KEYS = (
    ("generic", "all"),
    *(("mkldnn", operation) for operation in ("all", "matmul", "conv", "rnn")),
    ("cuda", "matmul"),
)
"""Each key follows those from which it inherits its float32 precision."""


def _get_precisions(torch: Any) -> str:
    try:
        matmul_precision = torch.get_float32_matmul_precision()
    except RuntimeError:  # The job has set an fp32_precision that contradicts it.
        matmul_precision = "mixed"
    precisions = (torch._C._get_fp32_precision_getter(*key) for key in _PRECISION_KEYS)
    return " ".join([matmul_precision, *precisions])


def _set_precisions(torch: Any, value: str) -> None:
    matmul_precision, *precisions = value.split()
    if matmul_precision not in ("mixed", _get_precisions(torch).split()[0]):
        torch.set_float32_matmul_precision(matmul_precision)
    for key, precision in zip(_PRECISION_KEYS, precisions, strict=True):
        if torch._C._get_fp32_precision_getter(*key) != precision:
            torch._C._set_fp32_precision_setter(*key, precision)


_SETTINGS = {
    "decimal.prec": _create_decimal_setting("prec", 28),
    "decimal.rounding": _create_decimal_setting("rounding", "ROUND_HALF_EVEN"),
    "numpy.divide": _create_error_setting("divide", "warn"),
    "numpy.over": _create_error_setting("over", "warn"),
    "numpy.under": _create_error_setting("under", "ignore"),
    "numpy.invalid": _create_error_setting("invalid", "warn"),
    "torch.default_dtype": _Setting(
        "torch",
        "float32",
        lambda torch: str(torch.get_default_dtype()).removeprefix("torch."),
        lambda torch, value: torch.set_default_dtype(vars(torch)[value]),
    ),
    "torch.float32_precision": _Setting(
        "torch", "highest" + " none" * len(_PRECISION_KEYS), _get_precisions, _set_precisions
    ),
    "torch.grad_enabled": _Setting(
        "torch",
        True,
        lambda torch: torch.is_grad_enabled(),
        lambda torch, value: torch.set_grad_enabled(value),
    ),
    "torch.mkldnn_enabled": _Setting(
        "torch",
        True,
        lambda torch: torch.backends.mkldnn.enabled,
        lambda torch, value: setattr(torch.backends.mkldnn, "enabled", value),
    ),
}


class LibrarySettings:
    """Create it at the request for the first batch, with the settings of the restored snapshot."""

    def __init__(self, saved: Settings) -> None:
        self._initial = {
            name: value for name, value in _read_settings().items() if name not in saved
        }
        for name, value in saved.items():
            if (setting := _SETTINGS.get(name)) is None:
                raise CorruptionError(f"snapshot holds the unknown library setting {name!r}")
            setting.set_value(importlib.import_module(setting.module_name), value)

    def list_changes(self) -> Settings:
        return {n: value for n, value in _read_settings().items() if value != self._initial.get(n)}


def _read_settings() -> Settings:
    return {
        name: setting.get_value(module)
        if (module := sys.modules.get(setting.module_name))
        else setting.default
        for name, setting in _SETTINGS.items()
    }
