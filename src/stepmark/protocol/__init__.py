"""Settings and messages that more than one role uses."""
