"""Deploys the cluster of the benchmarks at scale on a list of machines."""
