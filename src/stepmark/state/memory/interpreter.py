"""Whether code may rely on CPython's object layout and reference counts.

To verify another version, add it here and run scripts/test-platforms with it. See
journal/platforms.md.
"""

import sys

VERIFIED_INTERPRETERS = "the default 64-bit builds of CPython 3.11 to 3.15"
IS_VERIFIED_INTERPRETER = (
    sys.implementation.name == "cpython"
    and sys.version_info[:2] <= (3, 15)
    and not sys.abiflags  # "t" for a free-threaded build, and "d" for a debug build.
    and sys.maxsize == 2**63 - 1
)
