"""Draws logged values as inline SVG. Neither its size nor the memory grows with the steps."""

import math
from collections.abc import Collection
from dataclasses import dataclass
from html import escape

from stepmark.monitoring.chart import draw_text, list_ticks
from stepmark.monitoring.metric_files import Rows
from stepmark.protocol.text import format_count

MAX_READ_BYTES = 1 << 30
"""A report reads the output of the first ranks up to this size, because it holds the metrics."""
MAX_CHARTS = 40
MAX_BUCKETS = 400
WIDTH, LEFT, RIGHT, TOP, BOTTOM = 480, 76, 450, 10, 170


@dataclass(slots=True)
class _Bucket:
    minimum: float = math.inf
    maximum: float = -math.inf
    mean: float = 0.0
    count: int = 0
    has_non_finite: bool = False

    def add_values(self, minimum: float, maximum: float, mean: float, count: int) -> None:
        self.minimum, self.maximum = min(self.minimum, minimum), max(self.maximum, maximum)
        self.count += count
        share = count / (self.count or 1)
        self.mean = self.mean * (1 - share) + mean * share


class _Series:
    """Buckets of `width` steps. The width doubles whenever a step lies beyond the last bucket."""

    def __init__(self) -> None:
        self.width, self.last_step = 1, 0
        self.buckets: dict[int, _Bucket] = {}

    def add_value(self, step: int, value: float) -> None:
        while step >= self.width * MAX_BUCKETS:
            self._merge_buckets()
        if (bucket := self.buckets.get(step // self.width)) is None:
            bucket = self.buckets[step // self.width] = _Bucket()
        self.last_step = max(self.last_step, step)
        if math.isfinite(value):
            bucket.add_values(value, value, value, 1)
        else:
            bucket.has_non_finite = True

    def _merge_buckets(self) -> None:
        earlier, self.buckets, self.width = self.buckets, {}, 2 * self.width
        for index, bucket in earlier.items():
            merged = self.buckets.setdefault(index // 2, _Bucket())
            merged.add_values(bucket.minimum, bucket.maximum, bucket.mean, bucket.count)
            merged.has_non_finite |= bucket.has_non_finite


def render_metrics(rows: Rows, ranks: Collection[int], has_more_ranks: bool) -> str:
    """Return an empty string if the job has logged nothing."""
    series: dict[str, _Series] = {}
    has_more_names = False
    for _, record in rows:
        for name, value in record.values.items():
            if name not in series and len(series) < MAX_CHARTS:
                series[name] = _Series()
            if name in series:
                series[name].add_value(record.step, value)
            else:
                has_more_names = True
    notes = []
    if series:
        notes.append(
            "By step: the mean and the range over ranks and neighbouring steps. A red mark is a "
            "value that is not finite."
        )
    if has_more_ranks:
        notes.append(f"The output is large, so only {format_count(len(ranks), 'rank')} were read.")
    if has_more_names:
        notes.append(f"Only the first {MAX_CHARTS} names are drawn.")
    if has_more_ranks or has_more_names:
        notes.append("<code>stepmark metrics --format csv</code> writes all values.")
    figures = "".join(
        f"<figure><figcaption>{escape(name)}</figcaption>{_draw_series(name, values)}</figure>"
        for name, values in series.items()
    )
    return f'<div class="charts">{figures}</div><p>{" ".join(notes)}</p>' if notes else ""


def _draw_series(name: str, series: _Series) -> str:
    last_step = max(series.last_step, 8)
    finite = sorted((index, b) for index, b in series.buckets.items() if b.count)
    low = min((bucket.minimum for _, bucket in finite), default=0.0)
    high = max((bucket.maximum for _, bucket in finite), default=0.0)

    def get_x(step: float) -> int:
        return round(LEFT + (RIGHT - LEFT) * step / last_step)

    def get_y(value: float) -> int:
        span = high / 2 - low / 2  # The whole difference may overflow.
        return round(BOTTOM - (BOTTOM - TOP) * ((value / 2 - low / 2) / span if span else 0.5))

    shapes = []
    for value in dict.fromkeys([low, low / 2 + high / 2, high] if finite else ()):
        shapes.append(f'<path class="grid" d="M{LEFT} {get_y(value)}H{RIGHT}"/>')
        shapes.append(draw_text(LEFT - 8, get_y(value) + 4, f"{value:.4g}", "end"))
    for step in list_ticks(last_step, covers_limit=False)[::2]:
        shapes.append(draw_text(get_x(step), BOTTOM + 20, f"{step:,.0f}", "middle"))
    columns = [(get_x(index * series.width), bucket) for index, bucket in finite]
    outline = [f"{x},{get_y(b.maximum)}" for x, b in columns]
    outline += [f"{x},{get_y(b.minimum)}" for x, b in reversed(columns)]
    means = [f"{x},{get_y(bucket.mean)}" for x, bucket in columns]
    if len(columns) == 1:
        means.append(f"{columns[0][0] + 3},{get_y(columns[0][1].mean)}")
    marks = (get_x(i * series.width) for i, b in series.buckets.items() if b.has_non_finite)
    shapes += [
        f'<polygon class="range" points="{" ".join(outline)}"/>',
        f'<polyline class="steps" points="{" ".join(means)}"/>',
        f'<path class="failures" d="{"".join(f"M{x} {BOTTOM}v7" for x in sorted(set(marks)))}"/>',
    ]
    return (
        f'<svg viewBox="0 0 {WIDTH} {BOTTOM + 28}" role="img" '
        f'aria-label="{escape(name)} by step">{"".join(shapes)}</svg>'
    )
