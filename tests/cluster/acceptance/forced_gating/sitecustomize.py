"""On PYTHONPATH, gates every upload, with a deadline that none would ever reach.

The leader's own choice follows measured times, which depend on the load.
"""

import os
import sys
from pathlib import Path

if "stepmark.launch.node_main" in sys.orig_argv:
    from stepmark.coordinator.checkpoint.upload_mode import UploadModes
    from stepmark.parts.transfer import Transfer

    def report_gated_bytes(transfer, *arguments, check_cancelled=Transfer.check_cancelled):
        if transfer.gated_bytes:
            Path(os.environ["CONTROL_DIRECTORY"], "has-gated-bytes").touch()
        check_cancelled(transfer, *arguments)

    Transfer.check_cancelled = report_gated_bytes
    UploadModes.choose_gated_seconds = lambda *_: 1e7
