"""The Python interface for analysts."""
