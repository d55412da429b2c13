"""Which machine runs each rank, and when the ranks restart or move on purpose."""
