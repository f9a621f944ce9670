"""What a worker's certificate permits, over real TLS connections."""

import asyncio
import contextlib

import pytest
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from msgspec.structs import replace

from livehist.deploy.certificates import CertificateAuthority
from livehist.errors import AuthenticationError, UnavailableError
from livehist.membership.authority import PoolAuthority, build_worker_name, create_pool_authority
from livehist.membership.permissions import check_permission
from livehist.membership.trust import PoolGate
from livehist.model.client_messages import DrainNode
from livehist.model.control_messages import Probe, Report
from livehist.model.derived_messages import DeleteStoredFiles, HandOverFiles
from livehist.model.members import Member
from livehist.model.node_messages import DeliverPartial, GetArtifacts
from livehist.model.pool_messages import PoolTrust
from livehist.transport.certificate_builder import encode_key, generate_key
from livehist.transport.credentials import Credentials, TlsFiles, load_node_credentials, open_memory_file
from livehist.transport.interface import Reply
from livehist.transport.pool_workers import WorkerIdentity
from livehist.transport.tcp import TcpNetwork
from tests.unit.transport.test_transport import TIMEOUT, issue_credentials, run_on_event_loop, wait_until

AUTHORITY = PoolAuthority(create_pool_authority())
TRUST = PoolTrust(AUTHORITY.trust_pem, {"id": "batch"})
MEMBER = Member("w", "site", "w@", "incarnation", pool="batch")
REPORT = Report("w", "w@", "incarnation", 1, 0.0, "", 0, members=[MEMBER])


class EchoNode:
    def __init__(self, credentials):
        self.network, self.messages = TcpNetwork(credentials), []
        self.gate = PoolGate(self, self.network, credentials, None)
        self.gate.handle_message(TRUST)

    async def __aenter__(self):
        self.address = await self.network.listen("127.0.0.1:0", self.gate, self.gate)
        return self

    async def __aexit__(self, *_):
        await self.network.close()

    def handle_message(self, message):
        self.messages.append(message)

    async def handle_request(self, request):
        return Reply(request.message, [request.payload])


def create_worker(directory, name="w", lifetime_seconds=600, authority=AUTHORITY):
    key, worker = generate_key(), WorkerIdentity(name, "id")
    public_key = key.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    with open_memory_file(
        encode_key(key).decode() + authority.certify_worker(worker, public_key, lifetime_seconds)
    ) as path:
        node = load_node_credentials(TlsFiles(str(directory / "ca.pem"), path, path))
    return EchoNode(Credentials(client_context=node.client_context, server_context=node.server_context, worker=worker))


@pytest.mark.parametrize("has_revocation_list", [False, True])
@run_on_event_loop
async def test_node_reaches_a_worker_over_its_outbound_connections(tmp_path, has_revocation_list):
    if has_revocation_list:
        issue_credentials(tmp_path)
        CertificateAuthority(tmp_path / "authority.pem").revoke_certificates("node", tmp_path / "node.pem")
    async with EchoNode(issue_credentials(tmp_path)) as node, create_worker(tmp_path) as worker:
        with pytest.raises(UnavailableError, match="accepts no connection"):
            await node.network.call("w@", DrainNode("w"), timeout=TIMEOUT)
        worker.network.send(node.address, REPORT)
        await wait_until(lambda: node.messages)
        node.network.send("w@", Probe("any"))
        await wait_until(lambda: worker.messages == [Probe("any")])
        payloads = [bytes([index]) * (index << 18) for index in range(8)]
        calls = (node.network.call("w@", DrainNode("w"), [payload], timeout=TIMEOUT) for payload in payloads)
        assert [response.payload for response in await asyncio.gather(*calls)] == payloads

        node.gate.handle_message(replace(TRUST, names_by_pool_id={}))
        with pytest.raises(UnavailableError, match="has been revoked"):
            await worker.network.call(node.address, GetArtifacts([]), timeout=TIMEOUT)


@run_on_event_loop
async def test_open_connection_is_refused_after_a_revocation(tmp_path):
    async with EchoNode(issue_credentials(tmp_path)) as node, create_worker(tmp_path) as worker:
        await worker.network.call(node.address, GetArtifacts([]), timeout=TIMEOUT)
        with pytest.raises(AuthenticationError, match="may not send this DeleteStoredFiles"):
            await worker.network.call(node.address, DeleteStoredFiles([]), timeout=TIMEOUT)
        node.gate.handle_message(replace(TRUST, names_by_pool_id={}))
        with pytest.raises(AuthenticationError, match="has been revoked"):
            await worker.network.call(node.address, GetArtifacts([]), timeout=TIMEOUT)


@run_on_event_loop
async def test_certificate_is_valid_only_for_its_worker_and_its_lifetime(tmp_path):
    async with contextlib.AsyncExitStack() as nodes:
        node = await nodes.enter_async_context(EchoNode(issue_credentials(tmp_path)))
        worker = await nodes.enter_async_context(create_worker(tmp_path))
        await node.network.call(f"w@{worker.address}", GetArtifacts([]), timeout=TIMEOUT)
        for address in (worker.address, f"other@{worker.address}"):
            with pytest.raises(UnavailableError, match="mismatch"):
                await node.network.call(address, GetArtifacts([]), timeout=TIMEOUT)
        for options in ({"lifetime_seconds": -60}, {"authority": PoolAuthority(create_pool_authority())}):
            invalid_worker = await nodes.enter_async_context(create_worker(tmp_path, **options))
            with pytest.raises(UnavailableError):
                await invalid_worker.network.call(node.address, GetArtifacts([]), timeout=TIMEOUT)


@pytest.mark.parametrize(
    "message",
    [
        replace(REPORT, name="other"),
        replace(REPORT, address="other@"),
        replace(REPORT, members=[replace(MEMBER, name="other")]),
        replace(REPORT, members=[replace(MEMBER, pool="")]),
        replace(REPORT, members=[replace(MEMBER, roots=("derived@w",))]),
        replace(REPORT, members=[replace(MEMBER, readers_by_root={"eos": "all"})]),
        Probe("127.0.0.1:1"),
        DeliverPartial("job", "other", summary=None),
        HandOverFiles("other"),
        DrainNode("other"),
        TRUST,
    ],
)
def test_worker_speaks_only_for_itself(message):
    check_permission("w", "batch", REPORT)
    with pytest.raises(AuthenticationError):
        check_permission("w", "batch", message)


def test_name_follows_from_the_key_and_fits_in_a_certificate():
    names = {build_worker_name("p" * 24, "host/@" * 20, key) for key in (b"first", b"second")}
    assert len(names) == 2
    assert all(len(name) == 64 and "@" not in name and "/" not in name for name in names)
