"""The order of the records, and each rank's stream of them."""
