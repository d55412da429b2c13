"""Reads verified byte ranges of a checkpoint's parts. See journal/resizing.md."""
