"""Fenced peer-to-peer collectives whose summation order depends only on rank."""
