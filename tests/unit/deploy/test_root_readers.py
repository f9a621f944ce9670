import re

import pytest

from livehist.deploy.config import decode_config
from livehist.deploy.provisioning import initialize_cluster
from livehist.deploy.root_readers import check_readers, choose_local_readers, restrict_credentials
from livehist.deploy.topology import SiteSpec, Topology
from livehist.errors import InvalidRequestError
from livehist.events.backends.credentials import read_bearer_token
from livehist.model.files import StorageRoot
from livehist.system import access_rules

URL = "root://storage.example//store"


@pytest.fixture(autouse=True)
def remove_credentials(monkeypatch):
    monkeypatch.setattr(access_rules.os, "environ", {})
    monkeypatch.setattr(access_rules, "_STORAGE_CREDENTIAL_PATHS", ())


def initialize_roots(directory, **settings):
    site = SiteSpec(submaster="head", workers=["head"], shared_roots=[StorageRoot("site", URL, **settings)])
    return [config.storage_roots[0] for config in initialize_cluster(Topology(sites={"site": site}), directory)[1:]]


def downgrade_configs(directory):
    for path in [*directory.glob("nodes/*/node.toml"), *directory.glob("generated/*.toml")]:
        path.write_text(path.read_text().replace("format_version = 2", "format_version = 1"))


@pytest.mark.parametrize("variable", ["BEARER_TOKEN_FILE", "X509_USER_PROXY", "KRB5CCNAME", "XrdSecSSSKT"])
def test_root_that_is_read_with_a_credential_needs_readers(variable):
    check_readers([StorageRoot("eos", URL)])
    access_rules.os.environ[variable] = "/path"
    check_readers([StorageRoot("disk", "/data"), StorageRoot("eos", URL, readers=())])
    with pytest.raises(InvalidRequestError, match=re.escape(f"'eos' would be read with ${variable}")):
        check_readers([StorageRoot("eos", URL)])


@pytest.mark.parametrize(
    ("options", "is_presented"), [({}, False), ({"credentials": "user"}, False), ({"readers": "all"}, True)]
)
def test_credential_that_appears_later_is_presented_only_with_readers(options, is_presented):
    restrict_credentials([StorageRoot("disk", "/data"), StorageRoot("eos", URL, **options)])
    access_rules.os.environ["BEARER_TOKEN"] = "secret"
    assert bool(read_bearer_token()) == ("XrdSecPROTOCOL" not in access_rules.os.environ) == is_presented


def test_credential_in_the_url_needs_readers_and_is_not_shown():
    with pytest.raises(InvalidRequestError, match="the credential in its URL") as error:
        check_readers([StorageRoot("web", "https://user:password@storage.example/data")])
    assert "password" not in str(error.value)


def test_directory_cannot_have_readers():
    with pytest.raises(InvalidRequestError, match="any analysis can open"):
        StorageRoot("disk", "/data", readers=("alice",))


def test_roots_of_the_previous_release_keep_their_access_through_init(tmp_path):
    assert [root.readers for root in initialize_roots(tmp_path)] == [None, None]
    downgrade_configs(tmp_path)
    assert decode_config(tmp_path / "nodes/worker-head/node.toml").storage_roots[0].readers == "all"
    assert [root.readers for root in initialize_roots(tmp_path)] == ["all", "all"]
    assert [root.readers for root in initialize_roots(tmp_path, readers=("alice",))] == [("alice",)] * 2
    assert [root.readers for root in initialize_roots(tmp_path)] == [("alice",)] * 2


def test_cluster_up_keeps_a_credential_to_the_administrator_unless_it_was_shared(tmp_path):
    sites = {"site": URL, "local": "/data"}
    assert choose_local_readers(sites, {}, tmp_path) == {"site": None}
    access_rules.os.environ["BEARER_TOKEN"] = "secret"
    assert choose_local_readers(sites, {}, tmp_path) == {"site": ()}
    assert choose_local_readers(sites, {"site": "alice, bob"}, tmp_path) == {"site": ("alice", "bob")}
    initialize_roots(tmp_path / "config")
    downgrade_configs(tmp_path / "config")
    assert choose_local_readers(sites, {}, tmp_path) == {"site": "all"}
