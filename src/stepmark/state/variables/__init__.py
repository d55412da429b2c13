"""The check of the variables outside the state. It names those that change, and saves none."""
