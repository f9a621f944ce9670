"""Benchmarks of a deployed cluster on even files. journal/even-data-at-scale.md describes the procedure."""
