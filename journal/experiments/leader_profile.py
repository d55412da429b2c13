"""Runs a node, and samples its stack. coordinator_load.py starts its first leader this way.

Each SIGUSR1 appends the samples since the previous one to the file that sys.argv[1] names.
"""

import json
import signal
import sys
import time
from collections import Counter

from stepmark.coordinator.connections import MachineConnections, SendToRelay
from stepmark.launch.node_main import main

SAMPLE_SECONDS = 0.002


class Sampler:
    def __init__(self):
        self.total_seconds, self.own_seconds = Counter(), Counter()
        self.ticks = []
        self.sample_time = time.thread_time()
        signal.signal(signal.SIGPROF, self.add_sample)
        signal.signal(signal.SIGUSR1, self.write_samples)
        signal.setitimer(signal.ITIMER_PROF, SAMPLE_SECONDS, SAMPLE_SECONDS)

    def add_sample(self, _, frame):
        seconds, names = time.thread_time() - self.sample_time, {}
        while frame:
            module = frame.f_globals["__name__"].rpartition(".")[2]
            names[f"{module}:{frame.f_code.co_qualname}"] = seconds
            frame = frame.f_back
        self.total_seconds.update(names)
        self.own_seconds[next(iter(names))] += seconds
        self.sample_time = time.thread_time()

    def write_samples(self, *_):
        with open(sys.argv[1], "a") as file:
            print(json.dumps([self.total_seconds, self.own_seconds, self.ticks]), file=file)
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
