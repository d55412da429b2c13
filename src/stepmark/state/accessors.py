"""Data that libraries keep outside attributes, with the functions that read and write it."""

import contextlib
import decimal
import sys
import types
from collections.abc import Callable
from typing import Any, NamedTuple

MODULE_NAMES = ("decimal", "numpy", "torch")


class Accessor(NamedTuple):
    read: Callable[[Any], Any]
    write: Callable[[Any, Any], object]


def _pair_functions(getter: str, setter: str) -> Accessor:
    return Accessor(lambda owner: getattr(owner, getter)(), lambda o, v: getattr(o, setter)(v))


def _pair_decimal_field(name: str) -> Accessor:
    get_context = decimal.getcontext
    return Accessor(
        lambda _: getattr(get_context(), name), lambda _, v: setattr(get_context(), name, v)
    )


def _read_database(connection: Any) -> bytes | None:
    """A database in a file outlives the process, like any other file."""
    with contextlib.suppress(sys.modules["sqlite3"].Error):  # Empty, closed or another thread's.
        cursor = connection.cursor()
        cursor.row_factory = None
        if not cursor.execute("PRAGMA database_list").fetchall()[0][2]:
            return bytes(connection.serialize())
    return None


def _write_database(connection: Any, data: bytes | None) -> None:
    if data:
        connection.commit()
        with contextlib.closing(sys.modules["sqlite3"].connect(":memory:")) as source:
            source.deserialize(data)
            source.backup(connection)  # A deserialized database could not grow past 1 GiB.


def hash_duckdb_tables(connection: Any) -> object:
    """Cover the in-memory tables. A second cursor leaves the connection's pending result intact."""
    query = """
        SELECT database_name, schema_name, table_name FROM duckdb_tables()
        JOIN duckdb_databases() USING (database_name) WHERE path IS NULL ORDER BY ALL
    """
    with contextlib.suppress(sys.modules["duckdb"].Error), connection.cursor() as cursor:
        tables = [
            ".".join('"' + name.replace('"', '""') + '"' for name in names)
            for names in cursor.execute(query).fetchall()
        ]
        row_hash = "SELECT sum(hash(*COLUMNS(*))) FROM "
        return [(table, cursor.execute(row_hash + table).fetchall()) for table in tables]
    return None


_ACCESSORS = {
    "decimal": {name: _pair_decimal_field(name) for name in ("prec", "rounding")},
    "numpy": {"errors": Accessor(lambda np: np.geterr(), lambda np, modes: np.seterr(**modes))},
    "torch": {
        setter: _pair_functions(getter, setter)
        for getter, setter in [
            ("get_default_dtype", "set_default_dtype"),
            ("is_grad_enabled", "set_grad_enabled"),
            ("get_num_threads", "set_num_threads"),
            ("are_deterministic_algorithms_enabled", "use_deterministic_algorithms"),
        ]
    },
    "sqlite3.Connection": {"<database>": Accessor(_read_database, _write_database)},
}


def get_accessors(value: Any) -> dict[str, Accessor]:
    cls = type(value)
    name = value.__name__ if cls is types.ModuleType else f"{cls.__module__}.{cls.__name__}"
    return _ACCESSORS.get(name, {})
