"""--continue-after fails if EarlyStopping ended the job between two microbatches of an update.

--control validates every 4 batches in place of every 5, so that the stop follows a complete update.
"""

from harness import HAS_TRIGGER, LIGHTNING_SOURCE, Job, run_test

JOB_SOURCE = """

def train(worker):
    lightning.seed_everything(0)
    # No loss improves by min_delta, so the second validation stops the first launch.
    stopping = callbacks.EarlyStopping("validation_loss", min_delta=10, patience=1)
    interval = 5 if HAS_TRIGGER else 4
    trainer = create_trainer(
        worker, max_epochs=3, accumulate_grad_batches=4, val_check_interval=interval, callbacks=[stopping]
    )
    trainer.fit(Classifier(), *(data.DataLoader(create_points(48, seed), batch_size=4) for seed in (1, 2)))
    write_result(global_step=trainer.global_step)
"""


def test_continuation(directory):
    job = Job(directory / "job", LIGHTNING_SOURCE + JOB_SOURCE)
    job.require_exit_code(0, job.launch())
    stopped_step = job.read_result()["global_step"]
    final_step = job.log.rpartition("finished: step ")[2].partition("/")[0]
    print(f"the job has finished at step {final_step}, with global_step {stopped_step}; trigger: {HAS_TRIGGER}")
    if job.launch("--continue-after", final_step):
        return True, f"--continue-after {final_step} fails: {job.get_error()}"
    step = job.read_result()["global_step"]
    return step <= stopped_step, f"global_step went from {stopped_step} to {step}"


run_test(test_continuation)
