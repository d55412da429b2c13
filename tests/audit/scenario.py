"""What one audit run does: the job, the cluster and the fault schedule, all derived from a seed."""

import math
import random
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

EPOCH_COUNT = 2
MIX_WEIGHTS = (3, 2)
SEQUENCE_LENGTH = 4
FILE_FORMATS = ("jsonl", "jsonl.gz", "jsonl.zst", "tar", "tar.gz", "arrow", "parquet")
STORAGE_NODE_COUNT = 5
PARITY_COUNT = 2
PLANNED_STOPS = ("stop", "drain", "terminate_launchers", "terminate_machine")
SETTLING_SECONDS = 2.0
"""A planned stop within this time after another fault may repeat steps."""
LARGE_STATE_BYTES = (19_000_000, 24_000_000)
"""Above the thresholds of the background copy and of streamed repairs."""
GATED_STATE_BYTES = 4_000_000


class Workload(Struct, frozen=True):
    seed: int
    shard_sizes: tuple[int, ...]
    batch_size: int
    state_bytes: tuple[int, ...]
    """By rank, as are the next two fields."""
    frozen_fractions: tuple[float, ...]
    output_bytes: tuple[int, ...]
    framework: Literal["numpy", "torch", "ddp", "zero", "fsdp"] = "numpy"
    uses_s3: bool = False
    """For the dataset, unless the framework is ddp, and for archives."""
    step_seconds: float = 0.0
    """Each step waits this long before it changes the state."""
    slow_rank: int | None = None
    early_write_probability: float = 0.0
    """Of a step of the largest rank changing its arrays for a moment, before its wait."""
    draws_in_loader: bool = False
    """With ddp: an IterableDataset shuffles with the global generator of `random`."""
    file_format: str = "jsonl"
    composition: Literal["single", "mixed", "packed"] = "single"
    """A packed workload packs the mix."""
    replica_bytes: int = 0
    """The size of an array that is equal within a replica group, except for one element."""
    replica_group_count: int = 1

    @property
    def mixed_id_ranges(self):
        """The record ids of the two datasets of a mix."""
        boundary = sum(self.shard_sizes[:5])
        return range(boundary), range(boundary, self.record_count)

    @property
    def world_size(self):
        return len(self.state_bytes)

    @property
    def record_count(self):
        return sum(self.shard_sizes)

    @property
    def steps_per_epoch(self):
        return -(-self.record_count // (self.world_size * self.batch_size))

    @property
    def step_count(self):
        return EPOCH_COUNT * self.steps_per_epoch


class Episode(Struct, frozen=True):
    """Faults that overlap. The damage comes first; the others start at random offsets."""

    progress_fraction: float
    """The share of the remaining steps to run first. 0 strikes during the previous recovery."""
    faults: tuple[str, ...]
    damage: str | None = None


class Scenario(Struct, frozen=True):
    seed: int
    workload: Workload
    is_local: bool
    """True for `stepmark run`, False for five `stepmark node` launchers."""
    options: tuple[str, ...]
    episodes: tuple[Episode, ...]
    final_faults: tuple[str, ...] = ()
    """They strike around the final checkpoint."""
    uses_tls: bool = False
    is_network_trusted: bool = False
    gated_bytes_per_second: float = 0.0
    """If not 0, every upload that can be gated is, with this minimum rate."""
    archive_seconds: float = 0.0
    """If not 0, the job has --archive, and this --archive-seconds."""

    @property
    def has_replay_check(self):
        return "--no-replay-check" not in self.options

    @property
    def has_local_snapshots(self):
        return "--snapshot-seconds" in self.options

    @property
    def has_archive(self):
        return self.archive_seconds > 0

    @property
    def failure_timeout(self):
        return float(self.get_option("--failure-timeout") or 5)

    def find_next_milestone(self, step):
        interval = int(self.get_option("--milestone-steps") or 0)
        return (step // interval + 1) * interval if interval else math.inf

    def get_option(self, name):
        return self.options[self.options.index(name) + 1] if name in self.options else None


def read_scenario(path):
    return msgspec.json.decode(Path(path).read_bytes(), type=Scenario)


def create_workload(seed, world_size, steps_per_epoch=36):
    rng = random.Random(f"workload {seed}")
    batch_size = rng.randint(4, 12)
    record_count = steps_per_epoch * world_size * batch_size - rng.randrange(world_size * 4)
    shard_sizes = [record_count // 3**index for index in range(1, 7)] + [0, 1]
    shard_sizes.append(record_count - sum(shard_sizes))
    rng.shuffle(shard_sizes)
    output_bytes = [rng.choice([0, 40, 3_000, 30_000]) for _ in range(world_size)]
    output_bytes[rng.randrange(world_size)] = rng.choice([60_000, 250_000])
    return Workload(
        seed,
        tuple(shard_sizes),
        batch_size,
        tuple(rng.randint(300_000, 4_000_000) for _ in range(world_size)),
        tuple(rng.choice([0.0, 0.0, 0.7, 0.9]) for _ in range(world_size)),
        tuple(output_bytes),
    )


def _enlarge_state(workload, rng):
    sizes = list(workload.state_bytes)
    sizes[rng.randrange(len(sizes))] = rng.randint(*LARGE_STATE_BYTES)
    probability = rng.choice([0.0, 0.2, 0.4])
    return replace(workload, state_bytes=tuple(sizes), early_write_probability=probability)


def _draw_interval_options(rng):
    if rng.random() < 0.5:
        steps = str(rng.choice([2, 5, 7, 12]))
        return rng.choice([["--checkpoint-steps", steps], ["--checkpoint-seconds", "0.4"]])
    options = rng.choice([[], ["--checkpoint-steps", "12"], ["--checkpoint-seconds", "5"]])
    options += ["--snapshot-seconds", str(rng.choice([0.1, 0.4]))]
    return [*options, "--snapshot-buffers", str(rng.randint(2, 3))]


def _draw_snapshot_episodes(rng):
    """A commit on demand, often interrupted, and sometimes a rollback directly afterwards."""
    faults = ["interrupt_commit_on_demand"] * 3 + ["kill_worker", "kill_agent", "kill_leader"]
    damage = rng.choice([None, None, "corrupt_snapshot_buffers", "flip_fragment_bits"])
    episodes = [Episode(0.1, (rng.choice(faults),), damage)]
    return episodes + [Episode(0.0, ("roll_back_job",))] * (rng.random() < 0.3)


def create_scenario(seed, fault_weights, lifecycle_weights, damage_weights):
    """An episode has at most one lifecycle fault, since each ends and starts launchers."""
    rng = random.Random(f"scenario {seed}")

    def draw_names(weights, count=1):
        return tuple(rng.choices(list(weights), list(weights.values()), k=count))

    is_local = rng.random() < 0.5
    has_large_state, has_slow_rank = rng.random() < 0.3, not is_local and rng.random() < 0.35
    options = ["--failure-timeout", str(rng.choice([1.0, 1.5, 2.0])), "--scrub-seconds", "1"]
    options += _draw_interval_options(rng)
    options += rng.choice([[], ["--step-timeout", "2.5"]])
    # Only a code that is narrower than the cluster can leave a machine out.
    options += rng.choice([["--data-fragments", "1"], *[[]] * (0 if has_slow_rank else 3)])
    options += rng.choice([[], [], ["--upload-mb-per-second", str(rng.choice([5, 20]))]])
    options += rng.choice([[], [], ["--no-replay-check"], *[["--trial-restore-seconds", "1"]] * 2])
    if is_local:
        options += ["--spares", str(rng.randint(0, 2)), "--coordinators", str(rng.randint(1, 3))]
    elif rng.random() < 0.6:
        options.append("--keep-serving")
    episodes = []
    for _ in range(rng.randint(2, 4)):
        faults = draw_names(fault_weights, rng.choice([1, 1, 2, 3, 4]))
        faults += draw_names(lifecycle_weights) if rng.random() < 0.55 else ()
        damage = (
            draw_names(damage_weights)[0]
            if rng.random() < (0.45 if has_large_state else 0.25)
            else None
        )
        episodes.append(Episode(rng.choice([0.0, rng.uniform(0, 0.2), 0.1]), faults, damage))
    final_faults = draw_names({n: w for n, w in fault_weights.items() if n.startswith("kill")}, 2)
    if is_local and rng.random() < 0.3:
        final_faults = ("kill_all_processes",)
    if not is_local and rng.random() < 0.15:
        final_faults = ("pause_machine_until_end",)
    workload = create_workload(seed, 4 if has_slow_rank else rng.randint(3, 5 if is_local else 4))
    framework = rng.choices(["numpy", "torch", "ddp", "zero", "fsdp"], [8, 0.5, 1, 0.7, 1])[0]
    workload = replace(
        workload,
        framework=framework,
        uses_s3=rng.random() < 0.2,
        step_seconds=0.09 if has_large_state else 0.03 if has_slow_rank else 0.0,
        slow_rank=rng.randrange(4) if has_slow_rank else None,
        draws_in_loader=framework == "ddp" and rng.random() < 0.6,
    )
    if framework != "ddp":
        composition = rng.choice(["single", "single", "mixed", "packed"])
        workload = replace(workload, file_format=rng.choice(FILE_FORMATS), composition=composition)
    if rng.random() < 0.35:
        size, group_count = rng.randint(9_500_000, 12_000_000), rng.choice([1, 1, 2])
        workload = replace(workload, replica_bytes=size, replica_group_count=group_count)
    if has_large_state:
        workload = _enlarge_state(workload, rng)
    if workload.uses_s3 and framework != "ddp":
        episodes.insert(rng.randrange(len(episodes)), Episode(0.1, ("kill_during_startup",)))
    if rng.random() < 0.4:
        episodes.insert(rng.randrange(len(episodes)), Episode(0.1, (rng.choice(PLANNED_STOPS),)))
    if "--snapshot-seconds" in options:
        index = rng.randrange(len(episodes))
        episodes[index:index] = _draw_snapshot_episodes(rng)
    if "--trial-restore-seconds" in options and rng.random() < 0.5:
        episodes.insert(0, Episode(0.02, ("interrupt_trial_restore",)))
    if not is_local and rng.random() < 0.3:
        fault = rng.choice(["slow_down_machine", "interrupt_move"])
        episodes.insert(rng.randrange(2), Episode(0.02, (fault,)))
    if "--trial-restore-seconds" not in options and any(
        "lose_variable" in e.faults for e in episodes
    ):
        options.append("--no-trial-restore")  # It would refuse the variable at a random time.
    uses_tls = not is_local and rng.random() < 0.4
    is_trusted = not is_local and not uses_tls and rng.random() < 0.3
    scenario = Scenario(
        seed,
        workload,
        is_local,
        tuple(options),
        tuple(episodes),
        final_faults,
        uses_tls,
        is_trusted,
    )
    can_gate = not is_local and "--upload-mb-per-second" not in options
    scenario = _enable_gating(scenario, rng) if can_gate and rng.random() < 0.7 else scenario
    return _add_overlap_episodes(_add_background_work(scenario, rng), rng)


def _add_overlap_episodes(scenario, rng):
    """Add the faults of overlap_faults.py. Only a code of 1+2 leaves holders for replacements."""
    upload_cause = "kill_worker" if scenario.has_local_snapshots else "stop"
    leader_task = rng.choice(["expire_notice", "kill_worker", "kill_agent", "drain", "pin"])
    notice_damage = None if scenario.is_local else "expire_notice_and_wipe"
    choices = [
        Episode(0.05, ("expire_notice",), rng.choice([None, notice_damage])),
        Episode(0.05, ("slow_down_leader", leader_task)),
        Episode(0.05, ("slow_down_holder", upload_cause)),
        Episode(0.05, ("checkpoint",), "wipe_disk_during_setup"),
        Episode(0.05, ("checkpoint",), "interrupt_repair"),
    ]
    episodes = list(scenario.episodes)
    for episode in rng.sample(choices, rng.randint(0, 2)):
        episodes.insert(rng.randint(1, len(episodes)), episode)
    return replace(scenario, episodes=tuple(episodes))


def _add_background_work(scenario, rng):
    """Add milestones, a scheduled archive and local snapshots during uploads, with their faults."""
    options, episodes, added_faults = list(scenario.options), list(scenario.episodes), []
    if rng.random() < 0.5:
        options += ["--milestone-steps", str(rng.choice([5, 9, 16]))]
    if rng.random() < 0.6:
        scenario = replace(scenario, archive_seconds=rng.choice([0.5, 3.0]))
        archive_faults = [*["interrupt_archive_writer"] * 2, "interrupt_archive_store"]
        index = rng.randrange(len(episodes))
        faults = (rng.choice(archive_faults), *episodes[index].faults)
        episodes[index] = replace(episodes[index], faults=faults)
        added_faults.append((rng.choice(archive_faults),))
        added_faults += [("resume_from_scheduled_archive",)] * rng.choice([0, 1, 1, 2])
        added_faults += [("roll_back_job",)] * (rng.random() < 0.3)
    if scenario.has_local_snapshots and rng.random() < 0.6:
        added_faults.append(("kill_worker_during_overlap",))
    for faults in added_faults:
        episodes.insert(rng.randint(1, len(episodes)), Episode(0.05, faults))
    final_faults = scenario.final_faults
    if scenario.has_archive and "pause_machine_until_end" not in final_faults:
        final_faults += (rng.choice(archive_faults),)
    return replace(
        scenario, options=tuple(options), episodes=tuple(episodes), final_faults=final_faults
    )


def _enable_gating(scenario, rng):
    """Each fragment needs more than one credit, and the other ranks wait for a slow one."""
    workload, episodes = scenario.workload, list(scenario.episodes)
    workload = replace(
        workload,
        state_bytes=tuple(size + GATED_STATE_BYTES for size in workload.state_bytes),
        step_seconds=0.15,
        slow_rank=rng.randrange(workload.world_size),
    )
    for damage in (None, rng.choice(["corrupt_gated_source", "corrupt_incoming_files"])):
        episode = Episode(0.05, ("interrupt_gated_upload",), damage)
        episodes.insert(rng.randrange(1, 3), episode)
    rate = rng.choice([4e6, 12e6])
    return replace(
        scenario, workload=workload, episodes=tuple(episodes), gated_bytes_per_second=rate
    )
