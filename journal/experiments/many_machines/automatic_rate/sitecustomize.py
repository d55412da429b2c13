"""On PYTHONPATH, paces uploads as at the automatic interval. A shortened one raises the rate."""

import itertools
import sys

WARM_UP_COUNT = 2

if "stepmark.launch.node_main" in sys.orig_argv and "agent" in sys.orig_argv[-1]:
    from stepmark.agent.pacing import UploadPacer

    choose_default_rate, upload_indexes = UploadPacer.choose_rate, itertools.count()

    def choose_rate(self, *arguments):
        if next(upload_indexes) >= WARM_UP_COUNT:
            self._snapshot_time = float("-inf")
        return choose_default_rate(self, *arguments)

    UploadPacer.choose_rate = choose_rate
