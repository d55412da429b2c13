"""The generic digest: equal for equal values, different after any change, and never a crash."""

import collections
import copy
import subprocess
import sys
import threading

import numpy as np
import pytest
from hypothesis import given, seed, settings
from hypothesis import strategies as st

from stepmark.state.variables.digest import Digester


class Holder:
    """Its pickle omits the value."""

    def __init__(self, value):
        self.value = value

    def __getstate__(self):
        return {}

    def __deepcopy__(self, memo):
        return Holder(copy.deepcopy(self.value, memo))

    def __repr__(self):
        return f"Holder({self.value!r})"


SCALARS = st.sampled_from([None, False, 0, 0.0, -0.0, 1, 2**70, "", "0", "list", "\ud800", b""])
VALUES = st.recursive(
    SCALARS | st.lists(st.integers(0, 1), max_size=2).map(np.array),
    lambda values: (
        st.lists(values, max_size=2)
        | st.tuples(values)
        | st.dictionaries(SCALARS, values, max_size=2)
        | values.map(Holder)
    ),
    max_leaves=4,
)


def compute_digest(value):
    return Digester(lambda name: name == __name__).compute_digest(value)


@seed(0)
@settings(deadline=None)
@given(st.lists(VALUES, max_size=20))
def test_digests_are_equal_exactly_for_equal_values(values):
    pairs = {(repr(value), compute_digest(value)) for value in values + copy.deepcopy(values)}
    assert len(pairs) == len(dict(pairs)) == len({digest for _, digest in pairs})


def test_digest_is_equal_in_another_process():
    code = """
import argparse, collections, pathlib, random, numpy
from stepmark.state.variables.digest import Digester
class Local: pass
print(Digester(lambda name: name == "__main__").compute_digest([
    argparse.Namespace(path=pathlib.Path("a")), collections.deque([Local()]), lambda: 1, print,
    random.Random(1), numpy.random.default_rng(1), numpy.arange(9.0)[::2], numpy.float32(1),
]))
"""
    digests = {int(subprocess.check_output([sys.executable, "-c", code])) for _ in range(2)}
    assert len(digests) == 1


def test_change_at_the_end_of_a_deep_list_is_seen():
    root = innermost = []
    for _ in range(100_000):
        innermost.append(innermost := [])
    before = compute_digest(root)
    innermost.append(1)
    assert compute_digest(root) != before


def test_dict_that_a_thread_changes_is_read():
    table, stop = {index: [] for index in range(1000)}, threading.Event()

    def change_table():
        while not stop.is_set():
            table[max(table) + 1] = table.pop(min(table))

    thread = threading.Thread(target=change_table)
    thread.start()
    try:
        digests = set()
        while len(digests) < 20:
            digests.add(compute_digest(table))
    finally:
        stop.set()
        thread.join()
    assert compute_digest(table) == compute_digest(dict(table))


def test_tensors_of_every_kind_are_read():
    torch = pytest.importorskip("torch")
    freed, parameter = torch.ones(999), torch.nn.Parameter(torch.ones(2))
    tensors = [
        torch.ones(999),
        torch.ones(2, device="meta"),
        torch.eye(2).to_sparse(),
        parameter * 2,
    ]
    freed.untyped_storage().resize_(0)
    digests = [compute_digest(t) for t in (*tensors, freed, parameter, parameter.bfloat16())]
    parameter.sum().backward()
    assert len({*digests, compute_digest(parameter)}) == len(digests) + 1


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (None, 13059550625037133294),
        ([True, -1, 2**70, 0.5, 1j, "ü", b"a"], 14467413077373148769),
        ({"a": (1, [2]), 3: {4}}, 4829832234782289886),
        (np.arange(6, dtype="<i4").reshape(2, 3), 14352400651334480371),
        (collections.deque([1], 2), 16766965548991907751),
    ],
)
def test_digest_is_unchanged(value, expected):
    """Snapshots and cursors store these digests, so a change needs a migration."""
    assert Digester(lambda _: False).compute_digest(value) == expected
