"""Benchmarks that check their answers. Run them from the repository root with `python -m benchmarks.NAME`."""
