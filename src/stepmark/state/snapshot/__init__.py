"""The snapshot of a state: its format, its capture and its restore."""
