"""The stepmark command."""
