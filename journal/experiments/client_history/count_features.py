"""count_features.py RUN_DIRECTORY ...: counts how often each feature really occurred in recorded histories."""

import collections
import re
import sys
from pathlib import Path

import model
from checker import load_lines

PHASE_STARTS = [sum(model.PHASE_STEP_COUNTS[:index]) for index in range(1, len(model.PHASE_STEP_COUNTS))]


def list_occurrences(directory):
    events, restores = load_lines(directory / "history.jsonl"), load_lines(directory / "restores.jsonl")
    features = events[0].get("features", [])
    yield "runs"
    yield from (f"runs with {feature}" for feature in features)
    yield f"runs on {events[0]['layout']}"
    yield from [f"runs with a non-finite {events[0]['non_finite_kind']}"] * ("non_finite" in features)
    idle_times = {}
    for event in events:
        kind, is_success = event["kind"], event.get("code", 0) == 0
        yield from ["requests"] * ("source" in event)
        if kind == "episode":
            yield f"episode {event['name']}"
        elif kind == "fault":
            yield "faults"
            if match := re.match(
                r"during adoption: \w+|\w+ snapshot file|(kill|pause)(?= [1-9]\d* tracers)", event["text"]
            ):
                yield f"fault {match[0]}{' tracers' * bool(match[1])}"
        elif kind in ("metrics", "logs", "rollback", "migration", "upgrade", "resize", "drain") and is_success:
            yield f"successful {kind}"
        elif kind in ("manifest", "backup", "old_disk", "second_host", "stop_at_step", "setup_version"):
            yield kind
        elif kind == "status" and event["value"]:
            for pid in event["value"].get("idle_agent_pids", ()) if event["value"]["state"] == "running" else ():
                idle_times.setdefault(pid, event["end"])
            yield from ["status with extra agents"] * bool(event["value"].get("extra_agents"))
            yield from ["status with a non-finite value"] * bool(event["value"].get("non_finite"))
    paths = [*directory.glob("events-*.jsonl"), *directory.glob("m*/events.jsonl")]
    for event in {str(event): event for path in paths for event in load_lines(path)}.values():
        if event["event"] == "commit":
            yield from (
                f"commit with {key}" for key in ("step", "adopted", "on_demand", "gated_bytes") if event.get(key)
            )
        elif event["event"] == "adoption":
            yield event["event"]
        elif event["event"] == "adoption_skipped":
            yield "adoption_skipped: " + re.sub(r"[\d.]+", "N", event["message"])
    for restore in restores:
        yield "restored ranks"
        if idle_times.get(restore["parent_pid"], float("inf")) < restore["call_time"]:
            del idle_times[restore["parent_pid"]]
            yield "restored ranks on an idle extra agent"
        yield from ["prestarted ranks"] * (restore["entry_time"] - restore.get("call_time", float("inf")) > 1)
        yield from ["restored ranks with snapshots on the disk"] * ("disk_snapshots" in features)
        if "phases" in features and restore["step"] >= PHASE_STARTS[0]:
            yield f"restored ranks {'at a boundary' if restore['step'] in PHASE_STARTS else 'in a later phase'}"
    for load in (load for path in directory.glob("file_loads.jsonl") for load in load_lines(path)):
        yield "snapshot file loaded" if load["is_loaded"] else f"snapshot file refused: {load['error']}"
    for path in directory.glob("m*/logs/*.log"):
        yield from re.findall(r"memory is (?:no longer )?short", path.read_text(errors="replace"))
        for reason in re.findall(r"prestart: discarded: (.*)", path.read_text(errors="replace")):
            yield "discarded: " + re.sub(r"\d+", "N", reason.replace(str(directory), "."))[:100]


if __name__ == "__main__":
    counts = collections.Counter(name for path in sys.argv[1:] for name in list_occurrences(Path(path).resolve()))
    for name, count in sorted(counts.items()):
        print(f"{count:6} {name}")
