"""Immutable checksummed blobs, replicated on a majority of the masters."""
