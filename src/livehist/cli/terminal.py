"""Terminal output. Users' text is printed as text: neither rich markup nor control sequences take effect."""

import datetime
import math
import re
import sys
from collections.abc import Iterable, Sequence

from rich import box
from rich.console import Console
from rich.table import Table
from rich.text import Text

_CONTROL_CHARACTER = re.compile("[\x00-\x08\x0b-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069\ud800-\udfff]")
_UNLIMITED_WIDTH = 100_000

console = Console(markup=False, highlight=False, emoji=False)
error_console = Console(stderr=True, markup=False, highlight=False, emoji=False)


def is_interactive() -> bool:
    return sys.stdin is not None and sys.stdin.isatty()


def escape_text(text: object) -> str:
    return _CONTROL_CHARACTER.sub(lambda match: ascii(match[0])[1:-1], str(text))


def print_line(text: object, style: str = "") -> None:
    console.print(Text(escape_text(text), style), soft_wrap=True)


def print_error(text: object) -> None:
    error_console.print(Text.assemble(("error: ", "bold red"), escape_text(text)), soft_wrap=True)


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print a table. A header that starts with ">" aligns its column to the right. Only a terminal wraps cells."""
    table = Table(box=box.SIMPLE_HEAD, show_edge=False, pad_edge=False, collapse_padding=True)
    for header in headers:
        table.add_column(header.lstrip(">"), justify="right" if header[0] == ">" else "left", overflow="fold")
    for row in rows:
        table.add_row(*(Text(f"{cell:,}" if isinstance(cell, int) else escape_text(cell)) for cell in row))
    (console if console.is_terminal else Console(width=_UNLIMITED_WIDTH)).print(table)


def format_quantity(value: float, unit: str = "") -> str:
    """Return three significant digits with an SI prefix: "1.23M", or "1.23 MB" with `unit`."""
    value = float(f"{value:.3g}")
    exponent = min(int(math.log10(abs(value)) // 3), 5) if 1 <= abs(value) < math.inf else 0
    return f"{value / 1000**exponent:.3g}{' ' if unit else ''}{' kMGTP'[exponent].strip()}{unit}"


def format_duration(seconds: float) -> str:
    return f"{seconds:.1f} s" if seconds < 60 else str(datetime.timedelta(seconds=round(seconds)))


def format_time(unix_time: float) -> str:
    return datetime.datetime.fromtimestamp(unix_time).strftime("%Y-%m-%d %H:%M:%S")


def format_percentage(count: int, total_count: int) -> str:
    """Round down, so that 100% means every event."""
    return f"{100 * count // total_count if total_count else 100}%"
