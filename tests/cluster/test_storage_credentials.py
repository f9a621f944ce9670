"""A node presents its storage credentials only to its storage roots."""

import pytest

import livehist
from livehist.system.access_rules import Access
from livehist.system.anonymous_access import build_confinement
from tests.cluster.test_catalog import write_events
from tests.storage_servers import share_xrootd_key, start_xrootd_server


def test_url_under_no_root_is_scanned_and_read_without_the_nodes_key(tmp_path, monkeypatch, require_program):
    def list_values(client, pattern):
        return client.submit(lambda events: events.x.tolist(), pattern, unavailable_timeout=0).result(120).outputs

    key_path = tmp_path / "keytab"
    with (
        share_xrootd_key(key_path, monkeypatch, require_program) as config,
        start_xrootd_server(require_program, config) as root_server,
        start_xrootd_server(require_program) as other_server,
        livehist.LocalCluster({"a": root_server.url}, workers_per_site=1) as cluster,
    ):
        client, url = cluster.connect("user_a"), other_server.url + "other.root"
        write_events(root_server.directory / "a.root", [1])
        write_events(other_server.directory / "other.root", [2])
        client.register_dataset("other", url)
        other_server.close()
        with (other_server.directory.parent / "xrootd.cfg").open("a") as file:
            file.write(config)
        other_server.start()
        assert list_values(client, "a.root") == [1]
        with pytest.raises(livehist.IncompleteResultError, match="Auth failed"):
            list_values(client, "other")
        for pattern in (url, f"{url}?xrd.sss={key_path}"):
            with pytest.raises(livehist.RegistrationError, match="Auth failed"):
                list_values(client, pattern)


def test_credential_that_appears_later_is_hidden_from_readers(tmp_path, monkeypatch):
    monkeypatch.setenv("BEARER_TOKEN_FILE", str(path := tmp_path / "later_token"))
    assert path in build_confinement([]).build_rules().list_paths(Access.HIDDEN)
