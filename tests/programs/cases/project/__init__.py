"""Code that the programs share, as the modules of a user's project."""
