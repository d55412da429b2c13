"""Random generators of `random`, NumPy and PyTorch, global ones included."""

import random
import sys
from typing import Any

import numpy as np

_BIT_GENERATORS: dict[str, Any] = {
    name: getattr(np.random, name) for name in ("MT19937", "PCG64", "PCG64DXSM", "Philox", "SFC64")
}
GENERATORS: dict[str, Any] = {
    "Random": random.Random,
    "Generator": np.random.Generator,
    "RandomState": np.random.RandomState,
    "SeedSequence": np.random.SeedSequence,
    **_BIT_GENERATORS,
}
GLOBAL_GENERATOR_MODULES = ("random", "numpy.random", "torch")


def split_generator(kind: str, generator: Any) -> list[Any]:
    """Return the values that determine `generator`. Other generators may share some of them."""
    match kind:
        case "Random":
            return [generator.getstate()]
        case "Generator":
            return [generator.bit_generator]
        case "RandomState":
            state = generator.get_state(legacy=False)
            return [generator._bit_generator, state["has_gauss"], state["gauss"]]
        case "SeedSequence":
            return [generator.state]
    return [generator.state, generator.seed_seq]


def build_generator(kind: str, items: list[Any], target: Any) -> Any:
    """Invert `split_generator`, writing into `target` if it is not None."""
    generator = target
    if kind == "Random":
        generator = target or random.Random(0)
        generator.setstate(items[0])
    elif kind == "Generator":
        if target is None or target.bit_generator is not items[0]:
            generator = np.random.Generator(_check_bit_generator(items[0]))
    elif kind == "RandomState":
        if target is None or target._bit_generator is not items[0]:
            generator = np.random.RandomState(_check_bit_generator(items[0]))
        state = generator.get_state(legacy=False)
        generator.set_state({**state, "has_gauss": items[1], "gauss": items[2]})
    elif kind == "SeedSequence":
        if items[0]["pool_size"] > 1024:
            raise ValueError(f"SeedSequence pool_size {items[0]['pool_size']} exceeds 1024")
        generator = target or np.random.SeedSequence(0)
        # n_children_spawned has no setter.
        np.random.SeedSequence.__init__(generator, **items[0])
    else:
        generator = target or _BIT_GENERATORS[kind](0)
        generator.__setstate__((_check_position(items[0]), items[1]))
    return generator


def _check_bit_generator(value: object) -> np.random.BitGenerator:
    if not isinstance(value, np.random.BitGenerator):
        raise ValueError(f"expected a bit generator, got {type(value).__name__}")
    return value


def _check_position(state: dict[str, Any]) -> dict[str, Any]:
    """NumPy indexes its internal buffers with these positions without a bounds check."""
    if not (0 <= state["state"].get("pos", 0) <= 624 and state.get("buffer_pos", 0) >= 0):
        raise ValueError("bit generator position is out of range")
    return state


def list_global_generators() -> list[Any]:
    """Return the objects whose state `get_global_states` reads."""
    numpy_generator = vars(np.random.mtrand)["_rand"]
    generators = [vars(random)["_inst"], numpy_generator, numpy_generator._bit_generator]
    if torch := sys.modules.get("torch"):
        generators.append(torch.default_generator)
    return generators


def get_global_state(module_name: str) -> Any:
    """Return the state of a module's global generator, or None until PyTorch has been imported."""
    if module_name == "random":
        return random.getstate()
    if module_name == "numpy.random":
        return np.random.get_state(legacy=False)
    get_torch_state = getattr(sys.modules.get("torch"), "get_rng_state", None)
    return get_torch_state and get_torch_state()


def get_global_states() -> dict[str, Any]:
    """The keys are package names."""
    states = {name.partition(".")[0]: get_global_state(name) for name in GLOBAL_GENERATOR_MODULES}
    return {package: state for package, state in states.items() if state is not None}


def set_global_states(states: dict[str, Any]) -> None:
    random.setstate(states["random"])
    kind = states["numpy"]["bit_generator"]
    if type(np.random.mtrand.get_bit_generator()).__name__ != kind:
        np.random.mtrand.set_bit_generator(_BIT_GENERATORS[kind](0))
    state = _check_position(states["numpy"])
    if kind == "MT19937":  # NumPy reads the key by index, which is 20 times as fast in a list.
        key = np.asarray(state["state"]["key"]).tolist()
        state = state | {"state": state["state"] | {"key": key}}
    np.random.set_state(state)
    if "torch" in states:
        import torch

        torch.set_rng_state(states["torch"])
