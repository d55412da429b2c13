"""A collator may hold a tokenizer that the loop calls too. A copy of the model is refused."""

import pytest

torch = pytest.importorskip("torch")
tokenizers, transformers = map(pytest.importorskip, ("tokenizers", "transformers"))
pytest.importorskip("torchdata")

from stepmark.errors import MismatchError, UsageError  # noqa: E402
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


def resume_with_model(collator_class, num_workers=1, **run_options):
    def create_run(*arguments):
        model = torch.nn.Linear(1, 1, bias=False).requires_grad_(False)
        collator = collator_class(model=model)
        options = {"dataset": range(99), "collate_fn": collator, "num_workers": num_workers}
        model.weight.zero_()
        return Run(options, *arguments, state={"model": model}, **run_options), model

    return resume_run(create_run, lambda model: model.weight.add_(1))


def test_model_that_a_loader_process_uses_is_named():
    with pytest.raises(UsageError, match=r"collate_fn\.model.*num_workers=0"):
        resume_with_model(LabelingCollator)


def test_collator_that_only_holds_the_model_resumes_once_declared():
    expected, actual = resume_with_model(Collator, process_local=["collate_fn.model"])
    assert actual == expected


def test_collator_that_uses_the_model_resumes_without_loader_processes():
    expected, actual = resume_with_model(LabelingCollator, num_workers=0)
    assert actual == expected and [records for records, _ in actual] == [[5, 5], [6, 6], [7, 7]]


@pytest.mark.parametrize(
    "select_value",
    [
        lambda state: state["model"],
        lambda state: state["model"][0],
        lambda state: [state["model"][0].weight],
        lambda state: state,
    ],
)
def test_collator_that_holds_the_model_is_named_at_the_launch(select_value):
    state = {"model": torch.nn.Sequential(torch.nn.Linear(1, 1))}
    collator = Collator(model=select_value(state), constant=torch.nn.Linear(1, 1))
    options = {"dataset": range(99), "collate_fn": collator, "num_workers": 1}
    with pytest.raises(UsageError, match=r"process_local=\['dataset.cache', 'collate_fn.model'\]"):
        Run(options, state=state, process_local=["dataset.cache"])


class ShiftingModel(transformers.T5ForConditionalGeneration):
    def _shift_right(self, labels):
        return labels + self.shared.weight.sum() * (labels >= 7)


def resume_with_seq2seq_collator(model_class, has_other_reference=False):
    def create_run(*arguments):
        torch.manual_seed(0)
        sizes = {"vocab_size": 2, "d_model": 2, "d_ff": 2, "d_kv": 2, "num_layers": 1}
        config = transformers.T5Config(**sizes, decoder_start_token_id=1, pad_token_id=0)
        model = model_class(config).requires_grad_(False).eval()
        padder = transformers.DataCollatorForSeq2Seq(create_tokenizer(), model)
        other = Collator(inner=Collator(model=model)) if has_other_reference else None

        def collate(records):
            features = [{"input_ids": [1], "labels": [record, 0]} for record in records]
            values = padder(features)["decoder_input_ids"].flatten().tolist()
            return [other.inner.model.shared.weight.sum()] if other and records[0] >= 14 else values

        options = {"dataset": range(99), "collate_fn": collate, "num_workers": 1}
        return Run(options, *arguments, state={"model": model}), model

    return resume_run(create_run, lambda model: model.train().shared.weight.add_(1))


def test_seq2seq_collator_in_loader_processes_may_hold_the_model():
    expected, actual = resume_with_seq2seq_collator(transformers.T5ForConditionalGeneration)
    assert actual == expected


@pytest.mark.parametrize(
    "arguments", [(ShiftingModel, False), (transformers.T5ForConditionalGeneration, True)]
)
def test_model_of_a_seq2seq_collator_is_named_if_other_code_can_read_it(arguments):
    with pytest.raises(UsageError, match=r"\.model"):
        resume_with_seq2seq_collator(*arguments)
