"""A collator may hold a tokenizer that the loop calls too. A copy of the model is compared."""

import pytest

torch = pytest.importorskip("torch")
tokenizers, transformers = map(pytest.importorskip, ("tokenizers", "transformers"))
pytest.importorskip("torchdata")

from stepmark.errors import MismatchError  # noqa: E402
from tests.cluster.pytorch.loader_runs import Run  # noqa: E402
from tests.unit.state.helpers import check_job  # noqa: E402


class Collator:
    def __init__(self, **attributes):
        vars(self).update(attributes)

    def __call__(self, records):
        return records


def create_tokenizer():
    backend = tokenizers.Tokenizer(tokenizers.models.WordLevel({"?": 0, "a": 1}, "?"))
    return transformers.PreTrainedTokenizerFast(tokenizer_object=backend, pad_token="?")


def encode_text(tokenizer):
    return tokenizer("a", truncation=True, padding="max_length", max_length=4)["input_ids"]


def resume_run(create_run, run_step):
    """Return the results of steps 5 to 7, without and with a resume."""

    def read_until(end_step, *arguments):
        run, value = create_run(*arguments)
        return run, run.read_until(end_step, lambda _: run_step(value))

    return read_until(8)[1][5:], read_until(8, 5, read_until(5)[0].snapshot)[1]


def create_tokenizer_run(*arguments):
    collator = Collator(tokenizer=create_tokenizer())
    return Run({"dataset": range(99), "collate_fn": collator}, *arguments), collator.tokenizer


def test_loop_may_call_the_tokenizer_of_the_collator():
    expected, actual = resume_run(create_tokenizer_run, encode_text)
    assert actual == expected


def test_token_that_the_loop_adds_is_named():
    with pytest.raises(MismatchError, match=r"collate_fn\.tokenizer\._tokenizer<size>"):
        resume_run(create_tokenizer_run, lambda tokenizer: tokenizer.add_tokens(["b"]))


def test_loop_may_call_a_tokenizer_outside_the_loader():
    def train(worker):
        tokenizer = create_tokenizer()
        for _ in worker.steps(state := []):
            state.append(encode_text(tokenizer))
        return state

    check_job(train, step_count=2)


class LabelingCollator(Collator):
    def __call__(self, records):
        return [self.model.weight.item() if record >= 7 else record for record in records]


def resume_with_model(collator_class, **run_options):
    def create_run(*arguments):
        model = torch.nn.Linear(1, 1, bias=False).requires_grad_(False)
        collator = collator_class(model=model)
        options = {"dataset": range(99), "collate_fn": collator, "num_workers": 1}
        model.weight.zero_()
        return Run(options, *arguments, state={"model": model}, **run_options), model

    return resume_run(create_run, lambda model: model.weight.add_(1))


def test_model_that_a_loader_process_uses_is_named():
    with pytest.raises(MismatchError, match=r"collate_fn\.model"):
        resume_with_model(LabelingCollator)


def test_collator_that_only_holds_the_model_resumes_once_declared():
    expected, actual = resume_with_model(Collator, process_local=["collate_fn.model"])
    assert actual == expected


@pytest.mark.xfail(raises=MismatchError, strict=True, reason="collator_holds_model")
def test_collator_in_loader_processes_may_hold_the_model():
    expected, actual = resume_with_model(Collator)
    assert actual == expected
