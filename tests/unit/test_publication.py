"""What a publication does when workers are absent or fail."""

from collections import Counter
from types import SimpleNamespace

import pytest
from pyroaring import BitMap

from livehist.master.derived.publication import MIN_UNAVAILABLE_TIMEOUT, Publication
from livehist.model.derived import DerivedPart, Encoding, Target
from livehist.model.files import FileRecord
from livehist.outputs.partial import Partial
from tests.unit.scheduling_fakes import build_job

TARGET = Target("snapshot", "skim", "data")
ORIGINAL_NAMES = ["query/0.root", "query/1.root"]


def create_publication(type_names):
    job, plan = build_job("ab")
    total, parts = Partial(BitMap([0, 1])), []
    for rank, type_name in enumerate(type_names):
        file = FileRecord(f"query/{rank}.root", "Events", 1, 10, b"", (0, 10), ("a", "b"))
        parts.append(DerivedPart(file, rank, 0, b"", Encoding(), b"columns " + type_name))
    total.derived = {TARGET: tuple(parts)}
    return Publication(job, plan, total, (), now=0.0)


def fail_attempts(publication):
    while attempts := list(publication.start_attempts({"a": 1}, Counter(), now=0.0)):
        publication.finish_attempt(*attempts[0], "the worker was lost", now=0.0)


def test_type_promotion_waits_for_workers_to_attach_to_a_new_leader():
    publication = create_publication([b"int64", b"float64"])
    assert list(publication.start_attempts({}, Counter(), now=0.0)) == []
    assert publication.unaudited_files is None
    assert len(list(publication.start_attempts({"a": 2}, Counter(), now=5.0))) == 2


def test_failed_type_promotion_is_retried():
    fail_attempts(publication := create_publication([b"int64", b"float64"]))
    assert len(list(publication.start_attempts({"a": 2}, Counter(), now=5.0))) == 2


def test_parts_with_different_types_are_never_published():
    fail_attempts(publication := create_publication([b"int64", b"float64"]))
    assert list(publication.start_attempts({}, Counter(), now=publication.job.options.unavailable_timeout + 1)) == []
    publication.receive_audit(SimpleNamespace(new_files=publication.unaudited_files, has_copy=bool), {}, now=100.0)
    assert publication.has_ended and publication.files_by_name is None
    assert list(publication.failed_chunks_by_reason.values()) == [BitMap([0, 1])]


def test_parts_with_equal_types_are_published_uncombined():
    fail_attempts(publication := create_publication([b"int64", b"int64"]))
    assert len(publication.unaudited_files) == 2


def send_audit(publication, unreachable_names, now):
    audit = SimpleNamespace(new_files=publication.unaudited_files, names_by_root={})
    audit.has_copy = lambda file: file.name not in unreachable_names
    publication.receive_audit(audit, {}, now)
    return list(publication.start_attempts({"c": 1}, Counter(), now))


def build_result(name, row_count=10):
    file = FileRecord(name, "Events", 1, row_count, b"", (0, row_count), ("c", "d"))
    return {TARGET: (DerivedPart(file, 0, 0, b"", Encoding(), b"columns int64"),)}


def start_speculation():
    fail_attempts(publication := create_publication([b"int64", b"int64"]))
    assert send_audit(publication, {"query/0.root"}, now=0.0) == []
    [attempt] = send_audit(publication, {"query/0.root"}, now=MIN_UNAVAILABLE_TIMEOUT)
    return publication, attempt


def list_published_names(publication):
    assert not publication.failed_chunks_by_reason
    return [file.name for file in publication.files_by_name["skim"]]


def test_unreachable_part_is_replaced_before_unavailable_timeout():
    publication, attempt = start_speculation()
    publication.finish_attempt(*attempt, build_result("query/0-new.root"), now=11.0)
    fail_attempts(publication)
    send_audit(publication, {"query/0.root"}, now=12.0)
    assert list_published_names(publication) == ["query/0-new.root", "query/1.root"]


def test_unreachable_combined_file_is_combined_again_before_unavailable_timeout():
    publication = create_publication([b"int64", b"int64"])
    [attempt] = publication.start_attempts({"a": 1}, Counter(), now=0.0)
    publication.finish_attempt(*attempt, build_result("query/combined.root", 20), now=0.0)
    assert list(publication.start_attempts({"a": 1}, Counter(), now=0.0)) == []
    assert send_audit(publication, {"query/combined.root"}, now=0.0) == []
    [(task, _)] = send_audit(publication, {"query/combined.root"}, now=MIN_UNAVAILABLE_TIMEOUT)
    assert task.request == attempt[0].request


@pytest.mark.parametrize("result", [None, "no replica is reachable", build_result("query/0-new.root", 9)])
def test_returning_copies_are_published_after_a_running_or_failed_speculation(result):
    publication, attempt = start_speculation()
    if result is not None:
        publication.finish_attempt(*attempt, result, now=11.0)
    for now in range(15, 60, 5):
        assert send_audit(publication, {"query/0.root"}, now) == [] and not publication.has_ended
    send_audit(publication, (), now=59.0)
    assert list_published_names(publication) == ORIGINAL_NAMES


def test_recomputation_fails_the_publication_only_after_unavailable_timeout():
    publication, attempt = start_speculation()
    publication.finish_attempt(*attempt, result := build_result("query/0-new.root", 9), now=11.0)
    [attempt] = send_audit(publication, {"query/0.root"}, now=publication.job.options.unavailable_timeout)
    publication.finish_attempt(*attempt, result, now=61.0)
    assert publication.has_ended and list(publication.failed_chunks_by_reason.values()) == [BitMap([0])]
