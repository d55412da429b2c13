"""Finds the files that `from_pretrained` needs in the saved attributes of a module."""

import json
from typing import Any

import msgspec

from stepmark.export.earlier_files import is_inside_destination
from stepmark.reader.modules import ModuleWeights
from stepmark.state.torch.pretrained import (
    ADAPTER_CONFIG_NAME,
    ADAPTER_WEIGHTS_NAME,
    PretrainedFiles,
    format_configs,
    format_json,
)


def read_pretrained_files(weights: ModuleWeights) -> PretrainedFiles:
    """Return no files for a module without `save_pretrained`."""
    attributes = weights.attributes
    if "<export>.files" in attributes:
        files = msgspec.json.decode(attributes["<export>.files"], type=PretrainedFiles)
        for name in (*files.texts, *files.adapters):
            if not is_inside_destination(name):
                return PretrainedFiles(refusal=f"{name!r} is outside the destination")
        if files.adapters:  # A configuration may name compiled layers, as in target_modules.
            files.texts = {name: _unwrap_key(text) for name, text in files.texts.items()}
        for name, keys in files.adapters.items():
            files.adapters[name] = {_unwrap_key(key): _unwrap_key(keys[key]) for key in keys}
            _correct_rank_pattern(files, name, weights)
        return files
    if "<export>.config" in attributes:
        return _migrate_config(weights)
    return PretrainedFiles()


def _unwrap_key(key: str) -> str:
    return key.replace("_orig_mod.", "")


def _correct_rank_pattern(files: PretrainedFiles, name: str, weights: ModuleWeights) -> None:
    """With a rank_pattern, PEFT expects sliced AdaLoRA tensors. Training only masks them."""
    config_name = name.removesuffix(ADAPTER_WEIGHTS_NAME) + ADAPTER_CONFIG_NAME
    config = json.loads(files.texts.get(config_name, "{}"))
    ranks = {len(weights[key]) for key in files.adapters[name].values() if ".lora_E." in key}
    if config.get("peft_type") == "ADALORA" and ranks == {config["init_r"]}:
        files.texts[config_name] = format_json(config | {"rank_pattern": None})


def _migrate_config(weights: ModuleWeights) -> PretrainedFiles:
    """Release 0.2.0 recorded only config.json, with the dtype that the model was loaded in."""
    attributes = weights.attributes
    if "_peft_config" in attributes or "peft_config" in attributes:
        return PretrainedFiles(refusal="release 0.2.0 did not save a PEFT model's configuration")
    config = json.loads(attributes["<export>.config"])
    dtypes = (tensor.dtype for tensor in weights.values() if tensor.is_floating_point())
    generation_config: Any = attributes.get("generation_config")
    if generation_config:
        generation_config = {
            name: value
            for name, value in generation_config.items()
            if value is not None and name != "_original_object_hash"
        }
    return format_configs(config, next(dtypes, config.get("dtype")), generation_config)
