"""A resumed job never continues after it has used text that its checkpoint omits."""

from pathlib import Path

TARGET = f"{Path(__file__).with_name('omitted_text_job.py')}:score_text"


def test_step_that_catches_the_error_of_omitted_text_fails(cluster):
    cluster.run(TARGET, workers=1, stop_at_step=2, exit_code=75)
    cluster.run(TARGET, workers=1, exit_code=1)
    assert 'add "state/sampler<attributes>/text" to process_local' in cluster.read_log()
    assert cluster.read_output() == b""
