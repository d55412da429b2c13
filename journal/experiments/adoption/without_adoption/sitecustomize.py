"""Makes every loss of a machine roll back."""

import sys

if sys.orig_argv[-1].endswith("/coordinator"):
    from stepmark.coordinator.checkpoint.checkpoints import Checkpoints

    Checkpoints.get_open_attempt = lambda *_: None
