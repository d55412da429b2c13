"""A module-level record of metrics."""

import json
from collections import defaultdict
from pathlib import Path

HISTORY = defaultdict(list)


def log_metric(name, value):
    HISTORY[name].append(value)


def write_summary(path):
    Path(path).write_text(json.dumps(HISTORY))
