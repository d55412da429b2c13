"""The synthetic job, fault injection and measurements."""
