"""Logs the job's files that a Python program runs, if a worker has started it, as by `subprocess`.

The interpreter may have any version and lack Stepmark, so the worker computes the stored digests.
"""

import os
import sys
import zlib
from importlib.machinery import SourceFileLoader


def _install_import_hook(log_path: str, directory: str) -> None:
    get_code = SourceFileLoader.get_code

    def log_file(name: str) -> None:
        try:
            path = os.path.abspath(name)
            if path.startswith(directory) and "/site-packages/" not in path:
                with open(path, "rb") as file, open(log_path, "ab") as log:
                    change_time, checksum = os.stat(path).st_ctime, zlib.crc32(file.read())
                    encoded_path = os.fsencode(path).hex().encode()
                    log.write(b'["", "%s", %d, %f]\n' % (encoded_path, checksum, change_time))
        except OSError:  # It is no file, or the program has outlived the worker or is in a sandbox.
            pass

    def log_and_get_code(self: SourceFileLoader, fullname: str) -> object:
        log_file(self.path)
        return get_code(self, fullname)

    SourceFileLoader.get_code = log_and_get_code  # type: ignore[assignment, method-assign]
    for name in getattr(sys, "argv", [])[:1]:
        log_file(name)


if "STEPMARK_IMPORT_LOG" in os.environ and "STEPMARK_JOB_DIRECTORY" in os.environ:
    _install_import_hook(os.environ["STEPMARK_IMPORT_LOG"], os.environ["STEPMARK_JOB_DIRECTORY"])

# Run the interpreter's own sitecustomize as usual. `site` ignores the error if there is none.
sys.path[:] = [entry for entry in sys.path if entry != os.path.dirname(__file__)]
del sys.modules["sitecustomize"]
__import__("sitecustomize")
