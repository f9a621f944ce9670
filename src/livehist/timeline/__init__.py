"""Measures where the time of each query and each worker goes."""
