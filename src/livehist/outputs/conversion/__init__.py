"""Conversion between an analysis's return values and nodes. Only executors and clients need it."""
