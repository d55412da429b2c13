"""JAX arrays, PRNG keys and pytree classes. A job that has any has imported JAX itself."""

import importlib
import sys
from typing import Any

import numpy as np

from stepmark.state.codec.dtypes import UnsupportedValueError


def is_array_class(cls: type) -> bool:
    return getattr(sys.modules.get("jax"), "Array", None) in cls.__mro__


def is_pytree_class(cls: type) -> bool:
    is_tree_node = getattr(sys.modules.get("jax.tree_util"), "is_tree_node", None)
    return bool(is_tree_node and is_tree_node(cls))


def is_tree_definition_class(cls: type) -> bool:
    return cls is getattr(sys.modules.get("jax.tree_util"), "PyTreeDef", None)


def split_array(array: Any) -> list[Any]:
    """Return a read-only view of the data, the key implementation, weak_type and the device id."""
    jax = sys.modules["jax"]
    if isinstance(array, jax.core.Tracer) or array.is_deleted():
        raise UnsupportedValueError("the JAX array is a tracer, or was deleted or donated")
    device, *other_devices = array.devices()
    if other_devices or device.platform != "cpu":
        raise UnsupportedValueError(f"the JAX array is on {array.devices()}, expected one CPU")
    device_id = device.id if array.committed else None
    if jax.dtypes.issubdtype(array.dtype, jax.dtypes.prng_key):
        implementation = str(jax.random.key_impl(array))
        return [np.asarray(jax.random.key_data(array)), implementation, False, device_id]
    return [np.asarray(array), None, array.weak_type, device_id]


def build_array(data: Any, implementation: str | None, is_weak: bool, device_id: int | None) -> Any:
    jax = importlib.import_module("jax")
    devices = {device.id: device for device in jax.local_devices(backend="cpu")}
    array = jax.device_put(data, devices.get(device_id))
    if array.dtype != data.dtype:
        raise ValueError(f"a JAX array of dtype {data.dtype} needs jax_enable_x64")
    if implementation:
        return jax.random.wrap_key_data(array, impl=implementation)
    if is_weak:  # No function of JAX sets this flag, which decides the dtype of a product.
        convert = jax.lax.convert_element_type_p.bind
        return convert(array, new_dtype=array.dtype, weak_type=True, sharding=None)
    return array
