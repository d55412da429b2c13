"""JAX's threads make a later fork unsafe, so its tests run in a process of their own."""

import importlib.util
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.skipif(not importlib.util.find_spec("optax"), reason="needs jax and optax")
def test_jax_values():
    path = Path(__file__).with_name("jax_cases.py")
    subprocess.run([sys.executable, "-m", "pytest", "-q", path], check=True)
