"""Builds event logs whose lost time is known."""

import json
import random

START_TIME = 1_800_000_000.0


class EventLog:
    def __init__(self):
        self.events = []
        self.generation = 0

    def add(self, time, event, **fields):
        self.generation += event == "generation"
        entry = {"time": START_TIME + time, "event": event, "generation": self.generation}
        self.events.append(entry | fields)

    def start_generation(self, time, running_time, step, launch_id=1, uptime_seconds=0.0):
        self.add(time, "generation", launch_id=launch_id, uptime_seconds=uptime_seconds)
        self.add(time, "assignment", step=step, workers=512)
        self.add(running_time, "running", step=step)

    def add_commit(self, time, step, latency=2.0, cost=0.5, held=False):
        metrics = {"commit_latency_seconds": latency, "checkpoint_cost_seconds": cost}
        metrics |= {"pause_seconds": cost / 2, "part_bytes": 512 * 400_000_000}
        self.add(time, "commit", step=step, held=held, **metrics)

    def write(self, path):
        path.write_text("".join(json.dumps(event) + "\n" for event in self.events))
        return path


def create_long_log(commit_count=3000, failure_probability=0.004, seed=1):
    """Steps take 2 s, and every 18th is committed. The job is relaunched halfway."""
    rng, log, time, step, launch_id = random.Random(seed), EventLog(), 20.0, 0, 1
    log.start_generation(0, time, step)
    for index in range(commit_count):
        if index == commit_count // 2:
            time, launch_id = time + 86_400, 2
            log.start_generation(time, time + 20, step, launch_id)
            time += 20
        for offset in range(5, 36, 5):
            log.add(time + offset, "progress", step=step + offset // 2)
        time, step = time + 36, step + 18
        log.add_commit(time + 3, step, latency=3, cost=rng.uniform(0.04, 0.08))
        if rng.random() < failure_probability:
            log.add(time + 4, "abort", message="storage-7 did not confirm its fragments")
        if rng.random() < failure_probability:
            cause, detection = rng.choice([("lost", 5), ("exit", 0), ("exception", 0.3)])
            seconds = rng.uniform(5, 30)
            trace = 'Traceback (most recent call last):\n  File "job.py", in <module>\n' * 100
            message = f"rank {rng.randrange(512)} at step {step}: " + (
                f"{trace}ValueError: <b>bad</b>" if cause == "exception" else "the worker exited"
            )
            time += seconds + detection
            fields = {"cause": cause, "message": message, "detection_seconds": detection}
            log.add(time, "failure", step=step + int(seconds / 2), **fields)
            log.start_generation(time, time + 3, step, launch_id)
            time += 3
    log.add(time + 4, "outcome", state="finished")
    return log
