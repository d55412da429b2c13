"""Runs a node, and samples its stack. coordinator_load.py starts its first leader this way.

Each SIGUSR1 appends the samples since the previous one to the file that sys.argv[1] names.
"""

import gc
import json
import signal
import sys
import time
from collections import Counter

from stepmark.coordinator.connections import MachineConnections, SendToRelay
from stepmark.launch.node_main import main

SAMPLE_SECONDS = 0.001
"""Of real time: the timer of CPU time has the resolution of the scheduler's tick."""


class Sampler:
    def __init__(self):
        self.total_seconds, self.own_seconds = Counter(), Counter()
        self.ticks = []
        self.sample_time = time.thread_time()
        gc.callbacks.append(self.time_collection)
        signal.signal(signal.SIGALRM, self.add_sample)
        signal.signal(signal.SIGUSR1, self.write_samples)
        signal.setitimer(signal.ITIMER_REAL, SAMPLE_SECONDS, SAMPLE_SECONDS)

    def add_sample(self, _, frame):
        if frame.f_code.co_name in ("add_sample", "time_collection", "write_samples"):
            return
        seconds, names = time.thread_time() - self.sample_time, {}
        while frame:
            module = frame.f_globals["__name__"].rpartition(".")[2]
            names[f"{module}:{frame.f_code.co_qualname}"] = seconds
            frame = frame.f_back
        self.total_seconds.update(names)
        self.own_seconds[next(iter(names))] += seconds
        self.sample_time = time.thread_time()

    def time_collection(self, phase, info):
        if phase == "start":
            self.collection_time = time.thread_time()
        else:
            seconds = time.thread_time() - self.collection_time
            self.total_seconds[f"gc:generation{info['generation']}"] += seconds
            self.sample_time += seconds

    def write_samples(self, *_):
        with open(sys.argv[1], "a") as file:
            samples = [dict(self.total_seconds), dict(self.own_seconds), self.ticks]
            print(json.dumps(samples), file=file)
        self.ticks = []
        self.total_seconds, self.own_seconds = Counter(), Counter()

    def trace_ticks(self):
        """Record each tick's start, CPU clock, CPU time and messages."""
        handle_tick = MachineConnections.handle_tick

        def handle_traced_tick(connections, now):
            start_cpu_time = time.thread_time()
            actions = handle_tick(connections, now)
            seconds = time.thread_time() - start_cpu_time
            messages = (m for a in actions if isinstance(a, SendToRelay) for m in a.messages)
            counts = Counter(type(getattr(m, "message", m)).__name__ for m in messages)
            self.ticks.append((now, start_cpu_time, seconds, counts))
            return actions

        MachineConnections.handle_tick = handle_traced_tick


if __name__ == "__main__":
    Sampler().trace_ticks()
    main()
