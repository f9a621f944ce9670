"""A root with `credentials = "user"` gives each user the access that `xrdcp` has, on a real XRootD server."""

import contextlib
import io
import os
import time
from pathlib import Path
from unittest import mock

import psutil
import pytest

import livehist
from livehist.client.connection import LeaderConnection
from livehist.errors import AuthenticationError
from livehist.model.credentials import ForwardCredential
from livehist.system.durable_files import write_private_file
from tests.cluster.pool_processes import PoolProcesses
from tests.cluster.test_catalog import write_events
from tests.cluster.test_derived_data import wait_until
from tests.token_storage import start_token_storage

VALUE_BY_DIRECTORY = {"alice": 1, "bob": 2, "shared": 3}
VARIABLE_BY_KIND = {"token": "BEARER_TOKEN_FILE", "proxy": "X509_USER_PROXY"}
RENEWAL_COUNT = 20


@pytest.fixture
def storage(require_program, monkeypatch, tmp_path):
    """The nodes inherit a token for every directory, which they must never present."""
    with start_token_storage(require_program, monkeypatch) as storage:
        for name, value in VALUE_BY_DIRECTORY.items():
            write_events(storage.directory / name / "0.root", [value])
        write_private_file(
            tmp_path / "node-token", storage.create_token("node", directories=VALUE_BY_DIRECTORY).encode()
        )
        monkeypatch.setenv("BEARER_TOKEN_FILE", str(tmp_path / "node-token"))
        yield storage


@pytest.fixture
def log_in(storage, tmp_path):
    """Return a context manager for a client whose process has only `secret`, in the file `client.credential_path`."""

    @contextlib.contextmanager
    def open_client(cluster, user, secret, kind="token"):
        (directory := tmp_path / "credentials").mkdir(exist_ok=True)
        write_private_file(path := directory / user, secret.encode())
        with pytest.MonkeyPatch.context() as patch:
            patch.delenv("BEARER_TOKEN_FILE")
            if secret:
                patch.setenv(VARIABLE_BY_KIND[kind], str(path))
            with cluster.connect(user) as client:
                client.credential_path = path
                yield client

    return open_client


def start_cluster(storage, protocol="roots", worker_count=1, **options):
    return livehist.LocalCluster(
        {"site": storage.url_by_protocol[protocol]}, worker_count, user_credential_sites=["site"], **options
    )


def list_values(client, dataset, **options):
    query = client.submit(lambda events: events.x.tolist(), dataset, **{"unavailable_timeout": 0} | options)
    return query.result(120).outputs


def can_read(client, dataset, value):
    try:
        assert list_values(client, dataset) == [value]
    except (livehist.IncompleteResultError, livehist.RegistrationError) as error:
        assert any(text in str(error) for text in ("permission denied", "HTTP status 403")), error
        return False
    return True


def write_slow_dataset(storage, file_count):
    for index in range(1, file_count):
        write_events(storage.directory / "alice" / f"{index}.root", [1 + index])
    return file_count * (file_count + 1) // 2


@pytest.mark.parametrize("kind", VARIABLE_BY_KIND)
@pytest.mark.parametrize("protocol", ["roots", "https"])
def test_access_equals_that_of_xrdcp(storage, log_in, protocol, kind):
    """Bob's queries come second, so they meet Alice's connections, indexes and cached columns."""
    create_secret = storage.create_token if kind == "token" else storage.create_proxy
    with start_cluster(storage, protocol) as cluster:
        with log_in(cluster, "admin", storage.create_token("admin", directories=VALUE_BY_DIRECTORY)) as client:
            for name in VALUE_BY_DIRECTORY:
                client.register_dataset(name, f"{name}/0.root")
        for user in ("alice", "bob"):
            with log_in(cluster, user, create_secret(user), kind) as client:
                for name, value in VALUE_BY_DIRECTORY.items():
                    expected = storage.can_copy(f"{name}/0.root", {VARIABLE_BY_KIND[kind]: str(client.credential_path)})
                    assert expected == (name in (user, "shared"))
                    for dataset in (name, f"{name}/0.root", f"{storage.url_by_protocol[protocol]}/{name}/0.root"):
                        assert can_read(client, dataset, value) == expected, (user, dataset)
                    assert (client.verify_dataset(name) == []) == expected
        with log_in(cluster, "carol", "") as client:
            with pytest.raises(AuthenticationError, match="credential of user 'carol' is not known"):
                list_values(client, "shared")
            with pytest.raises(livehist.RegistrationError, match="credential of user 'carol' is not known"):
                client.register_dataset("copy", "shared/0.root")


def test_relayed_reads_and_the_debugger_use_the_users_token(storage, log_in, tmp_path, monkeypatch, capsys):
    """The only worker is at another site, and Alice's second token no longer covers her directory."""
    write_events(tmp_path / "public" / "public.root", [4])
    sites = {"site": storage.url_by_protocol["roots"], "other": tmp_path / "public"}
    with livehist.LocalCluster(sites, {"site": 0, "other": 1}, wan_rtt_ms=0, user_credential_sites=["site"]) as cluster:
        with log_in(cluster, "alice", storage.create_token("alice")) as alice:
            alice.register_dataset("private", "alice/*.root")
            assert list_values(alice, "private") == list_values(alice, "private") == [1]
            query = alice.submit(lambda events: 1 // 0, "private")
            with pytest.raises(livehist.QueryFailedError):
                query.result(120)
            monkeypatch.setattr("sys.stdin", io.StringIO("p events.x[0] * 4321\nq\n"))
            query.list_failures()[0].debug()
            assert "4321" in capsys.readouterr().out
        with log_in(cluster, "bob", storage.create_token("bob")) as bob:
            assert not can_read(bob, "private", 1)
            with pytest.raises(livehist.RegistrationError, match=r"permission denied.*an absolute path"):
                bob.register_dataset("copy", "alice/*.root")
        with log_in(cluster, "carol", "") as carol:
            assert list_values(carol, "public.root") == list_values(carol, f"{tmp_path}/public/*.root") == [4]
        with log_in(cluster, "alice", storage.create_token("alice", directories=["shared"])) as alice:
            assert not can_read(alice, "private", 1)
            with contextlib.suppress(livehist.LivehistError):
                monkeypatch.setattr("sys.stdin", io.StringIO("p events.x[0] * 4321\nq\n"))
                alice.get_query(query.id).list_failures()[0].debug()
            assert "4321" not in capsys.readouterr().out


@pytest.mark.parametrize("kind", VARIABLE_BY_KIND)
def test_pool_reads_through_renewals_and_no_file_or_executor_gets_a_secret(storage, log_in, tmp_path, kind):
    """Each credential is valid for 8 s, and a new file is opened about twice a second."""
    expected_sum = write_slow_dataset(storage, 5 * RENEWAL_COUNT)
    create_secret = storage.create_token if kind == "token" else storage.create_proxy
    secrets, ended_path = [create_secret("alice")], tmp_path / "ended"

    def sum_slowly(events):
        time.sleep(0 if ended_path.exists() else 0.6)
        texts = [str(os.environ)]
        for path in Path("/proc").glob("[0-9]*/fd/*") if events.x[0] % 20 == 0 else ():
            with contextlib.suppress(OSError):
                texts += [path.read_text()] if "memfd:proxy" in os.readlink(path) else []
        return {"sum": int(events.x[0]), "texts": set(texts)}

    with start_cluster(storage, worker_count=0, tls=True) as cluster, PoolProcesses(cluster, tmp_path) as pool:
        pool.start_workers(1, "--outbound-only")
        with log_in(cluster, "alice", secrets[0], kind) as client:
            client.register_dataset("main", "alice/*.root")
            write_private_file(client.credential_path, create_secret("alice", 8).encode())
            query = client.submit(sum_slowly, "main")
            for _ in range(RENEWAL_COUNT):
                secrets.append(create_secret("alice", 8))
                write_private_file(client.credential_path, secrets[-1].encode())
                time.sleep(2)
            write_private_file(client.credential_path, secrets[0].encode())
            assert query.get_info().status == "running"
            ended_path.touch()
            outputs = query.result(120).outputs
            assert outputs["sum"] == expected_sum
            assert query.get_logs() == []
        texts = [text.encode() for text in outputs["texts"]]
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(OSError):
                texts += [Path(f"/proc/{process.pid}/{name}").read_bytes() for name in ("environ", "cmdline")]
        for path in [*cluster.state_directory.rglob("*"), *(tmp_path / "tmp").rglob("*"), *tmp_path.glob("*.log")]:
            with contextlib.suppress(OSError):
                texts += [path.read_bytes()] if path.is_file() and path.name != "ballast" else []
        fragments = [secret[-40:] if kind == "token" else secret.split("KEY-----")[1][200:230] for secret in secrets]
        assert not any(fragment.encode() in text for text in texts for fragment in fragments)


def test_query_of_a_closed_client_continues_on_a_new_worker_after_a_failover(storage, log_in, require_program):
    require_program("etcd")
    with start_cluster(storage, master_count=3) as cluster:
        cluster.kill_node("worker-site-0")
        with log_in(cluster, "alice", storage.create_token("alice")) as client:
            client.register_dataset("main", "alice/*.root")
            query_id = client.submit(lambda events: events.x.tolist(), "main", unavailable_timeout=600).id
            cluster.kill_node(client.get_cluster_status().leader)
        for name in ("submaster-site", "worker-site-0"):
            cluster.restart_node(name)
        with log_in(cluster, "alice", "") as client:
            assert client.get_query(query_id).result(120).outputs == [1]


def test_query_says_that_it_waits_for_a_credential_and_continues_with_the_next(storage, log_in):
    with start_cluster(storage) as cluster:
        cluster.kill_node("worker-site-0")
        with log_in(cluster, "alice", storage.create_token("alice")) as client:
            client.register_dataset("main", "alice/*.root")
            query_id = client.submit(lambda events: events.x.tolist(), "main", unavailable_timeout=600).id
        for name in ("master-0", "submaster-site", "worker-site-0"):
            cluster.restart_node(name)
        for secret, problem in (("", "is not known"), (storage.create_token("alice", -1), "has expired")):
            with log_in(cluster, "alice", secret) as client:
                query, expected = client.get_query(query_id), f"storage credential of user 'alice' {problem}"
                wait_until(lambda: any(expected in item.reason for item in query.list_unreadable_ranges()))  # noqa: B023
        with log_in(cluster, "alice", storage.create_token("alice")) as client:
            assert client.get_query(query_id).result(120).outputs == [1]


def test_reuse_cached_steps_and_skims_give_another_user_nothing(storage, log_in):
    @livehist.cached
    def double_values(values):
        return 2 * values

    def list_doubled(events):
        return double_values(events.x).tolist()

    with start_cluster(storage) as cluster:
        with log_in(cluster, "alice", storage.create_token("alice")) as alice:
            alice.register_dataset("private", "alice/0.root")
            for expected_count in (0, 1):
                view = alice.submit(list_doubled, "private", reuse=True).result(120)
                assert (view.outputs, view.info.reused_event_count) == ([2], expected_count)
            alice.submit(lambda events: livehist.Snapshot({"x": events.x}, "skim"), "private").result(120)
        with log_in(cluster, "bob", storage.create_token("bob")) as bob:
            with pytest.raises(livehist.IncompleteResultError, match="permission denied") as error:
                bob.submit(list_doubled, "private", reuse=True, unavailable_timeout=0).result(120)
            assert error.value.view.event_count == 0
            with pytest.raises(livehist.LivehistError, match="alice/skim"):
                list_values(bob, "alice/skim")
        with log_in(cluster, "alice", "") as alice:
            alice.share_dataset("skim", "bob")
        with log_in(cluster, "bob", "") as bob:
            assert list_values(bob, "alice/skim") == [1]


def test_cluster_without_such_a_root_gets_no_credential(tmp_path, monkeypatch):
    monkeypatch.setenv("BEARER_TOKEN", "secret")
    write_events(tmp_path / "data/0.root", [1])
    spy = mock.patch.object(LeaderConnection, "call", autospec=True, side_effect=LeaderConnection.call)
    with livehist.LocalCluster({"site": tmp_path / "data"}, 1) as cluster, spy as call:
        assert list_values(cluster.connect(), "0.root") == [1]
    requests = [item.args[1] for item in call.call_args_list if isinstance(item.args[1], ForwardCredential)]
    assert requests and not any(request.credential for request in requests)
