"""Draws a timeline as inline SVG. Its size does not grow with the count of events."""

import math
from collections.abc import Iterable
from html import escape

from stepmark.protocol.timeline import RELAUNCH, Timeline

WIDTH = 960
LEFT, RIGHT, TOP, BOTTOM = 84, 940, 24, 250
ROW_HEIGHT = 20
_TIME_UNITS = (("days", 86400), ("hours", 3600), ("minutes", 60), ("seconds", 1))


def draw_timeline(timeline: Timeline) -> str:
    duration = max(timeline.active_seconds, 1e-3)
    step_ticks = list_ticks(max(5, *(step for _, step in timeline.points)), covers_limit=True)

    def get_x(time: float) -> int:
        return round(LEFT + (RIGHT - LEFT) * time / duration)

    def get_y(step: float) -> int:
        return round(BOTTOM - (BOTTOM - TOP) * step / step_ticks[-1])

    shapes = [draw_text(LEFT - 8, TOP - 12, "step", "end")]
    for step in step_ticks:
        shapes.append(f'<path class="grid" d="M{LEFT} {get_y(step)}H{RIGHT}"/>')
        shapes.append(draw_text(LEFT - 8, get_y(step) + 4, f"{step:,.0f}", "end"))
    bands = {get_x(item.start_time): item for item in timeline.interruptions}
    for x, item in bands.items():
        width = get_x(item.start_time + item.detection_seconds + item.recovery_seconds) - x
        title = escape(f"{item.cause[:40]} at step {item.step}")
        shapes.append(
            f'<rect class="band" x="{x}" y="{TOP}" width="{max(1, width)}" '
            f'height="{BOTTOM - TOP}"><title>{title}</title></rect>'
        )
    points = dict.fromkeys(f"{get_x(time)},{get_y(step)}" for time, step in timeline.points)
    shapes.append(f'<polyline class="steps" points="{" ".join(points)}"/>')
    rows: dict[str, Iterable[float]] = {
        "commits": (commit.time for commit in timeline.commits),
        "aborts": timeline.abort_times,
        "failures": timeline.failure_times,
        "relaunches": (i.start_time for i in timeline.interruptions if i.cause == RELAUNCH),
    }
    y = BOTTOM + 10
    for name, times in rows.items():
        marks = "".join(f"M{x} {y}v14" for x in sorted(set(map(get_x, times))))
        shapes.append(f'<path class="grid" d="M{LEFT} {y + 7}H{RIGHT}"/>')
        shapes.append(f'<path class="{name}" d="{marks}"/>')
        shapes.append(draw_text(LEFT - 8, y + 11, name, "end"))
        y += ROW_HEIGHT
    unit, seconds = next(u for u in _TIME_UNITS if duration >= 4 * u[1] or u[1] == 1)
    for tick in list_ticks(duration / seconds, covers_limit=False):
        shapes.append(draw_text(get_x(tick * seconds), y + 12, f"{tick:g}", "middle"))
    shapes.append(draw_text((LEFT + RIGHT) // 2, y + 32, f"active time ({unit})", "middle"))
    return (
        f'<svg viewBox="0 0 {WIDTH} {y + 40}" role="img" '
        f'aria-label="Steps, commits and failures over time">{"".join(shapes)}</svg>'
    )


def list_ticks(limit: float, covers_limit: bool) -> list[float]:
    """Return at most 9 multiples of 1, 2 or 5 times a power of 10, from 0."""
    power = 10.0 ** math.floor(math.log10(limit / 8))
    interval = next(factor * power for factor in (1, 2, 5, 10) if 8 * factor * power >= limit)
    count = math.ceil(limit / interval) if covers_limit else math.floor(limit / interval)
    return [index * interval for index in range(count + 1)]


def draw_text(x: int, y: int, text: str, anchor: str) -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}">{text}</text>'
