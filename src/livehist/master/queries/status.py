"""Every change of a query's status. Each one is a commit, and `StoredQuery` refuses any that is not listed here.

- queued: a submission that has to wait for memory, or `resume()`.
- running: `Admission` starts the query. Its `Committer` repeats the status for each view and each new attempt.
- complete: every chunk is saved, and every derived data set is published.
- incomplete: data is missing (`MasterMachine`), a quota is reached (`QueryRunner`) or disks are full (`Committer`).
- stopped: `stop()`, or the revocation of the owner's tokens.
- cancelled: `cancel()`.
- failed: an error of the analysis, of its outputs or of a node that handles them.

While a query runs, only its `Committer` changes the status. The others ask it to, with an `EndQuery`.
"""

from livehist.model.queries import Status

_ENDS = {Status.COMPLETE, Status.INCOMPLETE, Status.STOPPED, Status.CANCELLED, Status.FAILED}
_TRANSITIONS: dict[Status, set[Status]] = {
    Status.QUEUED: {Status.RUNNING, Status.STOPPED, Status.CANCELLED},
    Status.RUNNING: {Status.RUNNING, *_ENDS},
    Status.INCOMPLETE: {Status.QUEUED},
    Status.STOPPED: {Status.QUEUED, Status.CANCELLED},
    Status.FAILED: {Status.QUEUED},
    Status.COMPLETE: set(),
    Status.CANCELLED: set(),
}
# Of two requests to end a running query, the first wins unless it is listed here with the second.
# A quota does not end a publication, so its request must not hide the user's.
_REPLACEMENTS: dict[Status, set[Status]] = {
    Status.STOPPED: {Status.CANCELLED},
    Status.INCOMPLETE: {Status.STOPPED, Status.CANCELLED},
}


def can_change(status: Status, new_status: Status) -> bool:
    return new_status in _TRANSITIONS[status]


def replaces_request(requested_status: Status, new_status: Status) -> bool:
    return new_status in _REPLACEMENTS.get(requested_status, ())
