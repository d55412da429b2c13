"""Lists one prefix of an S3 store.

The `ls` of s3fs takes a reply without a body for the last page, and strips the slashes that tell
the prefix "a//" from "a/".
"""

import functools
import math
from collections.abc import Iterator
from typing import Any

from stepmark.retries import call_with_retries


def find_s3_filesystem(filesystem: Any) -> Any:
    """Return the S3FileSystem that `filesystem` is or caches, or None."""
    from fsspec.implementations.cached import CachingFileSystem

    while isinstance(filesystem, CachingFileSystem):
        filesystem = filesystem.fs
    return filesystem if hasattr(filesystem, "call_s3") else None


def list_prefix(
    filesystem: Any, path: str, description: str, max_retries: float = math.inf
) -> Iterator[dict[str, Any]]:
    """Yield entries like those of `ls`, with names relative to `path`, which ends with a slash."""
    bucket, prefix, _ = filesystem.split_path(path.rstrip("/"))
    prefix += path[len(path.rstrip("/")) + (not prefix) :]
    request = {"Bucket": bucket, "Prefix": prefix, "Delimiter": "/", **filesystem.req_kw}
    fetch_page = functools.partial(_fetch_page, filesystem, request)
    while True:
        page = call_with_retries(fetch_page, description, max_retries=max_retries)
        for item in page.get("Contents", []):
            yield item | {"name": item["Key"][len(prefix) :], "size": item["Size"], "type": "file"}
        for item in page.get("CommonPrefixes", []):
            yield {"name": item["Prefix"][len(prefix) : -1], "size": 0, "type": "directory"}
        if not page["IsTruncated"]:
            return
        request["ContinuationToken"] = page["NextContinuationToken"]


def _fetch_page(filesystem: Any, request: dict[str, Any]) -> dict[str, Any]:
    page: dict[str, Any] = filesystem.call_s3("list_objects_v2", **request)
    if "IsTruncated" not in page:
        raise ConnectionError("a page of the listing is incomplete: it has no IsTruncated")
    return page
