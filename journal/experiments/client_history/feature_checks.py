"""The checks of metrics, logs, non-finite values, --stop-at-step, prestarted set-ups and backups.

Each function yields (check, event, detail) for each violation.
"""

import math

import xxhash

import model


def find_metric_step(event):
    """Return the commit that a reply of `metrics` shows, or None if it has no rows."""
    return event["periods"][0][-1][1] if event["periods"][0] else None


def expand_periods(periods):
    return [(step, generation) for first, stop, generation in periods for step in range(first, stop)]


def check_metrics(options, by_kind, restores, resets, expected):
    """Each step has one row on each of its ranks, from one generation, which only a reset may change."""
    # An import begins with a low generation, so a number may have been used with several worker counts.
    worker_counts, longest_rows = {}, {}
    for restore in restores:
        worker_counts.setdefault(restore["generation"], set()).add(restore["worker_count"])
    for event in (e for e in by_kind["metrics"] if e["code"] == 0):
        rows_by_rank = [expand_periods(periods) for periods in event["periods"]]
        rows = rows_by_rank[0]
        first_step = rows[0][0] if rows and options["old_cli"] else 0
        if [step for step, _ in rows] != list(range(first_step, first_step + len(rows))):
            yield "metrics_not_once", event, str(event["periods"][0])
            continue
        if first_step and all(r["step"] != first_step for r in restores):
            yield "metrics_not_once", event, f"the first row is of step {first_step}, at which no rank was restored"
        for rank, own_rows in enumerate(rows_by_rank):
            required = [row for row in rows if rank < min(worker_counts.get(row[1], {0}))]
            allowed = {row for row in rows if rank < max(worker_counts.get(row[1], {0}))}
            if own_rows != sorted(set(own_rows)) or not set(required) <= set(own_rows) <= allowed:
                yield "metrics_not_once", event, f"rank {rank}: {event['periods'][rank]}; rank 0: {event['periods'][0]}"
            data = b"".join(b"%d " % expected.get_metric(step, rank) for step, _ in own_rows)
            if xxhash.xxh3_64_hexdigest(data) != event["value_digests"][rank]:
                yield "metrics_content", event, f"rank {rank} differs from the model"
        reset_counts = {sum(e["end"] < event["start"] for e in resets), sum(e["start"] < event["end"] for e in resets)}
        if len(reset_counts) == 1 and (event["source"] == "cluster" or reset_counts == {0}):
            known = longest_rows.get(key := reset_counts.pop(), [])
            if known[: len(rows)] != rows[: len(known)]:
                yield "committed_step_replaced", event, str(event["periods"][0])
            longest_rows[key] = max(known, rows, key=len)


def check_logs(by_kind):
    """An entry's step is the one in progress when its text arrived, so it is not compared."""
    for event in (e for e in by_kind["logs"] if e["code"] == 0):
        if wrong := [line for line in event["lines"] if line[:2] != line[3:5]]:
            yield "log_label", event, f"{len(wrong)} lines, such as {wrong[0]}"
        if not by_kind["migration"] and len({tuple(line[3:]) for line in event["lines"]}) < len(event["lines"]):
            yield "log_line_repeated", event, ""
        if event.get("is_final") and not event["lines"]:
            yield "no_logs", event, event["source"]


def check_non_finite(options, by_kind, commits, resets, expected):
    """Rank 0 logs NaN, or the last rank adds infinity to a sum. The last checkpoint before that must be retained."""
    if not (first_step := options["non_finite_step"]):
        return
    name, allowed_origins = "loss" * (options["non_finite_kind"] == "metric"), []
    for count in {e["worker_count"] for e in by_kind["launch"]}:
        rank = 0 if name else count - 1
        ids = [row[2] for row in expected.list_step_rows(first_step, count) if row[1] == rank]
        allowed_origins.append([(first_step, rank, name, ids)])
    first_reset_time = min((e["start"] for e in resets), default=math.inf)
    for event in (e for e in by_kind["status"] if e["code"] == 0 and e["value"]["has_quorum"]):
        status = event["value"]
        if status["message"].startswith("importing"):
            continue
        origins = [(v["step"], v["rank"], v["name"], v.get("record_ids")) for v in status["non_finite"]]
        if origins not in (allowed_origins if status["committed_step"] > first_step else [[]]):
            yield "non_finite_origin", event, f"{origins} at the commit of step {status['committed_step']}"
    last_finite_step = max((s for e, s in commits if s <= first_step and e["end"] < first_reset_time), default=0)
    for event in (e for e in by_kind["checkpoints"] if e["code"] == 0 and e["value"]):
        if event["value"][-1]["step"] <= first_step or not last_finite_step:
            continue
        lowest_step = last_finite_step if event["end"] < first_reset_time else 0
        steps = range(lowest_step, first_step + 1)
        is_unpinned = any(e["step"] in steps and e["start"] < event["end"] for e in by_kind["unpin"])
        is_imported = any(e["start"] < event["end"] for e in by_kind["migration"]) and event["source"] == "cluster"
        if not (is_unpinned or is_imported or any(row["step"] in steps for row in event["value"])):
            yield "finite_checkpoint_lost", event, f"none of the steps {lowest_step} to {first_step}"


def check_stop_steps(by_kind, restores, commits):
    for launch in by_kind["stop_at_step"]:
        steps = [step for event, step in commits if event["end"] < launch["end"] and event["start"] > launch["start"]]
        if max(steps, default=0) > launch["step"]:
            yield "stop_step_passed", launch, f"step {max(steps)} after --stop-at-step {launch['step']}"
        following = next((r for r in restores if r["entry_time"] > launch["end"]), None)
        if following and following["step"] != launch["step"]:
            yield "stop_step_missed", launch, f"resumed at step {following['step']} instead of {launch['step']}"


def check_setups(by_kind, restores):
    """A generation that begins after a change of the set-up's file must not run with the old content."""
    for change in by_kind["setup_version"]:
        statuses = (e for e in by_kind["status"] if e["code"] == 0 and e["source"] == "cluster")
        status = next((e for e in statuses if e["start"] > change["end"] and e["value"]["has_quorum"]), None)
        for restore in restores if status else ():
            is_later = restore["entry_time"] > change["end"] and restore["generation"] > status["value"]["generation"]
            if is_later and restore["setup_version"] < change["version"]:
                yield "stale_setup", change, str(restore)


def check_disks(by_kind):
    for event in by_kind["old_disk"]:
        if event["backup_count"] != 1 or event["missing"]:
            yield "backup_incomplete", event, f"{event['backup_count']} backups lack {event['missing'][:5]}"
    for event in by_kind["backup"]:
        if not any(e["text"].startswith("old disk") and e["start"] < event["start"] for e in by_kind["fault"]):
            yield "needless_backup", event, f"machine {event['machine']}: {event['name']}"
    for event in by_kind["second_host"]:
        if not event["code"] or "second failure domain" not in " ".join(event["error"].split()):
            yield "second_host_accepted", event, event["error"][-300:]


def check_features(options, by_kind, restores, commits, resets, expected):
    yield from check_metrics(options, by_kind, restores, resets, expected)
    yield from check_logs(by_kind)
    yield from check_non_finite(options, by_kind, commits, resets, expected)
    yield from check_stop_steps(by_kind, restores, commits)
    yield from check_setups(by_kind, restores)
    yield from check_disks(by_kind)
    for event in (e for e in by_kind["metrics"] if e.get("is_final") and find_metric_step(e) != model.STEP_COUNT):
        yield "final_result", event, f"the metrics end at step {find_metric_step(event)}"
