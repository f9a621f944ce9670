"""A sub-master's part: it moves its workers' telemetry into its own next report."""

from collections import deque

from livehist.model.control_messages import Report
from livehist.model.telemetry import Telemetry

MAX_PENDING_COUNT = 10_000  # Reached only while the sub-master sends no reports.


class TelemetryRelay:
    def __init__(self) -> None:
        self._pending: deque[Telemetry] = deque(maxlen=MAX_PENDING_COUNT)

    def add_report(self, report: Report) -> None:
        self._pending.extend(report.telemetry)

    def annotate_report(self, report: Report) -> None:
        report.telemetry = [*report.telemetry, *self._pending]
        self._pending.clear()
