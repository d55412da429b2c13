"""The only classes and functions that loading a snapshot may call. They build data.

An archive needs no token, so a name in a snapshot is looked up here before anything is imported.
"""

import importlib
from typing import Any

_METRICS = """BrayCurtis Canberra Chebyshev Dice Euclidean Hamming Haversine Jaccard Kulsinski
    Mahalanobis Manhattan Matching Minkowski PyFunc RogersTanimoto RussellRao SEuclidean
    SokalMichener SokalSneath"""
_NAMES_BY_MODULE = {
    "builtins": "slice",
    "datetime": "date datetime time timedelta timezone",
    "decimal": "Decimal",
    "numpy": "dtype",
    "zoneinfo": "ZoneInfo",
    "pyarrow.lib": "array chunked_array type_for_alias",
    "pandas": """DataFrame Series Categorical Period Interval NA Index CategoricalIndex
        DatetimeIndex IntervalIndex MultiIndex PeriodIndex RangeIndex TimedeltaIndex ArrowDtype
        BooleanDtype CategoricalDtype DatetimeTZDtype Float32Dtype Float64Dtype Int8Dtype Int16Dtype
        Int32Dtype Int64Dtype IntervalDtype PeriodDtype SparseDtype StringDtype UInt8Dtype
        UInt16Dtype UInt32Dtype UInt64Dtype""",
    "pandas.arrays": """ArrowExtensionArray ArrowStringArray BooleanArray DatetimeArray
        FloatingArray IntegerArray IntervalArray NumpyExtensionArray PeriodArray SparseArray
        StringArray TimedeltaArray""",
    "pandas._libs.tslibs.offsets": """BHalfYearBegin BHalfYearEnd BQuarterBegin BQuarterEnd
        BYearBegin BYearEnd BusinessDay BusinessHour BusinessMonthBegin BusinessMonthEnd
        CustomBusinessDay CustomBusinessHour CustomBusinessMonthBegin CustomBusinessMonthEnd
        DateOffset Day Easter FY5253 FY5253Quarter HalfYearBegin HalfYearEnd Hour LastWeekOfMonth
        Micro Milli Minute MonthBegin MonthEnd Nano QuarterBegin QuarterEnd Second SemiMonthBegin
        SemiMonthEnd Week WeekOfMonth YearBegin YearEnd""",
    "pandas._libs.arrays": "__pyx_unpickle_NDArrayBacked",
    "pandas._libs.internals": "_unpickle_block",
    "pandas._libs.sparse": "BlockIndex IntIndex",
    "pandas._libs.tslibs.nattype": "_nat_unpickle",
    "pandas._libs.tslibs.timedeltas": "_timedelta_unpickle",
    "pandas._libs.tslibs.timestamps": "_unpickle_timestamp",
    "pandas.core.dtypes.dtypes": "NumpyEADtype",
    "pandas.core.indexes.base": "_new_Index",
    "pandas.core.indexes.datetimes": "_new_DatetimeIndex",
    "pandas.core.indexes.interval": "_new_IntervalIndex",
    "pandas.core.indexes.timedeltas": "_new_TimedeltaIndex",
    "pandas.core.internals.managers": "BlockManager SingleBlockManager",
    "sklearn._loss._loss": """CyAbsoluteError CyExponentialLoss CyHalfBinomialLoss CyHalfGammaLoss
        CyHalfMultinomialLoss CyHalfPoissonLoss CyHalfSquaredError CyHalfTweedieLoss
        CyHalfTweedieLossIdentity CyHuberLoss CyPinballLoss __pyx_unpickle_CyHalfMultinomialLoss""",
    "sklearn.linear_model._sgd_fast": """EpsilonInsensitive Hinge ModifiedHuber
        SquaredEpsilonInsensitive SquaredHinge""",
    "sklearn.metrics._dist_metrics": "newObj "
    + " ".join(f"{metric}Distance{bits}" for metric in _METRICS.split() for bits in (32, 64)),
    "sklearn.neighbors._ball_tree": "newObj BallTree BallTree32 BallTree64",
    "sklearn.neighbors._kd_tree": "newObj KDTree KDTree32 KDTree64",
    "sklearn.tree._tree": "Tree",
}
_CLASS_ARGUMENT_PREFIXES = ("_new_", "__pyx_unpickle_", "newObj")
"""These functions call their first argument."""


def _normalize_name(name: str) -> str:
    """The module that a class of pandas reports depends on the version of pandas."""
    module_name, _, attribute = name.partition(":")
    return f"pandas:{attribute}" if module_name.partition(".")[0] == "pandas" else name


_MODULES = {
    _normalize_name(f"{module_name}:{attribute}"): module_name
    for module_name, attributes in _NAMES_BY_MODULE.items()
    for attribute in attributes.split()
}


def is_constructor(name: str) -> bool:
    return _normalize_name(name) in _MODULES


def load_constructor(name: str, arguments: Any = None) -> Any:
    """Raise ValueError unless calling `name` with `arguments` runs only listed constructors."""
    if not is_constructor(name):
        raise ValueError(f"{name!r} is not a supported constructor")
    attribute = name.partition(":")[2]
    if arguments is not None and attribute.startswith(_CLASS_ARGUMENT_PREFIXES):
        cls = arguments[0]
        is_class = issubclass(type(cls), type)
        if not (is_class and load_constructor(f"{cls.__module__}:{cls.__qualname__}") is cls):
            raise ValueError(f"the first argument of {name!r} is not a supported constructor")
    return getattr(importlib.import_module(_MODULES[_normalize_name(name)]), attribute)
