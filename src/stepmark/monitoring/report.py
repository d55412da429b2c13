"""Renders a timeline as one HTML page that needs no network and no script."""

import datetime
import statistics
from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from html import escape
from importlib.resources import files

from rich import filesize

from stepmark.monitoring.chart import draw_timeline
from stepmark.protocol.non_finite import describe_non_finite
from stepmark.protocol.prestart import NOTABLE_SETUP_SECONDS
from stepmark.protocol.text import format_count
from stepmark.protocol.timeline import OUTAGE, RELAUNCH, STARTUP, Interruption, Losses, Timeline
from stepmark.quorum.non_finite import NonFiniteValue

MAX_LISTED_INTERRUPTIONS = 100
MAX_LISTED_ABORT_REASONS = 10
MAX_LISTED_RANKS = 16
MAX_MESSAGE_CHARACTERS = 4000
_SUMMARY_CHARACTERS = 140
_CAUSE_LABELS = {
    "lost": "lost node",
    "exit": "worker exit",
    "coordinator": "coordinator failover",
    "move": "move to faster machines",
    "trial": "trial restore",
    "milestone_retry": "aborted milestone",
    "outage": "dataset store outage",
}
_LOSS_COLUMNS = ("Detection", "Recovery", "Repeated steps", "Lost")


def render_report(
    timeline: Timeline,
    name: str,
    invalid_line_count: int = 0,
    dead_machines: Collection[str] = (),
    value_sections: dict[str, str] | None = None,
) -> str:
    """`value_sections` has the HTML about the job's own values, by title."""
    workers = format_count(timeline.workers, "worker")
    note = f"Started {_format_time(timeline.start_unix_time)} UTC with {workers}."
    if invalid_line_count:
        note += f" Torn or invalid lines ignored: {invalid_line_count}."
    sections = {
        **(value_sections or {}),
        "Timeline": draw_timeline(timeline)
        + "<p>No steps ran in the shaded periods. Downtime between launches is left out.</p>",
        "Lost time by cause": _render_losses(timeline) + _render_setup(timeline),
        "Failed machines": _render_machines(timeline, dead_machines),
        "Where the time goes": _render_delays(timeline) + _render_profile(timeline),
        "Checkpoints": _render_checkpoints(timeline),
        "Interruptions": _render_interruptions(timeline),
    }
    body = "".join(f"<h2>{title}</h2><section>{s}</section>\n" for title, s in sections.items())
    return f"""<!doctype html>
<html lang="en"><head><meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>Stepmark report: {escape(name)}</title>
<style>{files(__package__).joinpath("report.css").read_text()}</style></head>
<body><h1>Stepmark report: {escape(name)}</h1><p>{note}</p>
{_render_summary(timeline)}{_render_message(timeline.message)}
{body}</body></html>
"""


def render_non_finite(values: Iterable[NonFiniteValue]) -> str:
    texts = (describe_non_finite(value) for value in values)
    return "".join(f"<pre>{escape(text[0].upper() + text[1:])}.</pre>" for text in texts)


def _render_summary(timeline: Timeline) -> str:
    step = timeline.committed_step
    metrics = {
        "Outcome": timeline.state or "none yet",
        "Last commit": "none" if step is None else f"step {step:,}",
        "Active time": _format_seconds(timeline.active_seconds),
        "Lost time": _format_share(timeline.get_lost_seconds(), timeline),
        "Waiting for slow ranks": _format_share(sum(timeline.delay_seconds.values()), timeline),
        "Commits": f"{timeline.count_events('commit'):,}",
        "Failures": f"{timeline.count_events('failure'):,}",
        "Launches": f"{timeline.launch_count:,}",
    }
    items = (f"<div><dt>{k}</dt><dd>{escape(value)}</dd></div>" for k, value in metrics.items())
    return f"<dl>{''.join(items)}</dl>"


def _render_losses(timeline: Timeline) -> str:
    def render_cause(cause: str, count: object, cells: list[str], seconds: float) -> str:
        total = [_format_seconds(seconds), _format_share(seconds, timeline)]
        return _render_row([_CAUSE_LABELS.get(cause, cause), count, *cells, *total])

    by_cause = dict(timeline.losses_by_cause)
    startup = by_cause.pop(STARTUP)
    commit_count = f"{timeline.count_events('commit'):,}"
    if snapshot_count := timeline.count_events("snapshot"):
        commit_count += f" and {snapshot_count:,} local"
    rows = [render_cause("checkpoints", commit_count, [""] * 3, timeline.checkpoint_seconds)]
    for cause, losses in sorted(by_cause.items(), key=lambda item: -item[1].get_lost_seconds()):
        cells = _format_losses([losses])
        rows.append(render_cause(cause, losses.count, cells, losses.get_lost_seconds()))
    cells = _format_losses(by_cause.values())
    rows.append(render_cause("Total", "", cells, timeline.get_lost_seconds()))
    return _render_table(("Cause", "Count", *_LOSS_COLUMNS, "Of active time"), rows) + (
        f"<p>Not counted as lost: {_format_seconds(timeline.useful_seconds)} of useful steps, "
        f"{_format_seconds(startup.get_lost_seconds())} of startup, and "
        f"{_format_seconds(timeline.downtime_seconds)} of downtime between launches.</p>"
    )


def _render_setup(timeline: Timeline) -> str:
    if timeline.setup_seconds < NOTABLE_SETUP_SECONDS:
        return ""
    seconds = sum(
        min(losses.recovery_seconds, losses.count * timeline.setup_seconds)
        for cause, losses in timeline.losses_by_cause.items()
        if cause not in (STARTUP, RELAUNCH, OUTAGE)
    )
    return (
        f"<p>Each recovery repeats {_format_seconds(timeline.setup_seconds)} of set-up. "
        f"<code>--prestart</code> would have saved up to {_format_seconds(seconds)}.</p>"
    )


def _render_machines(timeline: Timeline, dead_machines: Collection[str]) -> str:
    rows = []
    for name, history in sorted(timeline.machines.items(), key=lambda item: -item[1].lost_seconds):
        counts = Counter(history.failure_counts)
        causes = ", ".join(f"{n} {_CAUSE_LABELS.get(c, c)}" for c, n in counts.most_common())
        states = ["dead"] if name in dead_machines else []
        if (seconds := history.quarantine_end_time - timeline.active_seconds) > 0:
            states.append(f"quarantined for {_format_seconds(seconds)}")
        failures = [f"{counts.total()} ({causes})", _format_time(history.last_failure_unix_time)]
        lost = _format_seconds(history.lost_seconds)
        rows.append(
            _render_row([name, ", ".join(states), *failures, history.quarantine_count, lost])
        )
    others = (name for name in dead_machines if name not in timeline.machines)
    rows += [_render_row([name, "dead", 0, "", 0, "0 s"]) for name in others]
    columns = ("Machine", "State", "Failures", "Last failure (UTC)", "Quarantines", "Lost")
    return _render_folded_table(columns, rows, "more machines") if rows else "<p>None.</p>"


def _render_delays(timeline: Timeline) -> str:
    delays = sorted(timeline.delay_seconds.items(), key=lambda item: item[1], reverse=True)
    rows = [
        _render_row([*key, _format_seconds(seconds), _format_share(seconds, timeline)])
        for key, seconds in delays[:MAX_LISTED_RANKS]
    ]
    if not rows:
        return ""
    return _render_table(("Slowest machine", "Rank", "Wait", "Of active time"), rows) + (
        "<p>The median rank waited this long for each. It is part of the time of the steps.</p>"
    )


def _render_profile(timeline: Timeline) -> str:
    if not timeline.rank_times:
        return "<p>The log has no times of ranks yet.</p>"
    columns, rows = ("Machine", "Rank", "Compute", "Input", "Exchange"), []
    for times in timeline.rank_times:
        phases = (times.compute_seconds, times.input_seconds, times.exchange_seconds)
        cells = (f"{seconds * 1000:,.1f} ms" for seconds in phases)
        rows.append(_render_row([times.machine, times.rank, *cells]))
    html = "<p>The mean step of each rank when last recorded, the slowest first:</p>"
    return html + _render_folded_table(columns, rows, "faster ranks")


def _render_checkpoints(timeline: Timeline) -> str:
    commits = timeline.commits
    if not commits:
        return "<p>No checkpoint was committed.</p>" + _render_aborts(timeline)
    series = {
        "Snapshot pause": ([c.pause_seconds for c in commits], _format_seconds),
        "Commit latency": ([c.latency_seconds for c in commits], _format_seconds),
        "Size": ([float(c.part_bytes) for c in commits], lambda size: filesize.decimal(int(size))),
    }
    rows = [
        _render_row([name, *map(format_value, (min(v), statistics.median(v), max(v)))])
        for name, (v, format_value) in series.items()
    ]
    table = _render_table(("Per commit", "Minimum", "Median", "Maximum"), rows)
    if len(commits) < timeline.count_events("commit"):
        table += f"<p>These figures are of a sample of {len(commits):,} commits.</p>"
    return table + _render_aborts(timeline)


def _render_aborts(timeline: Timeline) -> str:
    if not timeline.abort_counts:
        return ""
    reasons, total = Counter(timeline.abort_counts), timeline.count_events("abort")
    return f"<p>Aborted attempts: {total:,}. Most frequent reasons:</p>" + "".join(
        _render_message(f"{count} x {message}")
        for message, count in reasons.most_common(MAX_LISTED_ABORT_REASONS)
    )


def _render_interruptions(timeline: Timeline) -> str:
    by_loss = sorted(timeline.interruptions, key=Interruption.get_lost_seconds, reverse=True)
    rows = []
    for item in sorted(by_loss[:MAX_LISTED_INTERRUPTIONS], key=lambda item: item.start_time):
        cause = _CAUSE_LABELS.get(item.cause, item.cause)
        cells = [_format_time(item.unix_time), cause, item.generation, f"{item.step:,}"]
        lost = _format_seconds(item.get_lost_seconds())
        rows.append(_render_row([*cells, *_format_losses([item]), lost]))
        machines = item.machine_names and _render_message(f"on {item.machine_names}")
        if message := machines + _render_message("\n".join(item.messages)):
            rows.append(f'<tr class="detail"><td colspan="8">{message}</td></tr>')
    table = _render_table(("Time (UTC)", "Cause", "Generation", "Step", *_LOSS_COLUMNS), rows)
    listed_count = min(len(by_loss), MAX_LISTED_INTERRUPTIONS)
    if listed_count == (count := sum(item.count for item in timeline.losses_by_cause.values())):
        return table
    return f"<p>The {listed_count} longest of {count:,}.</p>{table}"


def _render_message(message: str) -> str:
    """A long message is folded. It keeps both ends, because a traceback ends with its error."""
    if len(message) > MAX_MESSAGE_CHARACTERS:
        half = MAX_MESSAGE_CHARACTERS // 2
        message = f"{message[:half]}\n[truncated; see the event log]\n{message[-half:]}"
    lines = message.strip().splitlines()
    if not lines:
        return ""
    text = f"<pre>{escape(message)}</pre>"
    if len(lines) == 1 and len(message) <= _SUMMARY_CHARACTERS:
        return text
    return f"<details><summary>{escape(lines[-1][:_SUMMARY_CHARACTERS])}</summary>{text}</details>"


def _render_folded_table(columns: Sequence[str], rows: Sequence[str], label: str) -> str:
    html = _render_table(columns, rows[:MAX_LISTED_RANKS])
    if others := rows[MAX_LISTED_RANKS:]:
        summary = f"<summary>{len(others):,} {label}</summary>"
        html += f"<details>{summary}{_render_table(columns, others)}</details>"
    return html


def _render_table(columns: Sequence[str], rows: Iterable[str]) -> str:
    return f"<table><thead>{_render_row(columns, 'th')}</thead>{''.join(rows)}</table>"


def _render_row(cells: Iterable[object], tag: str = "td") -> str:
    return f"<tr>{''.join(f'<{tag}>{escape(str(cell))}</{tag}>' for cell in cells)}</tr>\n"


def _format_losses(items: Collection[Losses]) -> list[str]:
    repeated = _format_seconds(sum(item.repeated_seconds for item in items))
    return [
        _format_seconds(sum(item.detection_seconds for item in items)),
        _format_seconds(sum(item.recovery_seconds for item in items)),
        f"{repeated} ({sum(item.repeated_steps for item in items):,})",
    ]


def _format_seconds(seconds: float) -> str:
    if seconds < 0.999:
        return f"{seconds * 1000:.3g} ms" if seconds >= 1e-5 else "0 s"
    if seconds < 120:
        return f"{seconds:.1f} s"
    return f"{seconds / 60:.1f} min" if seconds < 7200 else f"{seconds / 3600:.1f} h"


def _format_share(seconds: float, timeline: Timeline) -> str:
    return f"{seconds / (timeline.active_seconds or 1):.2%}"


def _format_time(unix_time: float) -> str:
    return f"{datetime.datetime.fromtimestamp(unix_time, datetime.UTC):%F %T}"
