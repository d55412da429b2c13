"""Writes one module of a checkpoint as the files that PyTorch, transformers and PEFT load."""

import json
from typing import Any

from stepmark.errors import UsageError
from stepmark.export.checkpoint_reader import CheckpointReader
from stepmark.export.destination import open_destination, start_export
from stepmark.export.earlier_files import FILE_LIST_KEY, WEIGHTS_NAME, list_earlier_files
from stepmark.export.pretrained_files import read_pretrained_files
from stepmark.parts.layout import split_part
from stepmark.reader.modules import ModuleWeights, UnwrappingBuilder
from stepmark.reader.shards import merge_shards
from stepmark.state import encode_safetensors, read_state
from stepmark.state.snapshot.final_weights import get_final_weights
from stepmark.state.snapshot.paths import join_path
from stepmark.state.torch import pretrained

LAST_STEP_SUFFIX = "@last"
"""After a key path, it selects the weights from before a framework's end hooks."""


def export_weights(
    reader: CheckpointReader, url: str, key: str, rank: int, overwrite: bool
) -> None:
    """Export the module at key path `key`. Its unsharded tensors are those of `rank`."""
    is_last_step, key = key.endswith(LAST_STEP_SUFFIX), key.removesuffix(LAST_STEP_SUFFIX)

    def read_module(rank: int) -> ModuleWeights:
        snapshot = split_part(reader.read_part(rank))[0]
        final = get_final_weights(snapshot)
        state: Any = read_state(final, UnwrappingBuilder) if final and not is_last_step else {}
        if type(reason := state.get(key)) is str:
            raise UsageError(
                f"cannot export {key!r} as the framework's end hooks have left it: {reason}. "
                f"--weights {key}{LAST_STEP_SUFFIX} exports the weights from before them"
            )
        state = state if key in state else read_state(snapshot, UnwrappingBuilder)
        if key not in (modules := _find_modules("", state)):
            raise UsageError(
                f"the state of rank {rank} has no module at key path {key!r}; "
                f"its modules are at {list(modules)}"
            )
        if not modules[key]:
            raise UsageError(
                f"the module at key path {key!r} has no weights at step {reader.checkpoint.step}; "
                f"the modules with weights are at {[path for path in modules if modules[path]]}"
            )
        return modules[key]

    with reader.hold_lease():
        directory = open_destination(url, overwrite)
        weights = merge_shards(read_module, *reader.list_ranks(rank))
    files = read_pretrained_files(weights)
    if files.refusal:
        raise UsageError(
            f"cannot export {key!r} for from_pretrained, because {files.refusal}; pass its value "
            "in stepmark.load_state(RUN_DIRECTORY, merge=True) to the model's load_state_dict, "
            "and save it with its library"
        )
    tensor_files = {
        name: {saved: weights[source] for saved, source in keys.items()}
        for name, keys in files.adapters.items()
    } or {WEIGHTS_NAME: weights}
    contents = {name: text.encode() for name, text in files.texts.items()}
    metadata = {"format": "pt", FILE_LIST_KEY: json.dumps([*contents, *tensor_files])}
    for name, tensors in tensor_files.items():
        contents[name] = encode_safetensors(tensors, metadata)
    other_names = directory.list_sizes().keys() - {*list_earlier_files(directory), *contents}
    if pretrained.CONFIG_NAME in contents and pretrained.ADAPTER_CONFIG_NAME in other_names:
        raise UsageError(
            f"{url} has {pretrained.ADAPTER_CONFIG_NAME}, whose adapter from_pretrained would add "
            "to the exported model; delete that file, or choose another destination"
        )
    with start_export(directory, overwrite) as writer:
        for name, content in contents.items():
            writer.publish_file(name, content)
        writer.delete_files(name for name in writer.earlier_names if name not in contents)


def _find_modules(path: str, value: Any) -> dict[str, ModuleWeights]:
    if isinstance(value, ModuleWeights):
        return {path: value}
    modules: dict[str, ModuleWeights] = {}
    if isinstance(value, dict | list | tuple):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            modules |= _find_modules(join_path(path, key), item)
    return modules
