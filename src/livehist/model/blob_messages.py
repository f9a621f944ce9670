"""Calls between masters that replicate blobs."""
