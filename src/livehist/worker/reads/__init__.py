"""The reads that a worker daemon does for its executors: non-local files, prefetching and the column cache."""
