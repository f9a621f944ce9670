"""Faster implementations of common awkward operations, with the same values, types and errors."""
