from stepmark.bench import demo
from stepmark.bench.local_run import LocalRun
from stepmark.protocol.control import JobStatus


def test_demo_goes_on_after_a_skipped_checkpoint(tmp_path, monkeypatch):
    monkeypatch.setattr(demo, "COMMIT_WAIT_SECONDS", 0.0)
    run = LocalRun(tmp_path, demo.SPEC, demo.JOB)
    run.status = JobStatus(state="running", generation=1, step=27, committed_step=20)
    assert demo._wait_at_gate(run, 27).committed_step == 20
