import pytest

from livehist.master.queries.status import can_change, replaces_request
from livehist.model.queries import Status


@pytest.mark.parametrize("status", Status)
def test_ended_query_can_only_be_queued_again_or_cancelled_after_a_stop(status):
    successors = {item for item in Status if can_change(status, item)}
    if status in (Status.COMPLETE, Status.CANCELLED):
        assert not successors
    elif status.is_final:
        assert successors == {Status.QUEUED} | ({Status.CANCELLED} if status is Status.STOPPED else set())
    else:
        assert successors >= {Status.RUNNING, Status.STOPPED, Status.CANCELLED}


def test_no_request_replaces_a_cancellation_or_a_failure():
    assert not any(replaces_request(first, second) for first in (Status.CANCELLED, Status.FAILED) for second in Status)
