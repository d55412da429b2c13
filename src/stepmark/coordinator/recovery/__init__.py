"""Detection, attribution and recording of failures."""
