"""With this directory on PYTHONPATH, each machine polls as release 0.5.0 did in a random half of the periods.

`python sitecustomize.py RESULTS_DIRECTORY` then compares the synthetic job's steps in both kinds of period.
"""

import json
import random
import socket
import sys
import time
from pathlib import Path

PERIOD_SECONDS, SETTLING_SECONDS = 15, 1


def is_polling(host, unix_time):
    return random.Random(f"{host} {int(unix_time // PERIOD_SECONDS)}").random() < 0.5


def disable_while_polling(owner, name):
    function, host = getattr(owner, name), socket.gethostname()
    setattr(owner, name, lambda *arguments: not is_polling(host, time.time()) and function(*arguments))


def print_report(directory):
    import numpy as np

    machines = []
    for path in Path(directory).rglob("timing-*.jsonl"):
        entries = [json.loads(line) for line in path.read_text().split("\n")[:-1]]
        host = next((entry["host"] for entry in entries if entry["type"] == "start"), None)
        steps = [(e["begin_time"], e["work_seconds"], e["work_cpu_seconds"]) for e in entries if e["type"] == "step"]
        steps = [step for step in steps if SETTLING_SECONDS < step[0] % PERIOD_SECONDS < PERIOD_SECONDS - 2]
        if rows := [(is_polling(host, begin_time), seconds, seconds - cpu_seconds) for begin_time, seconds, cpu_seconds in steps]:
            machines.append(np.array(rows))

    def summarize(tables):
        rows = np.concatenate(tables)
        groups = (rows[rows[:, 0] == flag] for flag in (1, 0))
        return np.array([(group[:, 2].mean(), *np.percentile(group[:, 1], (50, 99, 99.8))) for group in groups])

    rng = np.random.default_rng(0)
    resamples = np.array([summarize([machines[i] for i in rng.integers(len(machines), size=len(machines))]) for _ in range(300)])
    print("Seconds without a core; work at 50, 99 and 99.8%. Rows: polling, sleeping, two standard errors of the difference.")
    print(np.vstack([summarize(machines), 2 * (resamples[:, 0] - resamples[:, 1]).std(0)]).round(3))


if __name__ == "__main__":
    print_report(sys.argv[1])
elif "node" in sys.orig_argv or sys.orig_argv[-1].endswith("/relay"):
    from stepmark.launch import launcher
    from stepmark.relay.machine import RelayMachine

    disable_while_polling(launcher, "_is_running")
    disable_while_polling(RelayMachine, "has_running_job")
