"""Limits on the outputs of one query."""

MAX_OUTPUT_BYTES = 2**32  # The size of all outputs as users receive them: dense, with 8 bytes per number.
MAX_DECODED_BYTES = 4 * MAX_OUTPUT_BYTES  # The same with every term of the exact sums.
MAX_NESTING_DEPTH = 32
MAX_AXIS_COUNT = 32
MAX_INTEGER_BITS = 2**16
MAX_TOP_COUNT = 100_000
