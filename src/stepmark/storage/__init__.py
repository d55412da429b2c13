"""The storage node: holds verified fragments and votes on the control record."""
