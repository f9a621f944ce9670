"""Writes a view to a ROOT, UHI or PNG file, together with its status and coverage."""
