"""Per-event Python loops that numba compiles."""
