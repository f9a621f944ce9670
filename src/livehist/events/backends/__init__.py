"""Byte access and directory listing, with one module per storage protocol."""
