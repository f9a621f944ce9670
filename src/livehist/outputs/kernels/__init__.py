"""Compiled loops over flat arrays, which daemons call without importing numba."""
