"""The harness rejects planted differences, wrong `changed_names` and wrong corrections."""

import subprocess
import sys

import pytest

from tests.programs.comparison import check_program, compare_runs
from tests.programs.program import read_program

PROGRAM = """
# refusal_names = ["is_resumed"]
import numpy as np
import stepmark

def train(worker):
    state, is_resumed = dict(weights=np.zeros(2)), worker.generation > 3
    dataset = stepmark.GeneratedDataset(np.copy, record_count=40, shard_count=1)
    for batch in worker.steps(state, stepmark.Loader(dataset, batch_size=1)):
        worker.emit(b"%d\\n" % batch.step)
        if batch.step == 39:
            {statement}
"""
NAMED_PROGRAM = """\
# changed_names = {changed_names}
# fault_steps = [2, 4, 8, 12]
def train(worker):
    state, total, count = [], 0, 0
    for step in worker.steps(state, range(40), process_local={process_local}):
        total, count = total + step, count + 1
        worker.emit(b"%d\\n" % (step == 39 and total))
"""
WRONG_CORRECTION = """\
--- a/planted.py
+++ b/planted.py
@@ -5 +5 @@
-    for step in worker.steps(state, range(40), process_local=[]):
+    for step in worker.steps(state, range(40), process_local=["count", "total"]):
"""


@pytest.mark.parametrize(
    ("statement", "expected_kind"),
    [
        ("state['weights'][0] = -0.0 if is_resumed else 0.0", "silently different"),
        ("worker.emit(b'x' * is_resumed)", "silently different"),
        ("np.save('result.npy', is_resumed)", "silently different"),
        ("worker.emit(is_resumed)", "wrongly refused"),
        ("raise KeyError('is_resumed')", "failed"),
    ],
)
def test_planted_difference_is_rejected(statement, expected_kind, tmp_path):
    path = tmp_path / "planted.py"
    path.write_text(PROGRAM.format(statement=statement))
    outcome = compare_runs(read_program(path), tmp_path)
    assert outcome.kind == expected_kind, outcome.detail
    assert not outcome.is_accepted


@pytest.mark.parametrize(
    ("changed_names", "process_local", "expected_outcome"),
    [
        (["total"], [], 'wrongly refused: ["count", "total"]'),
        (["count", "step", "total"], [], 'wrongly refused: ["count", "total"]'),
        (["count", "total"], ["count", "total"], "failed: no resume was refused"),
        (["count", "total"], [], "failed: the corrected program is silently different"),
    ],
    ids=["missing name", "extra name", "missing refusal", "wrong correction"],
)
def test_named_program_is_rejected(
    changed_names, process_local, expected_outcome, tmp_path, monkeypatch
):
    path = tmp_path / "planted.py"
    path.write_text(NAMED_PROGRAM.format(changed_names=changed_names, process_local=process_local))
    path.with_suffix(".patch").write_text(WRONG_CORRECTION)
    monkeypatch.setattr("tests.programs.program.PATCH_DIRECTORY", tmp_path)
    outcome = check_program(read_program(path), tmp_path)
    assert f"{outcome.kind}: {outcome.detail}".startswith(expected_outcome)
    assert not outcome.is_accepted


def test_command_checks_a_program_in_a_child_process(pytestconfig):
    command = [sys.executable, "-m", "tests.programs", "numpy_alternating_least_squares"]
    output = subprocess.check_output(command, cwd=pytestconfig.rootpath, text=True)
    assert output.splitlines()[-1] == "1 identical"
