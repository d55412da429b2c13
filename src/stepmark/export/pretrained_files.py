"""Finds the files that `from_pretrained` needs in the saved attributes of a module."""

import json
from typing import Any

import msgspec

from stepmark.export.earlier_files import is_inside_destination
from stepmark.reader.modules import ModuleWeights
from stepmark.state.torch.pretrained import PretrainedFiles, format_configs


def read_pretrained_files(weights: ModuleWeights) -> PretrainedFiles:
    """Return no files for a module without `save_pretrained`."""
    attributes = weights.attributes
    if "<export>.files" in attributes:
        files = msgspec.json.decode(attributes["<export>.files"], type=PretrainedFiles)
        for name in (*files.texts, *files.adapters):
            if not is_inside_destination(name):
                return PretrainedFiles(refusal=f"{name!r} is outside the destination")
        return files
    if "<export>.config" in attributes:
        return _migrate_config(weights)
    return PretrainedFiles()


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
