import pytest

from stepmark.state import Origins, capture_state, restore_state

torch = pytest.importorskip("torch")


def create_state():
    model = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.Dropout(0.5))
    model.call_count = 0
    return {"model": model}


def test_scalar_attributes_of_modules_are_restored():
    state, restored = create_state(), create_state()
    origins = Origins(state)
    state["model"].call_count, state["model"][1].p = 7, 0.25
    capture = capture_state(state, None, origins)
    buffer = memoryview(bytearray(capture.size_bytes))
    capture.write_into(buffer, 1)
    restore_state(restored, buffer, 1)
    assert (restored["model"].call_count, restored["model"][1].p) == (7, 0.25)
