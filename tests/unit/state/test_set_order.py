"""A restored set iterates, pops and grows like the one that was saved."""

import random
import sys

import pytest

from stepmark.state import compute_state_digests, read_state
from stepmark.state.codec.containers import build_collection
from stepmark.state.codec.set_layout import encode_layout
from tests.unit.state.helpers import check_resume, take_snapshot


@pytest.mark.parametrize("change_count", [0, 1, 30, 1500])
@pytest.mark.parametrize("create_member", [int, str, lambda number: (number, "key")])
def test_set_continues_in_the_same_order(create_member, change_count):
    def create_job():
        members = set()
        state = {"members": members, "frozen": frozenset()}

        def run_step(step):
            generator, observed = random.Random(step), [list(state["frozen"]), list(members)]
            for _ in range(change_count):
                members.update(create_member(generator.randrange(10**5)) for _ in range(2))
                observed.append(members.pop())
            state["frozen"] = frozenset(members)
            return observed

        return state, run_step

    check_resume(create_job)


def test_members_with_other_hashes_are_still_found():
    saved = set(range(20))
    members = [number + 100 for number in range(20)]
    reference_count = sys.getrefcount(members[0])
    restored = build_collection("set", members, encode_layout(saved, sorted(saved)), None)
    assert all(member in restored for member in members) and len(restored) == 20
    del restored
    final_count = sys.getrefcount(members[0])
    assert final_count == reference_count


def test_digest_ignores_the_order():
    first, second = {0, 8}, set()
    second.update([8, 0])
    assert list(first) != list(second)
    assert compute_state_digests([first]) == compute_state_digests([second])
    assert list(read_state(take_snapshot([second]))[0]) == list(second)
