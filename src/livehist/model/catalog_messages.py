"""Calls between nodes that scan storage roots and read their files."""
