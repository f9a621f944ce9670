"""The scheduling policy of masters, sub-masters and workers. No module here performs I/O or reads a clock."""
