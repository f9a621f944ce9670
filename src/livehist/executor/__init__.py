"""The template and executor processes. Only executors run user code."""
