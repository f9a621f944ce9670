"""Where the executors of a query have spent their time, according to samples of their stacks."""

import heapq
import html
from operator import itemgetter
from typing import Annotated

from msgspec import Meta, Struct

MAX_ENTRY_COUNT = 200
MAX_LABEL_LENGTH = 200
SHOWN_ENTRY_COUNT = 10

Seconds = Annotated[float, Meta(ge=0, le=1e15)]
SecondsByLabel = Annotated[
    dict[Annotated[str, Meta(max_length=MAX_LABEL_LENGTH)], Seconds], Meta(max_length=2 * MAX_ENTRY_COUNT)
]


def _select_costliest(seconds_by_label: SecondsByLabel, count: int) -> SecondsByLabel:
    return dict(heapq.nlargest(count, seconds_by_label.items(), key=itemgetter(1)))


def _add_seconds(total: SecondsByLabel, other: SecondsByLabel) -> SecondsByLabel:
    for label, seconds in other.items():
        total[label] = total.get(label, 0.0) + seconds
    return total if len(total) <= 2 * MAX_ENTRY_COUNT else _select_costliest(total, MAX_ENTRY_COUNT)


class Profile(Struct, array_like=True):
    """`seconds` is all sampled slot time. Each dict has the part of it that was spent under a label.

    A function includes its callees. A line includes the libraries that it calls, but not other lines of the analysis.
    A branch has the time for which the analysis waited for it to be read and decoded, which its line includes too.
    """

    seconds: Seconds = 0.0
    functions: SecondsByLabel = {}
    lines: SecondsByLabel = {}
    branches: SecondsByLabel = {}

    def add(self, other: "Profile") -> None:
        self.seconds += other.seconds
        self.functions = _add_seconds(self.functions, other.functions)
        self.lines = _add_seconds(self.lines, other.lines)
        self.branches = _add_seconds(self.branches, other.branches)

    def select_costliest(self, count: int) -> "Profile":
        """Return a copy with the `count` costliest entries of each dict, in descending order."""
        tables = (self.functions, self.lines, self.branches)
        return Profile(self.seconds, *(_select_costliest(table, count) for table in tables))

    def __str__(self) -> str:
        if not self.seconds:
            return "The profile has no samples."
        shown, rows = self.select_costliest(SHOWN_ENTRY_COUNT), [f"Profile of {self.seconds:,.2f} s of slot time"]
        for title, table in {"Functions": shown.functions, "Lines": shown.lines, "Branches": shown.branches}.items():
            rows += ["", title] if table else []
            rows += (f"{seconds / self.seconds:7.1%} {seconds:10,.2f} s  {label}" for label, seconds in table.items())
        return "\n".join(rows)

    def _repr_html_(self) -> str:
        return f"<pre>{html.escape(str(self))}</pre>"
