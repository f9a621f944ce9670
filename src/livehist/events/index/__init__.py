"""The basket index: a file's branches, where their blocks are, and which blocks a chunk needs."""
