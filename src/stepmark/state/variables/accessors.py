"""Data that libraries keep outside attributes, with the functions that read and write it."""

import contextlib
import decimal
import sys
import tempfile
import types
import weakref
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from stepmark.errors import MismatchError

MODULE_NAMES = ("decimal", "numpy", "torch")
_DUCKDB_TABLES_QUERY = """
SELECT format('memory."{}"."{}"', schema_name.replace('"', '""'), table_name.replace('"', '""')),
    sql FROM duckdb_tables() WHERE database_name = 'memory' ORDER BY ALL
"""
_duckdb_images: weakref.WeakKeyDictionary[Any, tuple[object, bytes]] = weakref.WeakKeyDictionary()
"""By connection, the digest of its tables and their last image."""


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


def _read_duckdb(connection: Any) -> bytes | str | None:
    """Return an image of the in-memory database, or the text of the error that prevents one."""
    duckdb = sys.modules["duckdb"]
    try:
        # A second cursor leaves the connection's pending result intact.
        with connection.cursor() as cursor, tempfile.TemporaryDirectory() as directory:
            if ("memory",) not in cursor.execute("SHOW DATABASES").fetchall():
                return None
            digest = [
                (sql, cursor.execute(f"SELECT sum(hash(*COLUMNS(*))) FROM {name}").fetchall())
                for name, sql in cursor.execute(_DUCKDB_TABLES_QUERY).fetchall()
            ]
            if _duckdb_images.get(connection, [None])[0] != digest:
                cursor.execute(
                    f"ATTACH '{directory}/image' AS stepmark_image;"
                    "COPY FROM DATABASE memory TO stepmark_image; DETACH stepmark_image"
                )
                _duckdb_images[connection] = digest, Path(directory, "image").read_bytes()
            return _duckdb_images[connection][1]
    except duckdb.ConnectionException:  # It is closed.
        return None
    except duckdb.PermissionException as error:
        return f"{error} (table digests: {digest})"


def _write_duckdb(connection: Any, image: bytes | str | None) -> None:
    if isinstance(image, str):
        raise MismatchError(f"the loop changed a DuckDB database that could not be saved: {image}")
    if image:
        with tempfile.TemporaryDirectory() as directory:
            Path(directory, "image").write_bytes(image)
            connection.execute(
                f"ATTACH '{directory}/image' AS stepmark_image; USE stepmark_image;"
                "DETACH memory; ATTACH ':memory:' AS memory;"
                "COPY FROM DATABASE stepmark_image TO memory; USE memory; DETACH stepmark_image"
            )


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
    "_duckdb.DuckDBPyConnection": {"<database>": Accessor(_read_duckdb, _write_duckdb)},
}


def get_accessors(value: Any) -> dict[str, Accessor]:
    cls = type(value)
    name = value.__name__ if cls is types.ModuleType else f"{cls.__module__}.{cls.__name__}"
    return _ACCESSORS.get(name, {})
