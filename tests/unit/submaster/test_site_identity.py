"""A sub-master whose disk is as empty or as old as the master's, and workers that know better."""

import asyncio
from types import SimpleNamespace

import pytest

from livehist.control.cluster_identity import ClusterIdentity, IdentityFile
from livehist.errors import UnavailableError
from livehist.master.foreign_sites import ForeignSites
from livehist.model.control_messages import Directive, Report
from livehist.submaster.site_identity import SiteIdentity


def build_report(name, sequence=1, **fields):
    return Report(name, "", "", sequence, 0.0, "", 0, **fields)


def send_directive(site, term_token, acknowledged_sequence=0):
    directive = Directive("", "", 1, "", acknowledged_sequence, 0.0, cluster_id="ours", term_token=term_token)
    site.adopt_directive(directive, tasks=None)


def take_report(site, sequence=1):
    site.complete_report(report := build_report("site", sequence))
    return report


def get_worker_token(site):
    site.complete_directive(directive := Directive("", "", 1, "", 0, 0.0))
    return directive.term_token


def test_foreign_worker_is_ignored_and_reported_until_it_has_no_id():
    async def check_worker():
        site, sites = SiteIdentity(IdentityFile()), ForeignSites()
        assert not site.accept_report(build_report("worker", cluster_id="theirs"))
        assert not site.accept_report(build_report("own", cluster_id="ours"))
        assert sites.accept_report(take_report(site), "ours")
        with pytest.raises(UnavailableError, match="worker worker belongs to cluster theirs"):
            sites.check_minority(own_worker_count=1)
        sites.check_minority(own_worker_count=2)
        send_directive(site, "first")
        assert site.accept_report(build_report("own", cluster_id="ours"))
        assert not site.accept_report(build_report("worker", cluster_id="theirs"))
        assert site.accept_report(build_report("worker"))
        assert sites.accept_report(take_report(site), "ours")
        sites.check_minority(own_worker_count=0)

    asyncio.run(check_worker())


@pytest.mark.xfail(
    strict=True, raises=UnavailableError, reason="journal/bugs/bug-moved_workers_stop_healthy_cluster.md"
)
def test_cluster_serves_while_half_of_its_workers_are_foreign():
    async def check_cluster():
        site, sites = SiteIdentity(IdentityFile()), ForeignSites()
        send_directive(site, "first")
        assert site.accept_report(build_report("own", cluster_id="ours"))
        assert not site.accept_report(build_report("moved", cluster_id="theirs"))
        assert sites.accept_report(take_report(site), "ours")
        sites.check_minority(own_worker_count=1)

    asyncio.run(check_cluster())


def test_worker_keeps_an_unknown_token_until_a_leader_has_saved_its_check():
    async def check_tokens():
        site, report = SiteIdentity(IdentityFile()), build_report("worker", cluster_id="ours", term_token="lost")
        send_directive(site, "restored")
        assert site.accept_report(report)
        assert take_report(site, sequence=5).worker_term_tokens == ["lost"]
        for token, acknowledged_sequence in [("restored", 4), ("", 5)]:
            send_directive(site, token, acknowledged_sequence)
            assert (get_worker_token(site), take_report(site, sequence=6).worker_term_tokens) == ("", ["lost"])
        send_directive(site, "restored", acknowledged_sequence=5)
        assert site.accept_report(report)
        assert (get_worker_token(site), take_report(site).worker_term_tokens) == ("restored", [])

    asyncio.run(check_tokens())


def test_identity_file_of_either_version_is_read_unless_it_is_corrupt(tmp_path):
    async def write_file():
        writes, directive = [], Directive("", "", 1, "", 0, 0.0, cluster_id="ours", term_token="second")
        IdentityFile(tmp_path).adopt_directive(directive, SimpleNamespace(spawn=writes.append))
        await writes[0]

    (path := tmp_path / "cluster-id.json").write_text('{"format_version":1,"cluster_id":"ours","term_token":"first"}')
    assert IdentityFile(tmp_path).identity == ClusterIdentity("ours", "first")
    asyncio.run(write_file())
    assert IdentityFile(tmp_path).identity == ClusterIdentity("ours", "second")
    path.write_text(path.read_text().replace("ours", "ourr"))
    assert IdentityFile(tmp_path).identity == ClusterIdentity()
