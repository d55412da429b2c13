"""On PYTHONPATH, lets the spares take the share of the automatic interval in a shortened one."""

import sys

if "stepmark.launch.node_main" in sys.orig_argv and "coordinator" in sys.orig_argv[-1]:
    from stepmark.coordinator.scheduling import spares

    spares.UPLOAD_INTERVAL_FRACTION = 1.0
