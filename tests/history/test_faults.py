import pytest

from tests.history.driver import FAULT_SEQUENCES, REBOOT_COUNTS, SECOND_MASTER_SEQUENCE
from tests.history.local_run import run_fault_test


@pytest.mark.parametrize("tls", [False, True], ids=["plaintext", "tls"])
def test_promises_hold_under_every_kind_of_fault(tmp_path, require_program, tls):
    require_program("etcd")

    report = run_fault_test(tmp_path, seed=1, round_count=1, site_count=3, tls=tls)

    assert not report.violations, str(report)
    assert report.statistics["faults"] == sum(map(len, FAULT_SEQUENCES)) + sum(REBOOT_COUNTS)
    for name in (
        "distinct outputs: large",
        "skims: complete",
        "final commits: complete",
        "lag samples with all sites reachable",
    ):
        assert report.statistics[name] > 0, str(report)
    assert any(tmp_path.glob("state/masters/*/blobs/archive.*")), "no query was archived"


def test_promises_hold_with_five_masters_pool_workers_and_subchunks(tmp_path, require_program):
    require_program("etcd")

    report = run_fault_test(tmp_path, seed=1, round_count=1, site_count=5, master_count=5, has_pools=True)

    assert not report.violations, str(report)
    sequences = [*FAULT_SEQUENCES, SECOND_MASTER_SEQUENCE]
    assert report.statistics["faults"] == sum(map(len, sequences)) + sum(REBOOT_COUNTS[:-1]) + 5
    for name in ("subchunk starts", "divisible events saved", "pool workers with a logged start", "skims: complete"):
        assert report.statistics[name] > 0, str(report)
