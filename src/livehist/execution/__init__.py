"""Everything that runs or ships user code."""
