"""Reads the libraries' objects whose pickle or references omit their contents."""

import contextlib
import ctypes
import functools
import sys
import threading
import traceback
from collections.abc import Callable
from typing import Any

import xxhash

from stepmark.encoding import is_library_instance

_HASH_MODULES = ("_hashlib", "_blake2", "_md5", "_sha1", "_sha2", "_sha3", "xxhash")
_STREAM_NAMES = ("BZ2Compressor", "BZ2Decompressor", "LZMACompressor", "LZMADecompressor")
_PROXY_NAMES = ("DictProxy", "ListProxy", "ArrayProxy", "ValueProxy", "NamespaceProxy")
_SYNCHRONIZATION_PROXY_NAMES = ("AcquirerProxy", "ConditionProxy", "BarrierProxy", "PoolProxy")
_DUCKDB_TABLES = """
    SELECT format('"{}"."{}"."{}"', replace(database_name, '"', '""'),
        replace(schema_name, '"', '""'), replace(table_name, '"', '""'))
    FROM duckdb_tables() JOIN duckdb_databases() AS d USING (database_name)
    WHERE d.path IS NULL AND d.type = 'duckdb' ORDER BY 1
"""
UNREADABLE = object()
"""The contents of an object that cannot be read now."""


def is_tokenizer_backend(value: object) -> bool:
    """Each call of a fast tokenizer of `transformers` sets its truncation and padding anew."""
    return is_library_instance(value, "tokenizers", "Tokenizer")


def read_tokenizer_backend(backend: Any) -> str:
    """Return its definition, without the truncation and padding."""
    return str(backend.to_str()).partition('"added_tokens"')[2]


def find_content_reader(
    cls: type, is_job_module: Callable[[str], bool]
) -> Callable[[Any], object] | None:
    """The function returns the contents of an instance. It raises if that is closed."""
    module_name = str(cls.__module__)
    if module_name in _HASH_MODULES and hasattr(cls, "hexdigest"):
        return _read_hash
    if (module_name, cls.__name__) == ("zlib", "Compress"):
        return lambda compressor: compressor.copy().flush()
    if module_name in ("_bz2", "_lzma") and cls.__name__ in _STREAM_NAMES:
        return _read_stream_fields
    if module_name == "multiprocessing.managers" and cls.__name__ in _PROXY_NAMES:
        return lambda proxy: proxy._getvalue()
    if getattr(sys.modules.get("sqlite3"), "Connection", None) in cls.__mro__:
        return _read_sqlite_connection
    if getattr(sys.modules.get("duckdb"), "DuckDBPyConnection", None) is cls:
        return functools.partial(_read_duckdb_connection, is_job_module)
    return None


def find_position_reader(cls: type) -> Callable[[Any], object] | None:
    """Like `find_content_reader`, for the classes that stored digests do not read."""
    if cls.__module__ == "zlib" and cls.__name__ in ("Decompress", "_ZlibDecompressor"):
        return _read_zlib_totals
    if cls.__module__ == "multiprocessing.managers" and hasattr(cls, "_callmethod"):
        return None if cls.__name__ in _SYNCHRONIZATION_PROXY_NAMES else _read_proxy
    return None


def _read_zlib_totals(stream: object) -> object:
    """Its C structure begins with a `z_stream`, which has `total_in` and `total_out` here."""
    fields = _read_stream_fields(stream)
    return fields[16:24], fields[40:48]


def _read_proxy(proxy: Any) -> object:
    """A queue cannot show its items, and another referent may not be sent."""
    if hasattr(type(proxy), "qsize"):
        return UNREADABLE if proxy.qsize() else None
    try:
        return proxy.is_set() if hasattr(type(proxy), "is_set") else proxy._getvalue()
    except sys.modules["multiprocessing.managers"].RemoteError:
        return UNREADABLE


def _read_hash(hasher: Any) -> object:
    return hasher.digest() if hasher.digest_size else hasher.digest(32)


def _read_stream_fields(stream: object) -> bytes:
    """It cannot be copied, but its C structure contains the counts of bytes read and written."""
    start = object.__basicsize__
    return ctypes.string_at(id(stream) + start, type(stream).__basicsize__ - start)


def _read_sqlite_connection(connection: Any) -> object:
    """A database file is not read, like any other file."""
    sqlite3, checksum = sys.modules["sqlite3"], None
    with contextlib.suppress(sqlite3.Error):  # It is empty, or belongs to another thread.
        cursor = sqlite3.Cursor(connection)
        if not cursor.execute("PRAGMA database_list").fetchall()[0][2]:
            checksum = xxhash.xxh3_64_intdigest(connection.serialize())
    return connection.total_changes, checksum, connection.row_factory, connection.text_factory


def _read_duckdb_connection(is_job_module: Callable[[str], bool], connection: Any) -> object:
    """Only the connection itself sees its temporary tables and its open transaction.

    Before DuckDB 2, a query would end a pending result. Stored digests cover the empty list.
    """
    connection.cursor().close()  # It raises if the connection is closed.
    duckdb = sys.modules["duckdb"]
    if int(duckdb.__version__.partition(".")[0]) >= 2 and not _has_job_thread(is_job_module):
        with contextlib.suppress(duckdb.Error):
            return _read_duckdb_tables(connection), []
    return UNREADABLE


def _read_duckdb_tables(connection: Any) -> object:
    """Read the tables in memory. Unlike `execute`, `sql` keeps the connection's last result."""
    return [
        (name, connection.sql(f"SELECT count(*), sum(hash(*COLUMNS(*))) FROM {name}").fetchall())
        for (name,) in connection.sql(_DUCKDB_TABLES).fetchall()
    ]


def _has_job_thread(is_job_module: Callable[[str], bool]) -> bool:
    """Whether a background thread runs the job's code. Its call on a busy connection would fail."""
    own_ids = threading.get_ident(), threading.main_thread().ident
    return any(
        is_job_module(str(frame.f_globals.get("__name__")))
        for thread_id, innermost in sys._current_frames().items()
        if thread_id not in own_ids
        for frame, _ in traceback.walk_stack(innermost)
    )
