"""Forces the upload modes to alternate, logs the leader's estimates, and installs ../probes.

Put this directory on PYTHONPATH instead of ../probes. STEPMARK_UPLOAD_MODES is the cycle of modes, such as
"gated,paced" or "gated:24,gated:44,paced". A number is the gated upload's duration in seconds; without one, the
leader's model chooses it. A leader's first upload is paced, because it has measured no waits yet. Without the
variable, the leader chooses the modes. It works with release 0.5.0 too. report_costs.py reads the results.
"""

import importlib.util
import os
import time
from pathlib import Path

spec = importlib.util.spec_from_file_location("probes", Path(__file__).parents[1] / "probes" / "sitecustomize.py")
probes = importlib.util.module_from_spec(spec)
spec.loader.exec_module(probes)

MODES = [mode for mode in os.environ.get("STEPMARK_UPLOAD_MODES", "").split(",") if mode]
if any(mode.partition(":")[0] not in ("gated", "paced") for mode in MODES):
    raise SystemExit(f"STEPMARK_UPLOAD_MODES has a mode other than gated and paced: {MODES}")


def patch_modes(module):
    add_commit, choose_gated_seconds = module.UploadModes.add_commit, module.UploadModes.choose_gated_seconds

    def count_commit(self, reports, *arguments, **options):
        add_commit(self, reports, *arguments, **options)
        is_held = next(report.upload.snapshot.held for report in reports if report.upload)
        self.upload_count = getattr(self, "upload_count", 0) + (not is_held)

    def force_mode(self, loss):
        seconds, index = choose_gated_seconds(self, loss), getattr(self, "upload_count", 0)
        estimates = {"gated": self.estimate_delay(True), "paced": self.estimate_delay(False)}
        if index != getattr(self, "logged_index", None):
            self.logged_index, preferred = index, "gated" if self.prefers_gating else "paced"
            probes.write_span("estimate", time.time(), pause=loss.snapshot_seconds, preferred=preferred, **estimates)
        if not (MODES and self._model):
            return seconds
        mode, _, duration = MODES[max(0, index - 1) % len(MODES)].partition(":")
        if mode == "paced":
            return 0.0
        return float(duration or seconds or self._model.choose_gated_seconds(loss, 1.0, module.STEP_DELAY_SECONDS))

    module.UploadModes.add_commit, module.UploadModes.choose_gated_seconds = count_commit, force_mode


probes.PATCHES["stepmark.coordinator.checkpoint.upload_mode"] = patch_modes
