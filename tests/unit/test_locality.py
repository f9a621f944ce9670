from types import SimpleNamespace

from livehist.model.chunks import ChunkPlan
from livehist.model.control_messages import Assignment, Capacity
from livehist.model.files import FileRecord
from livehist.model.queries import Code, Job, QueryOptions
from livehist.submaster.locality import Locality
from livehist.submaster.site_job import SiteJob


def test_readers_of_a_shared_root_prefer_fixed_ranges_and_then_help_each_other():
    files = [FileRecord(f"{index}.root", "Events", 1, 10, b"", (0, 10), ("shared",)) for index in range(9)]
    job = SiteJob(Job("job", "query", "user", Code(""), QueryOptions(), {}, len(files)))
    job.add_grant(Assignment(ChunkPlan({"data": files}).chunks), now=0.0)
    locality, capacity = Locality(Capacity("site", {}, {})), Capacity("site", {}, {"shared": []})
    workers = {name: SimpleNamespace(name=name, slot_count=1, capacity=capacity) for name in "cab"}
    for worker in workers.values():
        locality.add_worker(worker)

    def select_chunks(name):
        return locality.select_local_chunks(job, workers[name], now=0.0)

    assert [list(select_chunks(name)) for name in "abc"] == [[0, 1, 2], [3, 4, 5], [6, 7, 8]]
    job.ledger.assign_chunks("b", select_chunks("b"), directive_sequence=1)
    assert list(select_chunks("b")) == [0, 1, 2, 6, 7, 8]
    locality.remove_worker(workers["a"])
    assert list(select_chunks("b")) == [0, 1, 2]
