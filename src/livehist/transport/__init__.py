"""Authenticated messages and calls between processes."""
