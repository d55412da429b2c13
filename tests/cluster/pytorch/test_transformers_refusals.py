"""A Trainer that could not resume is refused by name."""

import functools
import os
from importlib import metadata
from types import SimpleNamespace
from unittest import mock

import pytest

from stepmark.errors import UsageError
from tests.cluster.pytorch.local_loop import LocalLoop

torch = pytest.importorskip("torch")
transformers = pytest.importorskip("transformers")


class Model(torch.nn.Linear):
    def forward(self, input):
        return {"loss": super().forward(input).sum()}


class Stream(torch.utils.data.IterableDataset):
    def __iter__(self):
        yield {"input": torch.zeros(1)}


class SizedStream(Stream):
    def __len__(self):
        return 1


@pytest.fixture
def run_trainer(monkeypatch, tmp_path):
    from accelerate import state

    from stepmark.integrations.transformers import adapter, attach_trainer

    monkeypatch.setattr(adapter, "open_loop", LocalLoop)
    for cls in (state.PartialState, state.AcceleratorState, state.GradientState):
        monkeypatch.setattr(cls, "_shared_state", {})

    def finish_loop():
        monkeypatch.setattr(LocalLoop, "is_at_end", lambda _: True)

    def run(world_size=1, dataset=(0,), cls=None, checkpoint=None, **options):
        arguments = transformers.TrainingArguments(tmp_path, use_cpu=True, max_steps=2, **options)
        cls = cls or transformers.Trainer
        trainer = cls(Model(1, 1), arguments, train_dataset=dataset)
        attach_trainer(SimpleNamespace(world_size=world_size, rank=0, finish=finish_loop), trainer)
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


def test_change_that_a_resume_cannot_repeat_is_refused(run_trainer):
    class ChangingTrainer(transformers.Trainer):
        def training_step(self, *arguments):
            *owner_names, name = path.split(".")
            setattr(functools.reduce(getattr, owner_names, self), name, value)
            return super().training_step(*arguments)

    dataset = [{"input": torch.ones(1)}] * 32
    for path, value, message in [  # noqa: B007
        ("control.should_epoch_stop", True, "should_epoch_stop inside epoch 0"),
        ("state.max_steps", 3, "raised state.max_steps"),
        ("args.gradient_accumulation_steps", 2, "changed gradient_accumulation_steps"),
        ("callback_handler.callbacks", [], "added or removed a callback"),
        ("lr_scheduler", mock.Mock(get_last_lr=lambda: [0.0]), "replaced trainer.lr_scheduler"),
    ]:
        with pytest.raises(UsageError, match=message):
            run_trainer(dataset=dataset, cls=ChangingTrainer, save_strategy="no")


@pytest.mark.xfail(strict=True, raises=KeyError, reason="trainer_continue_after_inside_update")
def test_stop_inside_an_update_keeps_batches_that_are_not_tensors(run_trainer):
    class StoppingTrainer(transformers.Trainer):
        def training_step(self, model, inputs, item_count):
            trainers.append(self)
            self.control.should_training_stop = True
            return super().training_step(model, {"input": torch.ones(1)}, item_count)

        def get_train_dataloader(self):
            self.data_collator = lambda records: {"input": [object() for _ in records]}
            return super().get_train_dataloader()

    trainers, dataset = [], [{"input": 0}] * 32
    run_trainer(dataset=dataset, cls=StoppingTrainer, gradient_accumulation_steps=2)
    assert vars(trainers[0])["pending updates"]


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
