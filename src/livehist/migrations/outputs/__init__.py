"""Partials of versions 1 to 4."""
