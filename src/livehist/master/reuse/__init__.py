"""Starts a query from its user's earlier results. See journal/result-reuse.md."""
