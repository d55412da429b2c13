"""show_history.py RUN_DIRECTORY [FIRST_SECOND LAST_SECOND]: prints requests, faults and coordinator events in time order."""  # noqa: E501

import json
import sys
from pathlib import Path

directory = Path(sys.argv[1])
first, last = map(float, sys.argv[2:4]) if len(sys.argv) > 2 else (0, 1e9)
events = [json.loads(line) for line in (directory / "history.jsonl").read_text().splitlines()]
origin, rows, previous = events[0]["start"], [], None
for event in events:
    fields = {
        key: value
        for key, value in event.items()
        if key not in ("kind", "start", "end", "outputs", "digests") and value not in ("", None, "cluster")
    }
    value = event.get("value")
    if event["kind"] == "status" and value:
        summary = (
            value["state"],
            value["message"],
            value["generation"],
            value["has_quorum"],
            value["redundancy"],
            value["nodes"],
            value["draining"],
            value["drained"],
        )
        if summary == previous:
            continue
        previous = summary
        fields["value"] = (
            f"{value['state']} {value['message']!r} g{value['generation']} step {value['step']}/{value['committed_step']} quorum={value['has_quorum']} "  # noqa: E501
            f"redundancy={value['redundancy']} {' '.join(value['nodes'])} {value['draining']} {value['drained']} {value['quarantined']}"  # noqa: E501
        )
    elif event["kind"] == "checkpoints" and value:
        fields["value"] = " ".join(f"{row['step']}{'p' * row['pinned']}{'m' * row['milestone']}" for row in value)
    rows.append(
        (
            event["end"],
            f"(from {event['start'] - origin:.1f}) {event['kind']} "
            + " ".join(f"{key}={value}" for key, value in fields.items()),
        )
    )
for path in (*directory.glob("m*/events.jsonl"), *directory.glob("events-*.jsonl")):
    for line in path.read_text().splitlines():
        event = json.loads(line) if line.endswith("}") and line.count('"event"') == 1 else {"event": "progress"}
        if event["event"] not in ("progress", "snapshot", "profile"):
            fields = {
                key: value
                for key, value in event.items()
                if key not in ("time", "event")
                and not key.endswith(("_seconds", "_bytes", "_id", "slow_machine_count"))
            }
            rows.append((event["time"], f"    [{path.parent.name}] {event['event']} {fields}"))
for seconds, text in sorted(rows):
    if first <= seconds - origin <= last:
        print(
            f"{seconds - origin:6.1f} {text.replace('10.213.0', '').replace(':21450', '').replace(chr(10), ' ')[:330]}"
        )
