"""Prometheus metrics and the HTML report."""
