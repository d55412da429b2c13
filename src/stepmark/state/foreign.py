"""Temporary: the PyTorch loader imports this name until it moves to instances.py."""

from stepmark.state.instances import get_package

__all__ = ["get_package"]
