from stepmark.quorum.record import MAX_RECORDED_LEADERS, ArchiveState


def add_leaders(state, first_launch_id, count):
    sequence = max(state.version_vector.values(), default=0)
    for index in range(count):
        state = state.add_write(first_launch_id + index, sequence + 1 + index)
    return state


def test_full_vector_still_tells_its_history_from_that_of_a_copy():
    earlier = add_leaders(ArchiveState(), 1, MAX_RECORDED_LEADERS)
    later, copy = add_leaders(earlier, 10_000, 500), add_leaders(earlier, 20_000, 1)
    assert len(later.version_vector) == MAX_RECORDED_LEADERS
    assert later.is_descendant_of(earlier) and later.is_descendant_of(ArchiveState())
    assert not (later.is_descendant_of(copy) or earlier.is_descendant_of(later))


def test_state_whose_newest_leader_was_dropped_counts_as_another_history():
    earlier = add_leaders(ArchiveState(), 1, 3)
    assert add_leaders(earlier, 10_000, MAX_RECORDED_LEADERS - 1).is_descendant_of(earlier)
    assert not add_leaders(earlier, 10_000, MAX_RECORDED_LEADERS).is_descendant_of(earlier)
