"""Key paths, safetensors export and digests."""

import base64
import json
import random

import numpy as np
import pytest
import torch
from safetensors import safe_open

from stepmark.errors import UsageError
from stepmark.state import compute_state_digests, encode_safetensors, flatten_state, read_state
from tests.unit.state.helpers import restore_copy, take_snapshot


def create_state():
    return {
        "layers": [{"fc.weight": torch.arange(6).to(torch.bfloat16).reshape(2, 3).T}],
        "big_endian": np.arange(6, dtype=">i4").reshape(2, 3).T,
        "dates": np.array(["2020-01-01"], "M8[D]"),
        "__metadata__": np.array(1.5),
        "empty": (np.zeros((0, 2)), torch.zeros(0), {}, set()),
        "scalars": [3, float("nan"), "\ud800", b"\xff", np.float32(2), 2**20000, np.longdouble(1)],
        "generators": [np.random.default_rng(0), random.Random(0), torch.Generator()],
        "a/b": 1,
        "a": {"b": 2, 1: 3, "1": 4, (1, "x"): 5},
    }


def test_distinct_locations_have_distinct_paths():
    tree = {"a/b": 1, "a": {"b": 2, 0: 3, "0": 4, "": 5}, "a[0]": 6, "list": [7, []]}
    expected = ["['a/b']", "a/b", "a[0]", "a/0", "a['']", "['a[0]']", "list[0]", "list[1]"]
    assert list(flatten_state(tree)) == expected


def test_safetensors_file_holds_every_leaf(tmp_path):
    state = create_state()
    path = tmp_path / "state.safetensors"
    path.write_bytes(encode_safetensors(read_state(take_snapshot(state))))
    with safe_open(path, "pt") as file:
        metadata = {key: json.loads(text) for key, text in file.metadata().items()}
        assert len({*file.keys(), *metadata}) == len(flatten_state(state))
        assert torch.equal(file.get_tensor("layers[0]/fc.weight"), state["layers"][0]["fc.weight"])
        assert file.get_tensor("big_endian").tolist() == state["big_endian"].tolist()
        assert file.get_tensor("['__metadata__']").item() == 1.5
        dates = file.get_tensor("dates").numpy().view(metadata["dates"]["dtype"])
    assert dates == state["dates"]
    assert metadata["scalars[0]"] == 3
    assert metadata["scalars[3]"] == {"type": "bytes", "value": "/w=="}
    assert str(state["generators"][0].bit_generator.state["state"]["state"]) in str(metadata)


def test_live_object_cannot_be_exported():
    with pytest.raises(UsageError, match="'model'"):
        encode_safetensors({"model": torch.nn.ReLU()})


def test_digests_have_the_flattened_paths_and_survive_a_restore():
    state = create_state()
    digests = compute_state_digests(state)
    assert list(digests) == list(flatten_state(state))
    assert compute_state_digests(restore_copy(state)) == digests


def test_digests_change_only_at_the_changed_keys():
    state = create_state() | {"model": torch.nn.Linear(1, 1)}
    before = compute_state_digests(state)
    state["big_endian"] = np.ascontiguousarray(state["big_endian"])
    state["layers"][0]["fc.weight"][1, 1] += 1
    state["generators"][0].random()
    state["scalars"][0] = 3.0
    state["model"].eval()
    changed = [key for key, digest in compute_state_digests(state).items() if digest != before[key]]
    expected = ["layers[0]/fc.weight", "scalars[0]", "generators[0]", "model<runtime>/training['']"]
    assert changed == expected


def test_digests_of_large_arrays_depend_on_neither_threads_nor_memory_order():
    matrix = np.random.default_rng(0).random((1100, 1000))
    expected = compute_state_digests([matrix])
    assert compute_state_digests([matrix.copy()], 3) == expected
    assert compute_state_digests([np.asfortranarray(matrix)], 2) == expected
    matrix[-1, -1] += 1
    assert compute_state_digests([matrix], 3) != expected


def test_excluded_path_excludes_only_itself_and_all_below_it():
    state = {"time": {"start": 1.0}, "times": 2.0, "log": [1, [2]]}
    assert list(compute_state_digests(state, 1, ["time", "log[1]"])) == ["times", "log[0]"]


def test_values_that_exceed_the_header_are_one_tensor(tmp_path):
    data = np.random.default_rng(0).bytes(80_000_000)
    state = {"buffer": data, "weights": np.arange(3), "step": 7, "<metadata>": 1}
    (path := tmp_path / "state.safetensors").write_bytes(encode_safetensors(state, {"a": "b"}))
    with safe_open(path, "np") as file:
        assert file.metadata() == {"a": "b"}
        assert file.get_tensor("weights").tolist() == [0, 1, 2]
        metadata = json.loads(file.get_tensor("<metadata>").tobytes())
    path.unlink()
    values = {name: json.loads(text) for name, text in metadata.items()}
    assert (base64.b64decode(values.pop("buffer")["value"]) == data) is True
    assert values == {"step": 7, "['<metadata>']": 1}


def test_key_whose_arrays_exceed_the_header_is_named():
    state = {"rows": {f"{index:0>1000000}": np.zeros(1) for index in range(101)}, "w": np.zeros(1)}
    with pytest.raises(UsageError, match="key 'rows': with its 101 arrays"):
        encode_safetensors(state)
