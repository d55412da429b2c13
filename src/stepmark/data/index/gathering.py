"""An all_gather of typed values that also passes on a DataError."""

from collections.abc import Callable
from typing import TypeVar

import msgspec

from stepmark.data.source import InputContext
from stepmark.errors import DataError

ValueT = TypeVar("ValueT")


def gather_results(
    context: InputContext, compute_value: Callable[[], ValueT], value_type: type[ValueT]
) -> list[ValueT]:
    """Gather each rank's value. A DataError on any rank is raised on all ranks."""
    try:
        message = b"V" + msgspec.msgpack.encode(compute_value())
    except DataError as error:
        message = b"E" + str(error).encode(errors="backslashreplace")
    messages = context.all_gather(message)
    for other in messages:
        if other.startswith(b"E"):
            shared_error = DataError(other[1:].decode())
            shared_error.is_from_peer = not message.startswith(b"E")
            raise shared_error
    decoder = msgspec.msgpack.Decoder(value_type)
    return [decoder.decode(memoryview(message)[1:]) for message in messages]
