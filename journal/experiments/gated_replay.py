"""Simulates the senders of a gated upload on measured work times.

Usage: python gated_replay.py CSV MEDIAN_WORK_SECONDS

The file has a row for each step and a column for each machine, in percent of the median work.
Receivers are taken to be free. See journal/gated-uploads.md.
"""

import itertools
import sys

import numpy as np

MEGABYTES = 500
DELAY_SECONDS_PER_MEGABYTE = 0.57 / MEGABYTES
SILENCE_SECONDS = 0.02
SNAPSHOT_SECONDS = 0.07
EXCHANGE_DELAY_SECONDS = 0.008
COMMIT_STEPS = 2
FAILURE_SECONDS = 10_800
RECOVERY_SECONDS = 8


def simulate_upload(work, grace_steps, rate_steps, waiting_rate):
    """Return C, L, and the mean time at which a rank has sent its part."""
    sent, cost, latency = np.zeros(work.shape[1]), SNAPSHOT_SECONDS, 0.0
    mean_seconds = 0.0
    for index, row in enumerate(work):
        unfinished_share = np.mean(sent < MEGABYTES)
        due = MEGABYTES * np.clip((index + 0.9 - grace_steps) / rate_steps, 0, 1)
        forced = np.maximum(0, due - sent)
        delayed = row + forced * DELAY_SECONDS_PER_MEGABYTE * row / np.median(row)
        sent += forced + waiting_rate * np.maximum(0, delayed.max() - delayed - SILENCE_SECONDS)
        cost += delayed.max() - row.max() + EXCHANGE_DELAY_SECONDS
        latency += delayed.max()
        mean_seconds += unfinished_share * delayed.max()
        if sent.min() >= MEGABYTES:
            return cost, latency + COMMIT_STEPS * row.max(), mean_seconds


def main():
    work = np.loadtxt(sys.argv[1], delimiter=",") * float(sys.argv[2]) / 100
    schedules = [(0, 6), (0, 12), (3, 6), (3, 12), (3, 20), (6, 3), (6, 6), (9, 3), (9, 6), (12, 6)]
    schedules += [(9, 9), (12, 12)]
    for rate, schedule in itertools.product((100, 200, 300), schedules):
        samples = [simulate_upload(np.roll(work, i, 0), *schedule, rate) for i in range(len(work))]
        cost, latency, mean_seconds = np.mean(samples, 0)
        lost = np.sqrt(2 * cost / FAILURE_SECONDS) + (latency + RECOVERY_SECONDS) / FAILURE_SECONDS
        print(
            f"{rate} MB/s, steps {schedule}: C {cost:.2f} L {latency:.0f} lost {lost:.2%};",
            f"mean {mean_seconds:.0f} lost {lost - (latency - mean_seconds) / FAILURE_SECONDS:.2%}",
        )


if __name__ == "__main__":
    main()
