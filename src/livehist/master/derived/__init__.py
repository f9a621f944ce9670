"""Derived data on the leader: its publication, its use as input, its download and its collection."""
