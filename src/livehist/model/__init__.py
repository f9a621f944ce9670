"""Data types that every role shares: files, chunks, queries and messages."""
