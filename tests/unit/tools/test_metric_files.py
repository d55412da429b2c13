"""What other programs make of the files of `stepmark metrics`."""

import csv
import io
from types import SimpleNamespace

import pytest

from stepmark.cli.metrics import _serve_prometheus
from stepmark.monitoring.metric_files import CsvWriter, TensorBoardWriter
from stepmark.protocol.control import JobStatus
from stepmark.protocol.metric_records import MetricRecord
from stepmark.reader.job import UnreachableError


def create_rows(rank, step_count, names=("loss",)):
    values = dict.fromkeys(names, -0.5)
    return [(rank, MetricRecord(step=s, unix_time=1.0, values=values)) for s in range(step_count)]


def test_csv_names_are_text_for_a_spreadsheet():
    names = ["=6*7", "-elbo", "+1-shot", "@10", " =1", "'a", "top-1"]
    CsvWriter(stream := io.StringIO()).write_rows(create_rows(0, 1, names))
    rows = list(csv.DictReader(io.StringIO(stream.getvalue())))
    assert [row["name"] for row in rows] == [*(f"'{name}" for name in names[:-1]), "top-1"]
    assert {row["value"] for row in rows} == {"-0.5"}


def test_running_tensorboard_discards_rolled_back_points(tmp_path):
    module = pytest.importorskip("tensorboard.backend.event_processing.plugin_event_accumulator")
    TensorBoardWriter(tmp_path).write_rows(create_rows(0, 20) + create_rows(1, 20))
    runs = [module.EventAccumulator(str(tmp_path / f"rank-{rank}")).Reload() for rank in (0, 1)]
    assert [len(run.Tensors("loss")) for run in runs] == [20, 20]
    TensorBoardWriter(tmp_path).write_rows(create_rows(0, 10))
    steps = [[event.step for event in run.Reload().Tensors("loss")] for run in runs]
    assert steps == [list(range(10)), []]


def test_prometheus_does_not_take_the_state_of_a_slow_leaders_standby():
    status = JobStatus(state="starting", hears_leader=True)
    job = SimpleNamespace(get_status=lambda: status, local_dir=None)
    with pytest.raises(UnreachableError, match="leader has not answered"):
        _serve_prometheus(job, None, None, "")


@pytest.mark.parametrize("generation", [0, 3])
def test_prometheus_has_only_the_state_without_a_leader(generation, capsys):
    status = JobStatus(state="waiting", generation=generation)
    _serve_prometheus(SimpleNamespace(get_status=lambda: status, local_dir=None), None, None, "")
    lines = capsys.readouterr().out.splitlines()
    names = {line.split()[0].partition("{")[0] for line in lines if not line.startswith("#")}
    assert names == {"stepmark_up", "stepmark_state"}
    assert 'stepmark_state{state="waiting"} 1.0' in lines
