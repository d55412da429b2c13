"""Records what `save_pretrained` would write beside the weights, for `stepmark export --weights`.

It changes no model, calls no collective and uses no network. See journal/exported-weights.md.
"""

import functools
import json
import sys
import weakref
from contextlib import ExitStack
from pathlib import Path
from typing import Any, cast

import msgspec

CONFIG_NAME = "config.json"
GENERATION_CONFIG_NAME = "generation_config.json"
ADAPTER_CONFIG_NAME = "adapter_config.json"
ADAPTER_WEIGHTS_NAME = "adapter_model.safetensors"
_WRAPPED_NAMES = frozenset({"", "module", "_orig_mod"})
described_models: weakref.WeakKeyDictionary[Any, Any] = weakref.WeakKeyDictionary()
"""By a module that holds only a copy of weights, the model whose files describe them."""


class PretrainedFiles(msgspec.Struct, omit_defaults=True):
    texts: dict[str, str] = {}
    """By file name."""
    adapters: dict[str, dict[str, str]] = {}
    """By file name, the state_dict key of each of its tensors. They replace the whole model."""
    refusal: str | None = None


def describe_pretrained(module: Any, prefix: str) -> str | None:
    """Return PretrainedFiles as JSON. A failure refuses only the export, and not the snapshot.

    `prefix` is the module's qualified name in a module of the state. A submodule gets None, because
    it cannot be exported.
    """
    module = module if prefix else described_models.get(module, module)
    if not (hasattr(type(module), "save_pretrained") and {*prefix.split(".")} <= _WRAPPED_NAMES):
        return None
    try:
        if getattr(module, "peft_config", None):
            files = _describe_adapters(module)
        elif hasattr(getattr(module, "config", None), "to_json_string"):
            files = _describe_model(module)
        else:
            return None
    except Exception as error:
        files = PretrainedFiles(refusal=f"its configuration could not be saved: {error!r}")
    return msgspec.json.encode(files).decode()


def format_configs(
    config: dict[str, Any], dtype: object, generation_config: dict[str, Any] | None
) -> PretrainedFiles:
    config.pop("transformers_weights", None)  # It names the file that the model was loaded from.
    texts = {CONFIG_NAME: format_json(config | {"dtype": str(dtype).removeprefix("torch.")})}
    if generation_config is not None:
        generation_config.pop("compile_config", None)
        texts[GENERATION_CONFIG_NAME] = format_json(generation_config)
    return PretrainedFiles(texts)


def _describe_model(model: Any) -> PretrainedFiles:
    config = json.loads(model.config.to_json_string(use_diff=False))
    if not hasattr(model, "can_generate"):  # Another library's model with the same interface.
        return PretrainedFiles({CONFIG_NAME: format_json(config)})
    config["architectures"] = [_get_model_class(model).__name__]
    text = model.generation_config.to_json_string() if model.can_generate() else "null"
    sources: dict[str, str] = {}
    for cls in (type(model.config), _get_model_class(model)):
        if auto_class := getattr(cls, "_auto_class", None):
            name = f"{cls.__module__.rpartition('.')[2]}.{cls.__name__}"
            config["auto_map"] = (config.get("auto_map") or {}) | {auto_class: name}
            sources |= _read_source_files(cls.__module__)
    return PretrainedFiles(format_configs(config, model.dtype, json.loads(text)).texts | sources)


@functools.cache
def _read_source_files(module_name: str) -> dict[str, str]:
    """Return a module of a model with custom code and its relative imports, by file name."""
    from transformers.dynamic_module_utils import get_relative_import_files

    file = str(sys.modules[module_name].__file__)
    paths = map(Path, get_relative_import_files(file))
    files = {f"{module_name.rpartition('.')[2]}.py": Path(file)} | {p.name: p for p in paths}
    return {name: path.read_text("utf-8") for name, path in files.items()}


def _get_model_class(model: Any) -> type:
    """`fully_shard` replaces the class by a subclass."""
    return next(cls for cls in type(model).__mro__ if not cls.__name__.startswith("FSDP"))


def _describe_adapters(model: Any) -> PretrainedFiles:
    import peft

    if isinstance(model, peft.PeftMixedModel):
        return PretrainedFiles(refusal="PEFT has no file format for a PeftMixedModel")
    if any(config.is_prompt_learning for config in model.peft_config.values()):
        return PretrainedFiles(refusal="PEFT computes the weights that it saves of a prompt")
    for name, config in model.peft_config.items():
        if config.peft_type == "SHIRA" or getattr(config, "save_only_topk_weights", False):
            reason = f"PEFT saves tensors outside the state_dict for adapter {name!r}"
            return PretrainedFiles(refusal=reason)
    is_wrapper = isinstance(model, peft.PeftModel)
    base_model = model.get_base_model() if is_wrapper else model
    prefix = "" if is_wrapper else "base_model.model."
    tensors, files = model.state_dict(keep_vars=True), PretrainedFiles()
    for name, config in model.peft_config.items():
        base_name = config.base_model_name_or_path or vars(base_model).get("name_or_path") or None
        has_embeddings = _may_have_new_embeddings(base_model, base_name)
        sources = _map_adapter_keys(weakref.ref(model), tuple(tensors), name, has_embeddings)
        directory = "" if name == "default" else f"{name}/"
        files.adapters[directory + ADAPTER_WEIGHTS_NAME] = {
            prefix + key: source for key, source in sources.items()
        }
        fields = config.to_dict() | {"inference_mode": is_wrapper or config.inference_mode}
        fields["base_model_name_or_path"] = base_name
        if is_wrapper and config.task_type is None:
            cls = _get_model_class(base_model)
            mapping = {"base_model_class": cls.__name__, "parent_library": cls.__module__}
            fields["auto_mapping"] = mapping
        files.texts[directory + ADAPTER_CONFIG_NAME] = format_json(fields)
    if not is_wrapper and (text := _describe_model(model).texts.get(GENERATION_CONFIG_NAME)):
        files.texts[GENERATION_CONFIG_NAME] = text
    # PEFT loads the base model's unfrozen parameters from an adapter, but does not save them.
    saved_ids = {id(tensors[key]) for keys in files.adapters.values() for key in keys.values()}
    for key, tensor in tensors.items():
        if getattr(tensor, "requires_grad", False) and id(tensor) not in saved_ids:
            for keys in files.adapters.values():
                keys[prefix + key] = key
    return files


@functools.lru_cache(maxsize=256)
def _map_adapter_keys(
    model: weakref.ref[Any], keys: tuple[str, ...], adapter_name: str, has_embeddings: bool
) -> Any:
    """With each key in place of its tensor, PEFT returns the source of each key that it saves.

    Cached because that takes 0.25 s for 32 layers.
    """
    import peft

    config = cast(Any, model()).peft_config[adapter_name]
    with ExitStack() as cleanup:
        if config.peft_type == "ADALORA":  # It would slice the tensors, and change the pattern.
            cleanup.callback(setattr, config, "rank_pattern", config.rank_pattern)
            config.rank_pattern = None
        return peft.get_peft_model_state_dict(
            model(), {key: key for key in keys}, adapter_name, save_embedding_layers=has_embeddings
        )


def _may_have_new_embeddings(base_model: Any, base_name: str | None) -> bool:
    """PEFT would ask the model hub whether the job has resized the vocabulary."""
    config = getattr(base_model, "config", None)
    if (size := getattr(config, "vocab_size", None)) is None:
        return False
    cls: Any = type(config)
    return bool(size != _read_vocabulary_size(cls, base_name))


@functools.cache
def _read_vocabulary_size(config_class: Any, name: str | None) -> Any:
    try:
        fields = config_class.get_config_dict(name, local_files_only=True)[0] if name else {}
    except (OSError, ValueError):
        return None
    return fields.get("vocab_size")


def format_json(fields: dict[str, Any]) -> str:
    return json.dumps(fields, indent=2, sort_keys=True, default=sorted) + "\n"
