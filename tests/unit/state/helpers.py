"""Snapshot helpers shared by the state tests."""

from stepmark.state import Origins, capture_state, restore_state


def take_snapshot(state, cursor=None, origins=None, *, fill=0xAA, thread_count=1):
    capture = capture_state(state, cursor, origins)
    buffer = memoryview(bytearray([fill]) * capture.size_bytes)
    capture.write_into(buffer, thread_count)
    return buffer


def restore_copy(state, target=None, origins=None):
    """Restore a snapshot of `state` into `target`, then overwrite the snapshot."""
    target = type(state)() if target is None else target
    buffer = take_snapshot(state, origins=origins)
    restore_state(target, buffer, 1)
    buffer[:] = b"\xff" * len(buffer)
    return target


def check_resume(create_job, *, snapshot_step=3, step_count=6):
    """Check that a fresh job and one that is ahead both continue like an uninterrupted one.

    `create_job` returns the state and a function that runs one step and returns a comparable value.
    """
    state, run_step = create_job()
    origins = Origins(state)
    for step in range(snapshot_step):
        run_step(step)
    buffer = take_snapshot(state, origins=origins)
    expected = [run_step(step) for step in range(snapshot_step, step_count)]
    for target, run_target_step in (create_job(), (state, run_step)):
        restore_state(target, buffer, 1)
        assert [run_target_step(step) for step in range(snapshot_step, step_count)] == expected
