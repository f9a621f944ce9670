"""The constants and the arithmetic that the kernels share with their numpy equivalents."""

from typing import Any

RAW_TAG = 15
RAW_PAIR_BYTES = 16
FIRST_EXPONENT_BYTE = 0x3C  # A tag's three exponent bits cover magnitudes from 2**-62 to 2**65.
FRACTION_EXPONENT = 52 + 55  # The unit of a packed low term is 2**-55 ulp of the high term.


def two_sum(left: Any, right: Any) -> Any:
    """Return the rounded sum and its exact rounding error (Knuth), for scalars in a kernel or for numpy arrays."""
    total = left + right
    rounded_right = total - left
    return total, (left - (total - rounded_right)) + (right - rounded_right)


def get_layout(tag: Any) -> Any:
    """Return the offset of the second word within the data of a pair, and the length of those data."""
    is_raw = tag & 15 == RAW_TAG
    return 7 + is_raw, (tag & 15) + is_raw
