"""Logs the job's files that a Python program runs, if a worker has started it, as by `subprocess`.

The interpreter may have any version and lack Stepmark, so the worker computes the digests. This
imports only what `site` has loaded, since the job's files may have the names of other modules.
"""

import os
import sys


def _install_audit_hook(log_path: str, directory: str) -> None:
    seen_names = set()

    def log_executed_file(event: str, arguments: "tuple[object, ...]") -> None:
        name = getattr(arguments[0], "co_filename", "") if event == "exec" else ""
        if not name or name in seen_names or "/site-packages/" in name:
            return
        seen_names.add(name)
        try:
            if (path := os.path.abspath(name)).startswith(directory):
                with open(log_path, "ab") as log:
                    log.write(b'["", null, "%s"]\n' % os.fsencode(path).hex().encode())
        except OSError:  # The program has outlived the worker, or runs in a sandbox.
            pass

    sys.addaudithook(log_executed_file)


if "STEPMARK_IMPORT_LOG" in os.environ and "STEPMARK_JOB_DIRECTORY" in os.environ:
    _install_audit_hook(os.environ["STEPMARK_IMPORT_LOG"], os.environ["STEPMARK_JOB_DIRECTORY"])

# Run the interpreter's own sitecustomize as usual. `site` ignores the error if there is none.
sys.path[:] = [entry for entry in sys.path if entry != os.path.dirname(__file__)]
del sys.modules["sitecustomize"]
__import__("sitecustomize")
