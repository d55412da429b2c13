"""The kernel's io_uring and AIO, through ctypes. The layouts are from linux/io_uring.h."""

import ctypes
import mmap
import os
import platform
import struct
import tempfile
from contextlib import ExitStack, contextmanager

import pytest

NO_MMAP, REGISTERED_FD_ONLY = 1 << 14, 1 << 15
SETUP, ENTER, REGISTER = 425, 426, 427
REGISTER_BUFFERS, UNREGISTER_RING_FDS, REGISTER_USE_REGISTERED_RING = 0, 21, 1 << 31
ENTER_GETEVENTS, ENTER_REGISTERED_RING = 1, 16
OP_READ_FIXED = 4
OFF_SQES = 0x10000000
SQ_TAIL_FIELD, SQES_ADDRESS_FIELD, CQES_FIELD, RINGS_ADDRESS_FIELD = 44, 72, 100, 112
AIO_SETUP_NUMBERS = {"x86_64": 206, "aarch64": 0}
libc = ctypes.CDLL(None, use_errno=True)


def call_kernel(*arguments):
    result = libc.syscall(*(ctypes.c_long(a) if isinstance(a, int) else a for a in arguments))
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


class Ring:
    """An io_uring for one request, with array as its registered buffer."""

    def __init__(self, flags, array):
        self._array, self._is_registered = array, bool(flags & REGISTERED_FD_ONLY)
        self._parameters = ctypes.create_string_buffer(struct.pack("8xI", flags), 120)
        stack = ExitStack()
        self.close = stack.close
        if flags & NO_MMAP:
            self._rings = self._allocate_page(RINGS_ADDRESS_FIELD)
            self._entries = self._allocate_page(SQES_ADDRESS_FIELD)
        try:
            self._descriptor = call_kernel(SETUP, 1, self._parameters)
        except OSError as error:
            pytest.skip(f"needs io_uring with the flags {flags:#x}: {error}")
        if self._is_registered:
            update = struct.pack("I12x", self._descriptor)
            stack.callback(self._register_resource, UNREGISTER_RING_FDS, update)
        else:
            stack.callback(os.close, self._descriptor)
        if not flags & NO_MMAP:
            self._rings, self._entries = (
                stack.enter_context(mmap.mmap(self._descriptor, mmap.PAGESIZE, offset=offset))
                for offset in (0, OFF_SQES)
            )
        self._register_resource(
            REGISTER_BUFFERS, struct.pack("QQ", array.ctypes.data, array.nbytes)
        )

    def read_zeros(self):
        address, size = self._array.ctypes.data, self._array.nbytes
        # A read of /dev/zero ends early when the scheduler needs the CPU.
        with tempfile.TemporaryFile() as file:
            file.truncate(size)
            entry = (OP_READ_FIXED, file.fileno(), 0, address, size)
            struct.pack_into("B3xiQQI", self._entries, 0, *entry)
            struct.pack_into("I", self._rings, self._get_offset(SQ_TAIL_FIELD), 1)
            flags = ENTER_GETEVENTS | ENTER_REGISTERED_RING * self._is_registered
            call_kernel(ENTER, self._descriptor, 1, 1, flags, 0, 0)
        assert struct.unpack_from("8xi", self._rings, self._get_offset(CQES_FIELD)) == (size,)

    def _allocate_page(self, address_field):
        page = mmap.mmap(-1, mmap.PAGESIZE, mmap.MAP_PRIVATE)
        address = ctypes.addressof(ctypes.c_char.from_buffer(page))
        struct.pack_into("Q", self._parameters, address_field, address)
        return page

    def _get_offset(self, field):
        return struct.unpack_from("I", self._parameters, field)[0]

    def _register_resource(self, operation, argument):
        operation |= REGISTER_USE_REGISTERED_RING * self._is_registered
        call_kernel(REGISTER, self._descriptor, operation, argument, 1)


@contextmanager
def open_aio_context():
    context, setup_number = ctypes.c_ulong(), AIO_SETUP_NUMBERS[platform.machine()]
    try:
        call_kernel(setup_number, 1, ctypes.byref(context))
    except OSError as error:
        pytest.skip(f"needs io_setup: {error}")
    try:
        yield
    finally:
        call_kernel(setup_number + 1, context)
