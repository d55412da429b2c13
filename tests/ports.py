"""Loopback ports for servers that bind them later."""

import atexit
import os
import socket
from contextlib import ExitStack, suppress

import pytest


def allocate_port_ranges(count, length):
    """Return the first ports of free ranges, below those that the kernel hands out.

    The last port of each block of 100 stays bound, which reserves the block for this process.
    """
    for start in range(10_000 + os.getpid() % 200 * 100, 32_000, 100):
        with suppress(OSError), ExitStack() as stack:
            stack.enter_context(socket.create_server(("127.0.0.1", start + 99)))
            for port in range(start, start + count * length):
                socket.create_server(("127.0.0.1", port)).close()
            atexit.register(stack.pop_all().close)
            return range(start, start + count * length, length)
    pytest.fail("no range of loopback ports is free")
