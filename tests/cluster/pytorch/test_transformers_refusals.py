"""A Trainer that could not resume is refused by name, before its first step."""

import os
from importlib import metadata
from types import SimpleNamespace
from unittest import mock

import pytest

from stepmark.errors import UsageError

torch = pytest.importorskip("torch")
transformers = pytest.importorskip("transformers")


class Stream(torch.utils.data.IterableDataset):
    def __iter__(self):
        yield {"input": torch.zeros(1)}


class SizedStream(Stream):
    def __len__(self):
        return 1


@pytest.fixture
def run_trainer(monkeypatch, tmp_path):
    from accelerate import state

    from stepmark.integrations.transformers import attach_trainer

    for cls in (state.PartialState, state.AcceleratorState, state.GradientState):
        monkeypatch.setattr(cls, "_shared_state", {})

    def run(world_size=1, dataset=(0,), cls=None, checkpoint=None, **options):
        arguments = transformers.TrainingArguments(tmp_path, use_cpu=True, max_steps=1, **options)
        cls = cls or transformers.Trainer
        trainer = cls(torch.nn.Linear(1, 1), arguments, train_dataset=dataset)
        attach_trainer(SimpleNamespace(world_size=world_size), trainer)
        trainer.train(checkpoint)

    with mock.patch.dict(os.environ):
        yield run


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"auto_find_batch_size": True}, "auto_find_batch_size is not supported"),
        ({"world_size": 2}, "world_size is 1, but the job has 2 workers"),
        ({"checkpoint": "checkpoint-1"}, "resume_from_checkpoint is not supported"),
        ({"dataset": Stream()}, "without __len__"),
        ({"dataset": SizedStream()}, '"dispatch_batches": False'),
    ],
)
def test_unsupported_option_is_refused(run_trainer, options, message):
    with pytest.raises(UsageError, match=message):
        run_trainer(**options)


def test_own_loop_is_refused(run_trainer):
    class OwnLoopTrainer(transformers.Trainer):
        def _run_epoch(self, **options):
            pass

    with pytest.raises(UsageError, match=r"OwnLoopTrainer overrides Trainer\._run_epoch"):
        run_trainer(cls=OwnLoopTrainer)


def test_untested_version_is_refused(run_trainer, monkeypatch):
    get_version = metadata.version
    monkeypatch.setattr(
        metadata, "version", lambda name: "9.1.0" if name == "transformers" else get_version(name)
    )
    with pytest.raises(UsageError, match=r"untested with transformers 9\.1\.0"):
        run_trainer()


@pytest.mark.xfail(strict=True, raises=UsageError, reason="a known issue: streams are refused")
def test_stream_without_a_length_is_accepted():
    from stepmark.integrations.transformers.refusals import check_loader

    check_loader(torch.utils.data.DataLoader(Stream()))
