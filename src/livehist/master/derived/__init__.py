"""Derived data on the leader: its repair, publication and collection, its use as input, and its download."""
