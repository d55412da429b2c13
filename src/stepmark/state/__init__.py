"""Serialization of a worker's state: capture, in-place restore, export and digests."""

from stepmark.state.digests import compute_state_digests
from stepmark.state.export import encode_safetensors, flatten_state
from stepmark.state.snapshot.capture import Capture
from stepmark.state.snapshot.restore import read_state

__all__ = [
    "Capture",
    "compute_state_digests",
    "encode_safetensors",
    "flatten_state",
    "read_state",
]
