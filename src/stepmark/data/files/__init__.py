"""Listing, reading and decompression of shard files."""
