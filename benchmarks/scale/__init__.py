"""Benchmarks of a deployed multi-machine cluster. docs/benchmarks-scale.md describes the procedure."""
