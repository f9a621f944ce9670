"""The worker daemon: it runs packets in executors and merges their outputs."""
