"""Framing and authentication of TCP connections."""
