"""Reads the libraries' objects whose pickle or references omit their contents."""

import contextlib
import sys
from collections.abc import Callable
from typing import Any

import xxhash

from stepmark.encoding import is_library_instance

_HASH_MODULES = ("_hashlib", "_blake2", "_md5", "_sha1", "_sha2", "_sha3", "xxhash")
_PROXY_NAMES = ("DictProxy", "ListProxy", "ArrayProxy", "ValueProxy", "NamespaceProxy")
_DUCKDB_TABLES = """
    SELECT format('"{}"."{}"."{}"', replace(database_name, '"', '""'),
        replace(schema_name, '"', '""'), replace(table_name, '"', '""'))
    FROM duckdb_tables() JOIN duckdb_databases() AS d USING (database_name)
    WHERE d.path IS NULL AND d.type = 'duckdb' ORDER BY 1
"""


def is_tokenizer_backend(value: object) -> bool:
    """Each call of a fast tokenizer of `transformers` sets its truncation and padding anew."""
    return is_library_instance(value, "tokenizers", "Tokenizer")


def find_content_reader(cls: type) -> Callable[[Any], object] | None:
    """The function returns the contents of an instance. It raises if that is closed."""
    module_name = str(cls.__module__)
    if module_name in _HASH_MODULES and hasattr(cls, "hexdigest"):
        return _read_hash
    if (module_name, cls.__name__) == ("zlib", "Compress"):
        return lambda compressor: compressor.copy().flush()
    if module_name == "multiprocessing.managers" and cls.__name__ in _PROXY_NAMES:
        return lambda proxy: proxy._getvalue()
    if getattr(sys.modules.get("sqlite3"), "Connection", None) in cls.__mro__:
        return _read_sqlite_connection
    if getattr(sys.modules.get("duckdb"), "DuckDBPyConnection", None) is cls:
        return _read_duckdb_connection
    return None


def _read_hash(hasher: Any) -> object:
    return hasher.digest() if hasher.digest_size else hasher.digest(32)


def _read_sqlite_connection(connection: Any) -> object:
    """A database file is not read, like any other file."""
    sqlite3, checksum = sys.modules["sqlite3"], None
    with contextlib.suppress(sqlite3.Error):  # It is empty, or belongs to another thread.
        cursor = sqlite3.Cursor(connection)
        if not cursor.execute("PRAGMA database_list").fetchall()[0][2]:
            checksum = xxhash.xxh3_64_intdigest(connection.serialize())
    return connection.total_changes, checksum, connection.row_factory, connection.text_factory


def _read_duckdb_connection(connection: Any) -> object:
    """Read the tables in memory. A second connection leaves a pending result intact."""
    with connection.cursor() as cursor:
        return [
            (
                name,
                cursor.execute(f"SELECT count(*), sum(hash(*COLUMNS(*))) FROM {name}").fetchall(),
            )
            for (name,) in cursor.execute(_DUCKDB_TABLES).fetchall()
        ]
