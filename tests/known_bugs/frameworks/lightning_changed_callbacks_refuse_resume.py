"""With --allow-change args, a Lightning job still cannot resume after one callback was added or removed.

One resume adds a LearningRateMonitor beside two ModelCheckpoints. The other removes EarlyStopping.
--control changes the argument, but keeps the callbacks.
"""

from harness import LIGHTNING_SOURCE, STOPPED_EXIT_CODE, Job, run_test

JOB_SOURCE = """

def train(worker):
    lightning.seed_everything(0)
    change = worker.args[0] if HAS_TRIGGER else "none"
    first = callbacks.EarlyStopping("validation_loss", patience=10)
    others = [callbacks.ModelCheckpoint(filename="best", monitor="validation_loss")]
    if change == "remove":
        first = callbacks.LearningRateMonitor()
    if change == "add":
        others.append(callbacks.LearningRateMonitor())
    others.append(callbacks.ModelCheckpoint(filename="newest"))
    trainer = create_trainer(worker, max_epochs=3, callbacks=[first, *others])
    trainer.fit(Classifier(), *(data.DataLoader(create_points(24, seed), batch_size=4) for seed in (1, 2)))
"""


def test_changes(directory):
    faults = []
    for change in ("add", "remove"):
        job = Job(directory / change, LIGHTNING_SOURCE + JOB_SOURCE)
        job.require_exit_code(STOPPED_EXIT_CODE, job.launch("--stop-at-step", 8, "--", "none"))
        if job.launch("--allow-change", "args", "--allow-change", "state", "--", change):
            faults.append(f"{change}: {job.get_error()[:170]}")
    return bool(faults), "; ".join(faults) or "both resumes finish"


run_test(test_changes)
