"""Compares the workers' identities with the sub-master's, whose disk may be as empty or as old as the master's."""

import math

from cachetools import TTLCache

from livehist.control.cluster_identity import IdentityFile
from livehist.model.control_messages import Directive, Report
from livehist.tasks import TaskSet, get_time

MAX_FOREIGN_WORKER_COUNT = 1000
FOREIGN_WORKER_TIMEOUT_SECONDS = 10.0  # An ignored worker tries the other sub-masters in turn.


class SiteIdentity:
    """A worker keeps its term token until a leader has checked it, and has saved the outcome. See `TermLog`."""

    def __init__(self, file: IdentityFile) -> None:
        self._file = file
        self._foreign_ids_by_worker = TTLCache[str, str](
            MAX_FOREIGN_WORKER_COUNT, FOREIGN_WORKER_TIMEOUT_SECONDS, get_time
        )
        self._checked_tokens = {""}
        self._sequences_by_unchecked_token: dict[str, float] = {}  # Of the first report that has listed each.

    def matches_cluster(self, cluster_id: str) -> bool:
        """Return whether a worker with `cluster_id` belongs to the sub-master's cluster, or to no cluster yet."""
        return self._file.identity.cluster_id.startswith(cluster_id)

    def accept_report(self, report: Report) -> bool:
        if self.matches_cluster(report.cluster_id):
            self._foreign_ids_by_worker.pop(report.name, None)
            if report.term_token not in self._checked_tokens:
                self._sequences_by_unchecked_token.setdefault(report.term_token, math.inf)
            return True
        self._foreign_ids_by_worker[report.name] = report.cluster_id  # Also before this node has an ID.
        return False

    def adopt_directive(self, directive: Directive, tasks: TaskSet) -> None:
        self._file.adopt_directive(directive, tasks)
        if directive.term_token:
            self._checked_tokens.add(directive.term_token)
            for token, sequence in list(self._sequences_by_unchecked_token.items()):
                if sequence <= directive.acknowledged_sequence:
                    self._checked_tokens.add(token)
                    del self._sequences_by_unchecked_token[token]

    def complete_report(self, report: Report) -> None:
        """`report` goes to the masters."""
        report.cluster_id, report.term_token = self._file.identity.cluster_id, self._file.identity.term_token
        report.worker_term_tokens = list(self._sequences_by_unchecked_token)
        report.ignored_workers = dict(self._foreign_ids_by_worker)
        for token, sequence in self._sequences_by_unchecked_token.items():
            self._sequences_by_unchecked_token[token] = min(sequence, report.sequence)

    def complete_directive(self, directive: Directive) -> None:
        """`directive` goes to a worker."""
        directive.cluster_id = self._file.identity.cluster_id
        directive.term_token = "" if self._sequences_by_unchecked_token else self._file.identity.term_token
