"""Mergeable outputs of an analysis: exact sums, their data-only representation and their encoding."""
