# A module that refers to `sys.stderr` failed from a notebook

**Found by** an independent model that tested analysis code. `def report(text, file=sys.stderr)` or `from sys import stderr` in a module
failed or refused each query from Jupyter, as in 188a457.

**Cause.** The stream of the kernel differed from that of the reference import, and has no pickle. Comparisons and searches also followed it into
the whole kernel.

**Fix.** The standard streams have one digest, end every search, and are pickled by their name in `sys` (`shipping/output_devices.py`).

**Test.** `tests/unit/test_output_devices.py`.
