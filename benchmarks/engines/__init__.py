"""The engines that `benchmarks.peers` compares.

Each module has a class `Engine(task, stack)` with a list of candidate `settings` and a method
`run_query(query, setting)`. `python -m benchmarks.engines` measures one of them in a process of its own.
"""
