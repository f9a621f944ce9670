"""Decoding of baskets and pages into numpy arrays."""
