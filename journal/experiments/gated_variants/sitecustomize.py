"""On PYTHONPATH, rotates the uploads through GATED_MB_PER_SECOND, such as "0,12,20".

Each number is the minimum rate of a gated upload, and 0 is a paced one.
See journal/gated-uploads.md.
"""

import itertools
import os
import sys

if "stepmark.launch.node_main" in sys.orig_argv and "coordinator" in sys.orig_argv[-1]:
    from stepmark.coordinator.checkpoint.upload_mode import UploadModes
    from stepmark.coordinator.scheduling import spares

    rates = itertools.cycle(os.environ["GATED_MB_PER_SECOND"].split(","))
    UploadModes.choose_gated_rate = lambda *_: 1e6 * float(next(rates))
    spares.UPLOAD_INTERVAL_FRACTION = 1.0

if "stepmark.worker.main" in sys.orig_argv and "GUARD_QUANTILE" in os.environ:
    from stepmark.worker import waits

    waits.GUARD_QUANTILE = float(os.environ["GUARD_QUANTILE"])
