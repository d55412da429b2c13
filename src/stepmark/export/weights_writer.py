"""Writes one module of a checkpoint as the files that PyTorch and transformers load."""

from typing import Any

from stepmark.errors import UsageError
from stepmark.export.checkpoint_reader import CheckpointReader
from stepmark.export.destination import open_destination
from stepmark.parts.layout import split_part
from stepmark.reader.modules import ModuleWeights, UnwrappingBuilder
from stepmark.reader.shards import merge_shards
from stepmark.state import encode_safetensors, read_state
from stepmark.state.snapshot.paths import join_path

WEIGHTS_NAME = "model.safetensors"
CONFIG_NAME = "config.json"


def export_weights(
    reader: CheckpointReader, url: str, key: str, rank: int, overwrite: bool
) -> None:
    """Export the module at key path `key`. Its unsharded tensors are those of `rank`."""

    def read_module(rank: int) -> ModuleWeights:
        state = read_state(split_part(reader.read_part(rank))[0], UnwrappingBuilder)
        if key not in (modules := _find_modules("", state)):
            raise UsageError(
                f"the state of rank {rank} has no module at key path {key!r}; "
                f"its modules are at {list(modules)}"
            )
        return modules[key]

    with reader.hold_lease():
        directory = open_destination(url, overwrite)
        weights = merge_shards(read_module, *reader.list_ranks(rank))
    encoded = encode_safetensors(weights, {"format": "pt"})
    for name in (WEIGHTS_NAME, CONFIG_NAME):
        directory.delete(name)
    if weights.config is not None:
        directory.write(CONFIG_NAME, weights.config.encode())
    directory.write(WEIGHTS_NAME, encoded)


def _find_modules(path: str, value: Any) -> dict[str, ModuleWeights]:
    if isinstance(value, ModuleWeights):
        return {path: value}
    modules: dict[str, ModuleWeights] = {}
    if isinstance(value, dict | list | tuple):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            modules |= _find_modules(join_path(path, key), item)
    return modules
