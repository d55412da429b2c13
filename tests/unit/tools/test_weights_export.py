"""`from_pretrained` loads from exported weights what it loads after `save_pretrained`."""

import importlib
import json
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from stepmark.errors import UsageError
from stepmark.export.claim import CLAIM_PREFIX
from stepmark.export.weights_writer import export_weights
from stepmark.parts.external_directory import _LocalDirectory
from stepmark.parts.layout import PartFooter, encode_footer
from tests.cluster.harness import read_command_output
from tests.fixtures.test_stored_runs import extract_fixture
from tests.unit.state.helpers import create_loop_state, write_snapshot

torch = pytest.importorskip("torch")
transformers = pytest.importorskip("transformers")
peft = pytest.importorskip("peft")
load_file = pytest.importorskip("safetensors.torch").load_file

SIZES = {"vocab_size": 40, "hidden_size": 8, "num_hidden_layers": 1, "num_attention_heads": 2}
SIZES |= {"intermediate_size": 8, "bos_token_id": 1, "eos_token_id": 2, "pad_token_id": 0}
FAMILIES = {
    "llama": ("AutoModelForCausalLM", {}),
    "gpt2": ("AutoModelForCausalLM", {}),
    "mixtral": ("AutoModelForCausalLM", {"num_key_value_heads": 2, "num_local_experts": 2}),
    "t5": ("AutoModelForSeq2SeqLM", {"d_ff": 8, "d_kv": 4, "decoder_start_token_id": 0}),
    "bert": ("AutoModelForSequenceClassification", {"num_labels": 3}),
}
TOKENS = torch.tensor([[1, 5, 9, 30]])
CUSTOM_MODEL_SOURCE = """
import torch
import transformers

from .sizes import WIDTH

class CustomConfig(transformers.PretrainedConfig):
    model_type = "custom"

class CustomModel(transformers.PreTrainedModel):
    config_class = CustomConfig

    def __init__(self, config):
        super().__init__(config)
        self.layer = torch.nn.Linear(WIDTH, WIDTH)
        self.post_init()

def create_model():
    CustomConfig.register_for_auto_class()
    CustomModel.register_for_auto_class("AutoModel")
    return CustomModel(CustomConfig())
"""


def load_model(directory, family="llama"):
    return getattr(transformers, FAMILIES[family][0]).from_pretrained(directory)


def create_model(tmp_path, family="llama", dtype=torch.float32):
    torch.manual_seed(0)
    class_name, options = FAMILIES[family]
    config = transformers.AutoConfig.for_model(family, **SIZES, **options)
    model = getattr(transformers, class_name).from_config(config, dtype=dtype)
    model.save_pretrained(tmp_path / "base")
    return load_model(tmp_path / "base", family)


def train_model(model):
    for parameter in model.parameters():
        if parameter.requires_grad:
            parameter.data += torch.randn_like(parameter) / 10
    return model.eval()


def export_model(model, directory):
    state = bytes(write_snapshot(create_loop_state({"model": model})))
    part = memoryview(state + encode_footer(PartFooter(0, 1, len(state), 0, 0, False)))
    reader = SimpleNamespace(
        read_part=lambda _: part, hold_lease=nullcontext, list_ranks=lambda rank: [rank]
    )
    export_weights(reader, str(directory), "model", 0, overwrite=True)
    return directory


def assert_equal(actual, expected):
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


def list_files(directory):
    return {str(path.relative_to(directory)) for path in directory.rglob("*.*")} - {"README.md"}


@pytest.mark.parametrize("family", FAMILIES)
def test_model_loads_as_after_save_pretrained(tmp_path, family):
    model = train_model(create_model(tmp_path, family, torch.bfloat16).float())
    model.config.architectures = ["OtherModel"]
    if model.can_generate():
        model.generation_config.eos_token_id = [2, 36]
    actual = load_model(export_model(model, tmp_path / "actual"), family)
    assert model.config.dtype == torch.bfloat16
    model.save_pretrained(tmp_path / "expected")
    expected = load_model(tmp_path / "expected", family)
    assert list_files(tmp_path / "actual") == list_files(tmp_path / "expected")
    assert_equal(actual.state_dict(), model.state_dict())
    actual.config.name_or_path = expected.config.name_or_path
    assert actual.config.to_dict() == expected.config.to_dict()
    if model.can_generate():
        assert actual.generation_config == expected.generation_config
        assert actual.generation_config.eos_token_id == [2, 36]


def assert_adapter_loads(tmp_path, model):
    expected = model.eval()(input_ids=TOKENS).logits
    directory = export_model(model, tmp_path / "actual")
    loaded = peft.PeftModel.from_pretrained(load_model(tmp_path / "base"), directory).eval()
    assert_equal(loaded(input_ids=TOKENS).logits, expected)


def test_adapter_in_compiled_layers_loads(tmp_path):
    model = train_model(peft.get_peft_model(create_model(tmp_path), peft.LoraConfig(r=2)))
    layers = model.get_base_model().model.layers
    layers[0] = torch.compile(layers[0], backend="eager")
    with torch.compiler.set_stance("force_eager"):
        assert_adapter_loads(tmp_path, model)


def test_adapter_that_was_added_to_compiled_layers_loads(tmp_path):
    model = create_model(tmp_path)
    model.model.layers[0] = torch.compile(model.model.layers[0], backend="eager")
    config = peft.LoraConfig(r=2, target_modules=["model.layers.0._orig_mod.mlp.up_proj"])
    with torch.compiler.set_stance("force_eager"):
        assert_adapter_loads(tmp_path, train_model(peft.get_peft_model(model, config)))


@pytest.mark.parametrize("has_early_snapshot", [False, True])
def test_pruned_adalora_adapter_loads(tmp_path, has_early_snapshot):
    config = peft.AdaLoraConfig(init_r=4, target_r=2, total_step=6, tinit=1, tfinal=2)
    model = train_model(peft.get_peft_model(create_model(tmp_path), config))
    if has_early_snapshot:
        export_model(model, tmp_path / "early")
    for step in range(6):
        model(input_ids=TOKENS, labels=TOKENS).loss.backward()
        model.base_model.update_and_allocate(step)
    pattern = dict(model.peft_config["default"].rank_pattern)
    assert_adapter_loads(tmp_path, model)
    assert model.peft_config["default"].rank_pattern == pattern


def test_model_with_custom_code_loads(tmp_path, monkeypatch):
    monkeypatch.setattr("transformers.dynamic_module_utils.HF_MODULES_CACHE", str(tmp_path / "hub"))
    monkeypatch.syspath_prepend(tmp_path)
    (package := tmp_path / "custom_model").mkdir()
    (package / "sizes.py").write_text("WIDTH = 3\n")
    (package / "modeling.py").write_text(CUSTOM_MODEL_SOURCE)
    model = importlib.import_module("custom_model.modeling").create_model()
    directory = export_model(model, tmp_path / "actual")
    loaded = transformers.AutoModel.from_pretrained(directory, trust_remote_code=True)
    assert_equal(loaded.state_dict(), model.state_dict())


def add_second_adapter(model):
    model = peft.get_peft_model(model, peft.LoraConfig(r=2))
    model.add_adapter("second", peft.LoraConfig(r=3, init_lora_weights=False))
    return model


def add_adapter_in_transformers(model):
    model.add_adapter(peft.LoraConfig(r=2))
    return model


def resize_vocabulary(model):
    model.resize_token_embeddings(48, mean_resizing=False)
    return peft.get_peft_model(model, peft.LoraConfig(r=2))


def read_adapter_config(path):
    """PEFT writes its set of target modules in hash order."""
    config = json.loads(path.read_text())
    return config | {"target_modules": set(config.get("target_modules", ()))}


def wrap_with(config_class, **options):
    return lambda model: peft.get_peft_model(model, config_class(**options))


@pytest.mark.parametrize(
    "add_adapters",
    [
        wrap_with(peft.LoraConfig, task_type="CAUSAL_LM", target_modules="all-linear"),
        wrap_with(peft.LoraConfig, use_dora=True, modules_to_save=["lm_head"]),
        wrap_with(peft.LoraConfig, trainable_token_indices=[5, 9]),
        wrap_with(peft.IA3Config),
        wrap_with(peft.VeraConfig),
        add_second_adapter,
        add_adapter_in_transformers,
        resize_vocabulary,
    ],
)
def test_adapters_equal_those_of_save_pretrained(tmp_path, add_adapters):
    actual, expected = tmp_path / "actual", tmp_path / "expected"
    export_model(base_model := create_model(tmp_path), actual)
    model = train_model(add_adapters(base_model))
    export_model(model, actual)
    model.save_pretrained(expected)
    assert list_files(actual) == list_files(expected)
    for name in list_files(expected):
        if name.endswith(".json"):
            assert read_adapter_config(actual / name) == read_adapter_config(expected / name)
        else:
            assert_equal(load_file(actual / name), load_file(expected / name))


def test_compiled_peft_model_with_an_unfrozen_layer_gives_the_same_logits(tmp_path):
    model = peft.get_peft_model(create_model(tmp_path), peft.LoraConfig(task_type="CAUSAL_LM"))
    model.get_base_model().model.norm.requires_grad_()
    directory = export_model(torch.compile(train_model(model)), tmp_path / "export")
    for loaded in (load_model(directory), peft.AutoPeftModelForCausalLM.from_pretrained(directory)):
        assert_equal(loaded(TOKENS).logits, model(TOKENS).logits)


def test_prompt_learning_is_refused(tmp_path):
    config = peft.PromptTuningConfig(task_type="CAUSAL_LM", num_virtual_tokens=2)
    with pytest.raises(UsageError, match=r"prompt.*load_state_dict"):
        export_model(peft.get_peft_model(create_model(tmp_path), config), tmp_path / "export")
    assert not (tmp_path / "export").exists()


@pytest.mark.parametrize(
    "add_adapters",
    [
        wrap_with(peft.ShiraConfig, r=2),
        wrap_with(peft.VBLoRAConfig, vector_length=4, save_only_topk_weights=True),
    ],
)
def test_adapter_with_computed_tensors_is_refused(tmp_path, add_adapters):
    with pytest.raises(UsageError, match="PEFT saves tensors outside the state_dict"):
        export_model(add_adapters(create_model(tmp_path)), tmp_path / "export")


def test_adapter_name_cannot_leave_the_destination(tmp_path):
    name = str(tmp_path / "other").replace(".", "_")
    model = peft.get_peft_model(create_model(tmp_path), peft.LoraConfig(), name)
    with pytest.raises(UsageError, match="outside the destination"):
        export_model(model, tmp_path / "export")


def test_models_of_release_0_2_0_are_exported_or_refused(tmp_path):
    run_directory = extract_fixture("release-0.2.0-pretrained.tar.xz", tmp_path) / "finished"
    command = ["export", tmp_path / "export", "--dir", run_directory, "--weights"]
    with pytest.raises(UsageError, match="PEFT model's configuration"):
        read_command_output(*command, "peft")
    read_command_output(*command, "model")
    model = load_model(tmp_path / "export")
    assert model.dtype == torch.float32 and model.generation_config.eos_token_id == [2, 36]
    assert all((parameter == 1 / 3).all() for parameter in model.parameters())


def test_overwrite_keeps_the_files_that_no_export_wrote(tmp_path):
    model = peft.get_peft_model(create_model(tmp_path), peft.LoraConfig())
    base_files = list_files(tmp_path / "base")
    export_model(model, tmp_path / "base")
    adapter_files = {"adapter_config.json", "adapter_model.safetensors"}
    assert list_files(tmp_path / "base") == base_files | adapter_files
    export_model(torch.nn.Linear(2, 2), tmp_path / "base")
    assert list_files(tmp_path / "base") == base_files


def test_overwrite_deletes_named_adapters_and_a_state_export(tmp_path):
    directory = export_model(add_second_adapter(create_model(tmp_path)), tmp_path / "export")
    manifest = {"format_version": 1, "step": 2, "workers": 1, "ranks": []}
    (directory / "manifest.json").write_text(json.dumps(manifest))
    (directory / "rank-00000.safetensors").touch()
    assert list_files(export_model(torch.nn.Linear(2, 2), directory)) == {"model.safetensors"}
    (directory / "manifest.json").write_text('{"owner": "the user"}')
    export_model(torch.nn.Linear(2, 2), directory)
    assert list_files(directory) == {"model.safetensors", "manifest.json"}


def test_export_never_deletes_a_file_that_it_writes(tmp_path, monkeypatch):
    """A store may apply a DELETE after a later PUT."""
    model, deleted_names = create_model(tmp_path), []
    delete_file = _LocalDirectory.delete

    def record_and_delete(self, name):
        deleted_names.append(name)
        delete_file(self, name)

    monkeypatch.setattr(_LocalDirectory, "delete", record_and_delete)
    for _ in range(2):
        export_model(model, tmp_path / "export")
    assert [name.startswith(CLAIM_PREFIX) for name in set(deleted_names)] == [True] * 4


def test_model_is_not_exported_beside_an_adapter_of_unknown_origin(tmp_path):
    peft.get_peft_model(create_model(tmp_path), peft.LoraConfig()).save_pretrained(tmp_path / "out")
    with pytest.raises(UsageError, match=r"has adapter_config\.json"):
        export_model(create_model(tmp_path), tmp_path / "out")
