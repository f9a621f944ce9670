"""Numbers that are stored with less precision than their type has: `Float16_t`, `Double32_t` and RNTuple columns."""

import math
import re
from typing import Any

import numpy as np
from numpy.typing import NDArray

from livehist.events.index.schema import Conversion

DTYPE_BY_PACKED_TYPE = {"Float16_t": "float32", "Double32_t": "float64"}

_TRUNCATED_DTYPE = np.dtype([("exponent", "u1"), ("mantissa", ">u2")])
_RANGE = re.compile(r"\[([^\[\],]*),([^\[\],]*)(?:,([^\[\]]*))?\]")
_NUMBER = re.compile(r"[-+]?(\d+\.?\d*|\.\d+)(e[-+]?\d+)?")
_MULTIPLES_OF_PI = {"2pi": 2, "2*pi": 2, "twopi": 2, "pi/2": 0.5, "pi/4": 0.25, "pi": 1}
_DEFAULT_MANTISSA_BITS = 12
_MAX_MANTISSA_BITS = 14


def _parse_number(text: str) -> float:
    """As in ROOT, the first listed multiple of pi that occurs in `text` applies, and trailing text is ignored."""
    text = text.lower().replace(" ", "")
    for name, multiple in _MULTIPLES_OF_PI.items():
        if name in text:
            return math.pi * (-multiple if "-" in text else multiple)
    return float(match[0]) if (match := _NUMBER.match(text)) else 0.0


def parse_packing(type_name: str, title: str) -> tuple[str, Conversion]:
    """Return the stored dtype and the conversion of a leaf or member whose `title` may have "[min,max,bit count]"."""
    dtype = DTYPE_BY_PACKED_TYPE[type_name]
    match = _RANGE.search(title)
    minimum, maximum, bits = map(_parse_number, match.groups("")) if match else (0.0, 0.0, 0.0)
    bit_count = int(bits) if 2 <= bits <= 32 else 32
    if minimum < maximum:
        return "uint32", Conversion(dtype, minimum=minimum, factor=min(1 << bit_count, 2**32 - 1) / (maximum - minimum))
    # Without a range, ROOT takes the mantissa's size from the minimum, which it replaces by a valid bit count.
    mantissa_bits = bit_count if bit_count <= _MAX_MANTISSA_BITS else max(int(minimum), 0)
    if mantissa_bits or type_name == "Float16_t":
        return _TRUNCATED_DTYPE.str, Conversion(dtype, mantissa_bits or _DEFAULT_MANTISSA_BITS)
    return "float32", Conversion(dtype)


def apply_conversion(stored: NDArray[Any], conversion: Conversion | None) -> NDArray[Any]:
    if conversion is None:
        return stored
    if conversion.factor:
        stored = stored / conversion.factor + conversion.minimum
    elif bit_count := conversion.mantissa_bits:
        fields = stored.view(_TRUNCATED_DTYPE)
        exponent, mantissa = fields["exponent"].astype(np.uint32), fields["mantissa"].astype(np.uint32)
        sign, fraction = np.divmod(mantissa, np.uint32(2 << bit_count))
        stored = (sign << 31 | exponent << 23 | fraction << (23 - bit_count)).view(np.float32)
    return stored.astype(conversion.dtype, copy=False)


def decode_numbers(content: NDArray[np.uint8], dtype: str, conversion: Conversion | None) -> NDArray[Any]:
    """Return the values of the big-endian numbers of type `dtype` in `content`."""
    return apply_conversion(content.view(np.dtype(dtype).newbyteorder(">")).astype(dtype), conversion)
