"""The harness rejects programs that differ on purpose, after the last verified step."""

import pytest

from tests.programs.comparison import compare_runs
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
