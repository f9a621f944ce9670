"""Tables for the displays of objects in notebooks."""

from collections.abc import Iterable, Mapping, Sequence
from html import escape

MAX_ROW_COUNT = 50


def _format_row(tag: str, cells: Iterable[object]) -> str:
    texts = (f"{cell:,}" if type(cell) is int else str(cell) for cell in cells)
    return "<tr>" + "".join(f'<{tag} style="text-align: left">{escape(text)}</{tag}>' for text in texts) + "</tr>"


def format_table(headings: Sequence[str], rows: Sequence[Sequence[object]]) -> str:
    omission = [[f"and {len(rows) - MAX_ROW_COUNT:,} more"]] * (len(rows) > MAX_ROW_COUNT)
    body = "".join(_format_row("td", cells) for cells in [*rows[:MAX_ROW_COUNT], *omission])
    return f"<table><thead>{_format_row('th', headings)}</thead><tbody>{body}</tbody></table>" if rows else ""


def format_properties(kind: str, name: str, properties: Mapping[str, object]) -> str:
    """Omit the `properties` that are None or empty."""
    return format_table([kind, name], [item for item in properties.items() if item[1] not in (None, "", {})])
