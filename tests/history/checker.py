"""Checks a history against the promises. No check uses livehist's reader, chunk plan, coverage or merging code."""

from collections import Counter
from dataclasses import dataclass

from tests.history import content_checks, derived_checks, durability_checks, execution_checks, order_checks
from tests.history.history import History
from tests.history.outages import Outages
from tests.history.reference import Reference

MAX_MESSAGES_PER_RULE = 10


@dataclass
class Report:
    violations: list
    statistics: Counter

    def __str__(self):
        lines = [f"{name}: {value}" for name, value in sorted(self.statistics.items())]
        for rule, count in Counter(violation.rule for violation in self.violations).items():
            messages = [violation.message for violation in self.violations if violation.rule == rule]
            lines += [f"VIOLATED {rule}, {count} times:", *(f"  {text}" for text in messages[:MAX_MESSAGES_PER_RULE])]
        return "\n".join([*lines, f"{len(self.violations)} violations"])


def check_history(records, *, spectra_path=None, clock_tolerance=0.0, has_all_logs=True, has_strict_lag=False):
    history = History(records, clock_tolerance)
    outages = Outages(history)
    for fault in history.list_confirmed("fault"):
        if fault["kind"] != "snapshot":
            history.statistics.update(["faults", f"faults: {fault['role']} {fault['kind']}"])
    violations = [
        *content_checks.check_ranges(history),
        *content_checks.check_contents(history, Reference(history.layout, spectra_path)),
        *content_checks.check_samples(history),
        *content_checks.check_placement(history),
        *content_checks.check_missing(history, outages),
        *derived_checks.check_skims(history),
        *derived_checks.check_publications(history),
        *order_checks.check_immutability(history),
        *order_checks.check_commit_times(history),
        *order_checks.check_regression(history),
        *order_checks.check_lag(history, outages, has_strict_lag),
        *order_checks.check_statuses(history),
        *durability_checks.check_executions(history, has_all_logs),
        *execution_checks.check_executed_files(history),
        *execution_checks.check_ended_queries(history),
        *execution_checks.check_partitioned_sites(history),
        *execution_checks.check_drained_workers(history),
        *durability_checks.check_audit(history),
        *durability_checks.check_errors(history, outages),
    ]
    return Report(violations, history.statistics)
