"""Vectorized float32 functions for numpy, with the bits of the C library."""
