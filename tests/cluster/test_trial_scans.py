"""A query with `max_events` on unregistered files opens only those that it needs."""

import pytest

import livehist
from livehist.catalog.cluster_scan import MAX_NEEDLESS_FILE_COUNT
from livehist.errors import InvalidRequestError, RegistrationError
from livehist.export.contents import format_status, is_complete
from livehist.testing.generator import write_file

READABLE_FILE_COUNT, EVENT_COUNT = 4, 10


def count_by_file(events):
    return {events.metadata["filename"]: len(events)}


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    directory = tmp_path_factory.mktemp("trial")
    for index in range(READABLE_FILE_COUNT):
        write_file(directory / f"a{index}.root", seed=1, file_index=index, event_count=EVENT_COUNT)
    for index in range(MAX_NEEDLESS_FILE_COUNT + 1):
        (directory / f"b{index}.root").write_text("Opening this file fails the query.")
    with livehist.LocalCluster({"site": directory}, 1, 1) as cluster:
        yield cluster.connect()


@pytest.mark.parametrize(
    ("max_events", "expected"), [(EVENT_COUNT, {"a0.root": 10}), (25, {"a0.root": 10, "a1.root": 10, "a2.root": 5})]
)
def test_later_files_stay_unopened_and_no_size_is_claimed(client, max_events, expected):
    view = client.submit(count_by_file, {"trial": ["*.root"]}, max_events=max_events).result()
    assert view.outputs == expected
    assert not is_complete(view) and "files were not opened" in format_status(view)
    for attribute in "dataset_sizes", "scaled_outputs":
        with pytest.raises(InvalidRequestError, match="the size of data set 'trial' is unknown"):
            getattr(view, attribute)


def test_few_files_are_all_opened(client):
    view = client.submit(count_by_file, {"trial": ["a*.root"]}, max_events=5).result()
    assert view.dataset_sizes == {"trial": READABLE_FILE_COUNT * EVENT_COUNT}


@pytest.mark.parametrize("options", [{"max_events": 41}, {"max_events": 5, "fraction": 0.5}])
def test_needed_file_that_is_unreadable_fails_the_query(client, options):
    with pytest.raises(RegistrationError, match=r"b0\.root"):
        client.submit(count_by_file, {"trial": ["*.root"]}, **options)
