"""Generated events and emulated links, for demos, tests and benchmarks."""
