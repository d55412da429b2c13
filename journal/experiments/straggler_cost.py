"""Stalls one of 4 ranks for 40 s, with a spare and default timeouts, and prints the delay.

Run from the repository root: python -m journal.experiments.straggler_cost
Steps sleep for 0.1 s, so this is a control-plane test. The delay is the time from the start of
the stall until the job has passed the stalled step.
"""

import os
import signal
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from tests.cluster.faults.scenario import Scenario, get_worker_pid

STALL_SECONDS = 40
CASES = [
    (mode, interval, age)
    for interval, age in [(None, 0.5), (46, 2), (46, 24), (46, 29), (46, 34), (46, 43)]
    for mode in ("process_group", "worker_process", "user_code")
]
"""46 s is the automatic interval of a job whose checkpoint costs 0.1 s."""


def resume_process(pid):
    with suppress(ProcessLookupError):
        os.kill(pid, signal.SIGCONT)


def stall_rank(scenario, mode):
    agent = scenario.find_node(rank=1)
    if mode == "user_code":
        scenario.request_hang(1, STALL_SECONDS)
        return None
    pid = -agent.pid if mode == "process_group" else get_worker_pid(agent)
    os.kill(pid, signal.SIGSTOP)
    timer = threading.Timer(STALL_SECONDS, resume_process, [pid])
    timer.start()
    return timer


def measure_delay(index):
    mode, interval, age = CASES[index]
    time.sleep(2 * (len(CASES) - index))  # Keeps the clusters from starting at once.
    with tempfile.TemporaryDirectory() as directory:
        scenario = Scenario(Path(directory))
        scenario.configure_job(step_seconds=0.1)
        scenario.launch(
            workers=4,
            spares=1,
            checkpoint_steps=None,
            checkpoint_seconds=interval,
            no_trial_restore=True,
        )
        try:
            if interval is None:
                scenario.wait_for_commits(3)
            else:
                while not scenario.read_events("commit"):
                    time.sleep(0.1)
            time.sleep(age)
            timer, start_time = stall_rank(scenario, mode), time.monotonic()
            time.sleep(1)
            step = scenario.get_status().step
            while scenario.get_status().step <= step + 1:
                time.sleep(0.2)
            delay = time.monotonic() - start_time
            causes = [event["cause"] for event in scenario.read_events("failure")]
            scenario.stop_and_check()
            if timer:
                timer.cancel()
            print(f"{mode:15} {interval=} {age=} {delay=:.1f} {causes=}", flush=True)
        finally:
            scenario.kill()


if __name__ == "__main__":
    with ThreadPoolExecutor(len(CASES)) as executor:
        list(executor.map(measure_delay, range(len(CASES))))
