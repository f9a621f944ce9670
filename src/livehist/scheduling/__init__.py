"""Scheduling policies and bookkeeping. No module here performs I/O or reads a clock."""
