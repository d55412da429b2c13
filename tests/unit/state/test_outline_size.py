"""An outline embeds no packed container above MessagePack's size limit."""

from stepmark.state.codec import packing
from stepmark.state.snapshot.format import decode_structure
from stepmark.state.snapshot.outlines import decode_outline
from tests.unit.state.helpers import LocalWorker, take_snapshot


def test_initial_container_above_the_limit_is_outlined_by_item(monkeypatch):
    monkeypatch.setattr(packing, "MAX_INITIAL_BYTES", 1000, raising=False)
    structure = decode_structure(take_snapshot({"buffer": [b"record"] * 2000}))
    assert not decode_outline(structure.outlines[""]).items[0].packed

    def train(worker):
        worker.program = str(worker.generation)
        state = {"buffer": [[b"record"] for _ in range(2000)]}
        for step in worker.steps(state):
            state["buffer"][step].append(step)
        return state

    assert LocalWorker(4, [2], "", ["state"]).run_job(train) == LocalWorker(4).run_job(train)
