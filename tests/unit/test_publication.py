"""What a publication does when workers are absent or fail."""

from collections import Counter
from types import SimpleNamespace

from pyroaring import BitMap

from livehist.master.derived.publication import Publication
from livehist.model.derived import DerivedPart, Encoding, Target
from livehist.model.files import FileRecord
from livehist.outputs.partial import Partial
from tests.unit.scheduling_fakes import build_job


def create_publication(type_names):
    job, plan = build_job("ab")
    total, parts = Partial(BitMap([0, 1])), []
    for rank, type_name in enumerate(type_names):
        file = FileRecord(f"query/{rank}.root", "Events", 1, 10, b"", (0, 10), ("a", "b"))
        parts.append(DerivedPart(file, rank, 0, b"", Encoding(), b"columns " + type_name))
    total.derived = {Target("snapshot", "skim", "data"): tuple(parts)}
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


def test_part_is_recomputed_only_after_its_own_copies_were_unreachable_for_the_timeout():
    def list_recomputed_ranks(absent_name, fraction):
        audit = SimpleNamespace(new_files=publication.unaudited_files, names_by_root={})
        audit.has_copy = lambda file: file.name != absent_name
        publication.receive_audit(audit, {}, now := fraction * publication.job.options.unavailable_timeout)
        return [task.request.chunk.rank for task, _ in publication.start_attempts({"c": 2}, Counter(), now)]

    fail_attempts(publication := create_publication([b"int64", b"int64"]))
    for step, name in enumerate(["query/0.root", "query/1.root", "query/0.root", "query/0.root"]):
        assert list_recomputed_ranks(name, 0.6 * step) == []
    assert list_recomputed_ranks("query/0.root", 2.3) == [0]
