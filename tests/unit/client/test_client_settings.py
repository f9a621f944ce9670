import pytest

from livehist.client.settings import ClientSettings, parse_url, resolve_settings, save_settings
from livehist.errors import InvalidRequestError

SAVED = ClientSettings("livehist://a:1,b:2", "saved-token", "/etc/ca.pem")


@pytest.fixture(autouse=True)
def isolate_environment(monkeypatch, tmp_path):
    for name in ("LIVEHIST_URL", "LIVEHIST_TOKEN", "LIVEHIST_CA_FILE"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("LIVEHIST_CONFIG", str(tmp_path / "client.toml"))


def test_arguments_override_environment_which_overrides_file(monkeypatch):
    assert save_settings(SAVED).stat().st_mode & 0o077 == 0
    assert resolve_settings() == SAVED
    monkeypatch.setenv("LIVEHIST_TOKEN", "environment-token")
    assert resolve_settings().token == "environment-token"
    assert resolve_settings("livehist://b:2", "argument") == ClientSettings("livehist://b:2", "argument", "/etc/ca.pem")


def test_saved_token_is_not_sent_to_another_cluster():
    save_settings(SAVED)
    with pytest.raises(InvalidRequestError, match="no token for livehist://other:1"):
        resolve_settings("livehist://other:1")
    assert SAVED.token not in repr(SAVED)


def test_missing_settings_name_the_alternatives():
    with pytest.raises(InvalidRequestError, match=r"LIVEHIST_URL.*client\.toml"):
        resolve_settings()


@pytest.mark.parametrize("url", ["", "livehist://host", "http://host:1", "livehist://host:70000", "livehist://a:1,"])
def test_malformed_url_is_refused(url):
    with pytest.raises(InvalidRequestError, match="must have the form"):
        parse_url(url)
