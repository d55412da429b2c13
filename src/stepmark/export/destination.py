"""Opens the directory that an export or an archive is written to."""

from stepmark.errors import UsageError
from stepmark.parts.external_directory import (
    ExternalDirectory,
    check_destination_url,
    open_external_directory,
)
from stepmark.protocol.text import join_names


def open_destination(url: str, overwrite: bool) -> ExternalDirectory:
    check_destination_url(url)
    directory = open_external_directory(url)
    if (names := directory.list_sizes()) and not overwrite:
        raise UsageError(
            f"{url} is not empty (it has {join_names(names)}); "
            "choose another destination or pass --overwrite"
        )
    return directory
