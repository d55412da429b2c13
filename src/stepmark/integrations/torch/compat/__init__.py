"""Resumes a TorchLoader from the cursors that earlier releases stored."""
