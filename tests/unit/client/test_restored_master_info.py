"""A handle that is ahead of a restored master does not keep returning its old status."""

from unittest import mock

import pytest
from msgspec.structs import replace

from livehist.client.query import Query
from livehist.errors import LivehistError
from livehist.model.client_messages import Queries
from livehist.model.queries import QueryInfo, QueryOptions, Status
from livehist.transport.interface import Response


def test_get_info_refuses_an_answer_that_is_older_than_the_handle():
    restored_info = QueryInfo("id", "user", "name", [], QueryOptions(), 0, 0, 0, Status.RUNNING)
    connection = mock.Mock(call=mock.Mock(return_value=Response(Queries([restored_info]), b"")))
    query = Query(mock.Mock(), connection, mock.Mock(), replace(restored_info, sequence=5, status=Status.COMPLETE))
    with pytest.raises(LivehistError, match="restored from an older state"):
        query.get_info()
