"""Data sets that were stored before their records named the queries of earlier versions."""

import json

from livehist.model.codec import decode, encode
from livehist.model.derived import LOCAL_MANIFEST_NAME
from tests.cluster.test_derived_data import read_rows
from tests.unit.catalog.test_catalog_scan import SimulatedCluster, build_record
from tests.unit.local.test_local_replacement import write_skim
from tests.unit.storage_fakes import run_with_virtual_clock


@run_with_virtual_clock
async def test_catalog_entry_of_version_5_is_loaded():
    cluster = SimulatedCluster()
    await cluster.start_leader()
    await cluster.catalog.add_dataset("dy", "owner", [build_record("a")], {}, [])
    expected, store = cluster.catalog.get_dataset("dy", "owner"), cluster.catalog._store
    entry = decode((await store.get_prefix("datasets/"))["datasets/dy"], dict)
    del entry["earlier_query_ids"]
    await store.commit({"datasets/dy": encode(entry | {"format_version": 5})})
    await cluster.start_leader()
    assert cluster.catalog.get_dataset("dy", "owner") == expected


def test_local_skim_of_version_2_is_replaced(tmp_path):
    write_skim(tmp_path, 10)
    manifest = json.loads((path := tmp_path / "skim" / LOCAL_MANIFEST_NAME).read_text())
    del manifest["input_names"], manifest["joint_query_ids"]
    path.write_text(json.dumps(manifest | {"format_version": 2}))
    write_skim(tmp_path, 5)
    assert read_rows(list(tmp_path.glob("skim/*.root"))).id.tolist() == list(range(5))
