"""Additional calls of an analysis, which detect state that would give a wrong result."""
