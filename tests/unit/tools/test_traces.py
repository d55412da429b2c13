"""A step counts as compared only if every rank has traced it in both runs."""

import json

from stepmark.divergence.traces import count_common_steps


def write_trace(run_dir, rank, steps):
    path = run_dir / "trace" / f"rank-{rank}.jsonl"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(json.dumps({"step": step, "digests": {}}) + "\n" for step in steps))


def test_step_that_one_rank_has_not_traced_is_not_counted(tmp_path):
    run_dirs = [tmp_path / "reference", tmp_path / "faulty"]
    for run_dir in run_dirs:
        write_trace(run_dir, 0, range(5))
    write_trace(run_dirs[0], 1, range(4))
    assert count_common_steps(run_dirs, 2, 4) == 0
    write_trace(run_dirs[1], 1, [0, 1, 1, 3])
    assert count_common_steps(run_dirs, 2, 4) == 3
