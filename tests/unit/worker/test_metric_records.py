"""The records of worker.log in a rank's output stream, and their charts."""

import io
import json
import math
import re

import numpy as np
import pytest

from stepmark.errors import UsageError
from stepmark.monitoring.metric_charts import render_metrics
from stepmark.monitoring.metric_files import JsonLinesWriter
from stepmark.protocol.metric_records import (
    MARKER,
    MetricRecord,
    encode_record,
    iterate_emitted,
    iterate_records,
)
from stepmark.worker.metric_values import convert_metrics
from stepmark.worker.output import OutputBuffer

RECORD = MetricRecord(3, 1.5, {"loss": 0.25, "tokens": 2**60})


@pytest.mark.parametrize("emitted", [b"", b"line\n", MARKER, encode_record(RECORD, 7), MARKER * 9])
def test_emitted_bytes_are_never_taken_for_a_record(emitted):
    output = OutputBuffer(committed_size=1000)
    for _ in range(2):
        output.append_bytes(emitted)
        output.append_metrics(RECORD)
    output.append_bytes(emitted)
    data = memoryview(output.data)
    assert b"".join(iterate_emitted(data, 1000)) == 3 * emitted
    assert list(iterate_records(data, 1000)) == [RECORD, RECORD]


def test_numbers_of_any_type_are_converted():
    values = {"a": np.float16(0.5), "b": np.array([[7]]), "c": True, "d": 2**70}
    assert repr(convert_metrics(values)) == repr({"a": 0.5, "b": 7, "c": 1, "d": 2.0**70})


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ([1.0], "got list"),
        ({"a": "1.0"}, "'a' must be a real number, got str"),
        ({"a": None}, "got NoneType"),
        ({"a": np.complex64(1)}, "got complex"),
        ({"a": np.zeros(2)}, r"got shape \(2,\)"),
        ({1: 1.0}, "got 1"),
        ({"step": 1}, "rename"),
    ],
)
def test_other_values_are_refused(values, message):
    with pytest.raises(UsageError, match=message):
        convert_metrics(values)


def test_json_lines_keep_values_that_are_not_finite():
    JsonLinesWriter(stream := io.StringIO()).write_rows([(2, MetricRecord(0, 1, {"a": -math.inf}))])
    assert json.loads(stream.getvalue()) == {"step": 0, "rank": 2, "unix_time": 1, "a": -math.inf}


def test_chart_of_a_long_job_is_small_and_keeps_extremes():
    special = {777: 1e308, 778: -1e308, 40_000: math.nan}
    rows = ((0, MetricRecord(n, 0, {"<a>": special.get(n, 1.0)})) for n in range(50_000))
    html = render_metrics(rows, [0], False)
    assert len(html) < 20_000 and "<a>" not in html
    assert ">1e+308<" in html and ">-1e+308<" in html
    assert re.search(r'class="failures" d="M\d+ \d+v7"', html)
