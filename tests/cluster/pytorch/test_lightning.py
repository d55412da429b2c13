"""Lightning's Trainer through kills, against runs without faults and against Lightning alone."""

import difflib
import json
import os
import runpy
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path
from unittest.mock import Mock

import pytest

from stepmark import UsageError, Worker
from tests.cluster.harness import FRAMEWORK_TIMEOUT_SECONDS, read_command_output, run_command
from tests.cluster.pytorch.gates import REPOSITORY
from tests.cluster.pytorch.local_loop import LocalLoop
from tests.ports import allocate_port_ranges

pytestmark = pytest.mark.skipif(not find_spec("lightning"), reason="needs lightning")
JOBS = REPOSITORY / "tests/cluster/pytorch/lightning_jobs.py"
EXAMPLES = REPOSITORY / "examples/lightning"
OPTIONS = {
    "storage_nodes": 3,
    "checkpoint_seconds": 3600,
    "step_timeout": 3600,
    "no_trial_restore": True,
}


def remove_clocks(rows):
    ignored = ("clock", "step", "rank", "unix_time")
    rows = [{name: value for name, value in row.items() if name not in ignored} for row in rows]
    return list(filter(None, rows))


def run_job(cluster, workers, kills=(), **settings):
    """Return the job's result, and what it has logged."""
    (directory := cluster.run_dir.with_suffix(".files")).mkdir()
    argument = json.dumps(settings | {"directory": str(directory), "kills": kills})
    cluster.start(f"{JOBS}:train", argument, workers=workers, restart_limit=100, **OPTIONS)
    cluster.wait(timeout=FRAMEWORK_TIMEOUT_SECONDS)
    failures = [event["ranks"] for event in cluster.read_events("failure")]
    assert failures == [[rank] for _, rank in kills]
    assert len(list(directory.glob("prepared-*"))) == workers
    lines = read_command_output("metrics", "--format", "jsonl", "--dir", cluster.run_dir)
    rows = remove_clocks(map(json.loads, lines.splitlines()))
    return json.loads((directory / "result.json").read_text()), rows


def run_lightning_alone(directory, workers, **settings):
    directory.mkdir()
    argument = json.dumps(settings | {"directory": str(directory), "workers": workers})
    environment = os.environ | {
        "OMP_NUM_THREADS": "1",
        "MASTER_PORT": str(allocate_port_ranges(1, 1)[0]),
        "GLOO_SOCKET_IFNAME": "lo",
    }
    command = [sys.executable, JOBS, argument]
    subprocess.run(command, check=True, timeout=FRAMEWORK_TIMEOUT_SECONDS, env=environment)
    rows = remove_clocks(json.loads((directory / "metrics.json").read_text()))
    return json.loads((directory / "result.json").read_text()), rows


ACCUMULATION = {"accumulate_grad_batches": 2}


def test_job_with_kills_equals_lightning_alone(cluster, tmp_path):
    """A sum of two terms has one order, and the job has no global draws. An epoch has 4 steps."""
    settings = {"stop_after": 2, "trainer": ACCUMULATION | {"max_epochs": 5}}
    result, rows = run_job(cluster, 2, [[7, 1]], **settings)
    assert (result, rows) == run_lightning_alone(tmp_path / "plain", 2, **settings)
    assert result["counters"] == [12, 3, 2]
    assert [row["epoch"] for row in rows if "loss_epoch" in row] == [0, 1, 2]


def test_random_job_on_three_ranks_is_exact_after_a_kill(create_cluster):
    settings = {"noise": 0.1, "loader_processes": 1, "trainer": ACCUMULATION}
    expected = run_job(create_cluster("clean"), 3, **settings)
    assert run_job(create_cluster(), 3, [[5, 2]], **settings) == expected


def test_example_exports_its_weights(cluster, tmp_path, monkeypatch):
    from safetensors.torch import load_file

    plain, port = ((EXAMPLES / name).read_text() for name in ("trainer_plain.py", "trainer.py"))
    changes = difflib.ndiff(plain.splitlines(), port.splitlines())
    assert sum(line.startswith("+ ") and line != "+ " for line in changes) <= 5
    monkeypatch.chdir(tmp_path)
    cluster.run(f"{EXAMPLES}/trainer.py:train", workers=1, **OPTIONS)
    run_command("export", tmp_path / "trained", "--weights", "model", "--dir", cluster.run_dir)
    weights = load_file(tmp_path / "trained/model.safetensors")
    digest = runpy.run_path(EXAMPLES / "common.py")["compute_digest"](weights)
    assert f"FINAL step 96 {digest}" in cluster.read_log()


def test_job_continues_after_a_stop_inside_an_update_with_other_callbacks(
    create_cluster, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    target, result = f"{JOBS.with_name('lightning_early_stop.py')}:train", tmp_path / "result"
    create_cluster("clean").run(target, "continue", workers=1, **OPTIONS)
    expected, cluster = result.read_text(), create_cluster()
    cluster.run(target, "stop", workers=1, **OPTIONS)
    assert result.read_text().startswith("2 ")
    changes = ["args", "state:callbacks/EarlyStopping"]
    cluster.run(target, "continue", workers=1, continue_after=3, allow_change=changes, **OPTIONS)
    assert result.read_text() == expected


@pytest.mark.skipif(not find_spec("transformers"), reason="needs transformers")
@pytest.mark.parametrize(
    ("batch_type", "update_count"),
    [
        pytest.param(
            "encoding",
            3,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="lightning_continuation_lacks_batches"
            ),
        ),
        ("dict", 2),
    ],
)
def test_continued_job_applies_every_update(
    cluster, tmp_path, monkeypatch, batch_type, update_count
):
    monkeypatch.chdir(tmp_path)
    target = f"{JOBS.with_name('lightning_substep_stop.py')}:train"
    cluster.run(target, batch_type, update_count, workers=1, **OPTIONS)
    cluster.run(target, batch_type, update_count, workers=1, continue_after=2, **OPTIONS)
    assert (tmp_path / "result").read_text() == str(update_count)


@pytest.fixture
def fit_model(monkeypatch, tmp_path):
    """Run in this process, without checkpoints."""
    from stepmark.integrations.lightning import Trainer, steps
    from tests.cluster.pytorch import lightning_refusals as cases

    monkeypatch.setattr(steps, "open_loop", LocalLoop)
    worker = Mock(Worker, world_size=1, rank=0, unverified=lambda: lambda function: function)

    def fit(model=None, loader=None, ckpt_path=None, job_id=1, **arguments):
        worker._session.link.directive.job_id = job_id
        defaults = {"max_epochs": 2, "logger": False, "enable_progress_bar": False}
        trainer = Trainer(worker, default_root_dir=tmp_path, **defaults | arguments)
        loader = cases.DataLoader(cases.RECORDS) if loader is None else loader
        trainer.fit(model or cases.Model(), loader, ckpt_path=ckpt_path)
        return trainer

    return fit


def test_restart_from_step_0_replaces_its_own_files_and_no_others(fit_model, tmp_path):
    from tests.cluster.pytorch.lightning_refusals import Model

    def fail_in_second_epoch(trainer):
        if trainer.current_epoch:
            raise ZeroDivisionError

    (directory := tmp_path / "checkpoints").mkdir()
    (directory / "epoch=1-step=8.ckpt").touch()
    with pytest.raises(ZeroDivisionError):
        fit_model(Model(fail_in_second_epoch))
    assert (directory / "epoch=0-step=4.ckpt").exists()
    fit_model()
    assert sorted(os.listdir(directory)) == ["epoch=1-step=8-v1.ckpt", "epoch=1-step=8.ckpt"]


def test_interrupted_job_leaves_the_files_of_another_job_unchanged(fit_model, tmp_path):
    from tests.cluster.pytorch.lightning_refusals import Model

    def fail_in_second_epoch(trainer):
        if trainer.current_epoch:
            raise ZeroDivisionError

    with pytest.raises(ZeroDivisionError):
        fit_model(Model(fail_in_second_epoch))
    other_path = Path(fit_model(job_id=2).checkpoint_callback.best_model_path)
    content = other_path.read_bytes()
    assert (tmp_path / "checkpoints/epoch=0-step=4.ckpt").exists()
    trainer = fit_model()
    assert other_path.read_bytes() == content
    assert trainer.checkpoint_callback.best_model_path == str(other_path)[:-5] + "-v1.ckpt"
    assert len(os.listdir(tmp_path / "checkpoints")) == 2
    assert trainer.log_dir == str(tmp_path)


@pytest.mark.parametrize("has_stamp", [True, False])
def test_steps_that_a_rollback_repeats_replace_their_files(fit_model, tmp_path, has_stamp):
    """Release 0.5.0 wrote no stamp."""
    import torch

    torch.manual_seed(0)
    path = Path(fit_model().checkpoint_callback.best_model_path)
    if not has_stamp:
        torch.save({k: v for k, v in torch.load(path).items() if k != "written_by"}, path)
    torch.manual_seed(1)
    fit_model(job_id=2)
    torch.manual_seed(int(has_stamp))
    assert fit_model().checkpoint_callback.best_model_path == str(path)
    assert sorted(os.listdir(path.parent)) == [f"{path.stem}-v1.ckpt", path.name]


def test_fit_ignores_the_file_of_an_earlier_exception(fit_model, tmp_path):
    from lightning.pytorch.callbacks import OnExceptionCheckpoint

    (tmp_path / "on_exception.ckpt").write_text("no checkpoint")
    assert fit_model(callbacks=OnExceptionCheckpoint(tmp_path)).global_step == 8


def test_job_that_could_not_resume_is_refused_by_name(fit_model):
    """One test has all cases, because each process takes seconds to import Lightning."""
    from tests.cluster.pytorch import lightning_refusals as cases

    hook_cases = [({"model": cases.Model(hook)}, name) for hook, name in cases.REFUSED_HOOKS]
    for arguments, name in cases.REFUSED_ARGUMENTS + hook_cases:
        with pytest.raises(UsageError, match=name):
            fit_model(**arguments)
    trainer = fit_model()
    assert trainer.global_step == 8
    with pytest.raises(UsageError, match="fit was called twice"):
        trainer.fit(cases.Model())
