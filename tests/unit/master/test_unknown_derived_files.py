"""The log suggests the deletion of a query's directory only if nothing refers to a file in it."""

import pytest

from livehist.model.derived import JobTag
from tests.unit.derived_fakes import FakeStores


@pytest.mark.parametrize("has_published_file", [False, True])
def test_message_with_the_cleanup_names_no_query_with_needed_files(caplog, has_published_file):
    stores = FakeStores("a1 a2")
    file = stores.write_file("a1 a2", rank=1, tag=JobTag("12345678", 1))
    if has_published_file:
        stores.add_published_file("a1 a2")
    stores.advance(10)
    assert stores.list_intact_roots(file.name) == ["a1", "a2"]
    assert ("keeping 1 derived files of query" in caplog.text) != has_published_file
    assert ("1 unknown derived files stay" in caplog.text) == has_published_file
