"""Simulates the senders of a gated upload on measured work times.

Usage: python gated_replay.py CSV MEDIAN_WORK_SECONDS
       python gated_replay.py CSV fleets

The file has a row for each step and a column for each machine, in percent of the median work.
Receivers are taken to be free. See journal/gated-uploads.md. With "fleets", it compares the
leader's duration with others, and bytes that are sent during steps also delay their holders.
See journal/gated-duration.md.
"""

import itertools
import sys
from types import SimpleNamespace

import numpy as np

from stepmark.coordinator.checkpoint.upload_mode import UploadModes
from stepmark.coordinator.checkpoint.upload_model import LossModel, UploadCosts
from stepmark.protocol.progress import StepTimes

MEGABYTES = 500
DELAY_SECONDS_PER_MEGABYTE = 0.57 / MEGABYTES
SILENCE_SECONDS = 0.02
SNAPSHOT_SECONDS = 0.07
EXCHANGE_DELAY_SECONDS = 0.008
COMMIT_STEPS = 2
FAILURE_SECONDS = 10_800
RECOVERY_SECONDS = 8
HOLDER_DELAY_SECONDS_PER_MEGABYTE = 0.68 / 400
UPDATE_SECONDS_PER_MEGABYTE = 1e-4
"""The benchmark's step rewrites its state, so a large rank waits less."""
FLEETS = {
    # The stored megabytes of each rank, its median work, the loss model, and the earlier duration.
    "brief": (np.full(511, 500.0), 1.67, LossModel(0.07, 10_800, None, True), 43),
    "preemptible": (np.linspace(140, 3330, 64), 1.35, LossModel(0.6, 3600, None, True, 7200), 27),
}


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


def simulate_duration(work, megabytes, seconds, waiting_rate, delay_factor, shares, lag):
    """Return the UploadCosts. The share lag of seconds has no minimum rate."""
    sent, delay, time, mean_seconds = np.zeros(len(megabytes)), 0.0, 0.0, 0.0
    for row in itertools.cycle(work):
        unfinished_share = np.mean(sent < megabytes)
        due = megabytes * np.clip(((time + 0.9 * row.max()) / seconds - lag) / (1 - lag), 0, 1)
        forced = np.maximum(0, due - sent)
        added = forced * DELAY_SECONDS_PER_MEGABYTE
        added += forced.sum() * shares * HOLDER_DELAY_SECONDS_PER_MEGABYTE
        delayed = row + delay_factor * added * row / np.median(row)
        sent += forced + waiting_rate * np.maximum(0, delayed.max() - delayed - SILENCE_SECONDS)
        delay += delayed.max() - row.max() + EXCHANGE_DELAY_SECONDS
        time += delayed.max()
        mean_seconds += unfinished_share * delayed.max()
        if (sent >= megabytes - 1e-6).all():
            fixed_seconds = COMMIT_STEPS * row.max()
            return UploadCosts(delay, time + fixed_seconds, mean_seconds + fixed_seconds)


def choose_seconds(work, megabytes, loss):
    """Return the duration and the holders' shares after one paced commit."""
    steps = work[:30].max(1)
    reports = [
        SimpleNamespace(
            info=SimpleNamespace(machine=str(rank)),
            step_times=StepTimes(steps.mean() - idle, 0.0, idle, 30, (0.0,) * 3, idle),
            is_memory_bounded=False,
            steal_fraction=0.0,
            upload=SimpleNamespace(
                snapshot=SimpleNamespace(generation=1, step=1, held=False, step_log=None),
                prepared=SimpleNamespace(stored_bytes=int(1e6 * megabytes[rank])),
            ),
        )
        for rank, idle in enumerate(steps.mean() - work[:30].mean(0))
    ]
    modes, latency = UploadModes(), max(15.0, 31 * megabytes.max() / 3330)
    modes.add_commit(reports, False, (latency, 0.6 * latency))
    modes.update_receiver_weights(reports)
    weights = np.array([modes.receiver_weights.get(r.info.machine, 0.0) for r in reports])
    return float(modes.choose_gated_seconds(loss)), weights / weights.sum()


def compare_fleets(speeds):
    for name, (megabytes, work_seconds, loss, earlier_seconds) in FLEETS.items():
        work = speeds[:, : len(megabytes)] * work_seconds + UPDATE_SECONDS_PER_MEGABYTE * megabytes
        chosen, shares = choose_seconds(work, megabytes, loss)
        print(f"{name}: steps of {work.max(1).mean():.2f} s; the leader chooses {chosen:.0f} s")
        for rate, factor in itertools.product((70, 200), (1, 3)):
            for seconds in sorted({earlier_seconds, chosen, 65, 80, 130, 200}):
                print(f"  {rate:3} MB/s, delays x{factor}, {seconds:3.0f} s:", end="")
                for lag in (0.5, 0.0):
                    settings = megabytes, seconds, rate, factor, shares, lag
                    starts = range(0, len(work), 4)
                    samples = [simulate_duration(np.roll(work, i, 0), *settings) for i in starts]
                    costs = UploadCosts(*np.mean(samples, 0))
                    print(
                        f"   lag {lag}: C {costs.delay_seconds + loss.snapshot_seconds:5.2f}",
                        f"L {costs.latency_seconds:3.0f} mean {costs.durable_seconds:3.0f}",
                        f"lost {loss.compute_lost_fraction(costs):6.2%}",
                        end="",
                    )
                print(" chosen" * (seconds == chosen))


def main():
    if sys.argv[2] == "fleets":
        compare_fleets(np.loadtxt(sys.argv[1], delimiter=",") / 100)
        return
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
