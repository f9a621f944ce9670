"""The configuration and the process of one etcd member."""

import asyncio
import contextlib
import functools
import ipaddress
import os
import re
import shutil
import signal
import ssl
import subprocess
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from livehist.errors import InvalidRequestError, LivehistError
from livehist.storage.metadata.fenced import MAX_COMMIT_BYTES, MAX_COMMIT_KEYS
from livehist.system.linux import set_parent_death_signal
from livehist.transport.addresses import join_address

# The releases whose options `build_arguments` knows, and whose write-ahead log the module `log` can read and amend.
SUPPORTED_VERSIONS = [(3, 4), (3, 5), (3, 6), (3, 7)]
# Earlier patch releases can lose writes in a crash, or cannot return more than 4 MiB. These are etcd's own minimums.
MIN_PATCH_VERSIONS = {(3, 4): 22, (3, 5): 6}
MAX_TRANSACTION_OPERATIONS = 2 * MAX_COMMIT_KEYS
MAX_REQUEST_BYTES = MAX_COMMIT_BYTES + (1 << 20)


class EtcdProgram(NamedTuple):
    path: str
    version: tuple[int, int]


class EtcdPeer(NamedTuple):
    name: str
    host: str
    client_port: int
    peer_port: int

    @property
    def endpoint(self) -> str:
        return join_address(self.host, self.client_port)

    @property
    def listen_host(self) -> str:
        """etcd listens only on an IP address or on localhost."""
        try:
            return str(ipaddress.ip_address(self.host))
        except ValueError:
            return "127.0.0.1" if self.host == "localhost" else "0.0.0.0"


class EtcdTlsFiles(NamedTuple):
    """A certificate that is valid for the member's host, both as a server and as a client."""

    certificate_file: Path | str
    key_file: Path | str
    ca_file: Path | str

    def create_context(self, *, is_server: bool) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
        context.verify_mode = ssl.CERT_REQUIRED
        try:
            context.load_cert_chain(self.certificate_file, self.key_file)
            context.load_verify_locations(self.ca_file)
        except OSError as error:
            raise InvalidRequestError(f"cannot load etcd's TLS files {', '.join(map(str, self))}: {error}") from error
        return context


@dataclass(frozen=True)
class EtcdConfiguration:
    program: EtcdProgram
    member: EtcdPeer
    data_directory: Path
    tls: EtcdTlsFiles | None
    quota_bytes: int
    listen_peer_port: int | None

    def get_peer_url(self, peer: EtcdPeer) -> str:
        return self._format_url(peer.host, peer.peer_port)

    def build_arguments(
        self, cluster: Sequence[EtcdPeer], *, is_new_cluster: bool, is_forced: bool, cluster_id: str | None = None
    ) -> list[str]:
        """etcd ignores `cluster`, `is_new_cluster` and `cluster_id` once it has a write-ahead log."""
        member = self.member
        options: dict[str, object] = {
            "name": member.name,
            "data-dir": self.data_directory,
            "listen-client-urls": self._format_url(member.listen_host, member.client_port),
            "listen-peer-urls": self._format_url(member.listen_host, self.listen_peer_port or member.peer_port),
            "advertise-client-urls": self._format_url(member.host, member.client_port),
            "initial-advertise-peer-urls": self.get_peer_url(member),
            "initial-cluster": ",".join(f"{peer.name}={self.get_peer_url(peer)}" for peer in cluster),
            "initial-cluster-state": "new" if is_new_cluster else "existing",
            # Members with different tokens reject each other's messages. "etcd-cluster" is etcd's default.
            "initial-cluster-token": cluster_id or "etcd-cluster",
            "force-new-cluster": is_forced,
            "heartbeat-interval": 50,
            "election-timeout": 500,  # over 10 round trips of 40 ms
            "pre-vote": True,  # a member that returns from a partition does not depose the leader
            # The check delays a rejoin until the peers have been connected for 5 s. Their quorum is confirmed instead.
            "strict-reconfig-check": False,
            "max-txn-ops": MAX_TRANSACTION_OPERATIONS,
            "max-request-bytes": MAX_REQUEST_BYTES,
            "quota-backend-bytes": self.quota_bytes,
            "auto-compaction-mode": "periodic",
            "auto-compaction-retention": "1m",
            "snapshot-count": 5_000,  # bounds the log entries in memory
            "logger": "zap",
            "log-level": "error",
        }
        if self.tls is not None:
            for prefix in ("", "peer-"):
                options[prefix + "cert-file"] = self.tls.certificate_file
                options[prefix + "key-file"] = self.tls.key_file
                options[prefix + "trusted-ca-file"] = self.tls.ca_file
                options[prefix + "client-cert-auth"] = True
            # Behind NAT, a peer's source address is not in its certificate. The signature is still verified.
            prefix = "experimental-" if self.program.version < (3, 6) else ""
            options[prefix + "peer-skip-client-san-verification"] = True
        return [f"--{name}={value}" for name, value in options.items()]

    def _format_url(self, host: str, port: int) -> str:
        return f"{'https' if self.tls else 'http'}://{join_address(host, port)}"


def find_etcd() -> EtcdProgram:
    """Return the etcd on PATH. Raises `LivehistError` if it is absent or not one of `SUPPORTED_VERSIONS`."""
    first, last = (".".join(map(str, SUPPORTED_VERSIONS[index])) for index in (0, -1))
    requirement = f"a cluster with several masters needs etcd {first} to {last} on PATH"
    if (path := shutil.which("etcd")) is None:
        raise LivehistError(f"{requirement} (Debian package: etcd-server)")
    result = subprocess.run([path, "--version"], env={}, capture_output=True, text=True)
    match = re.search(r"etcd Version: (\d+)\.(\d+)\.(\d+)\S*", result.stdout)
    if not match or (version := (int(match[1]), int(match[2]))) not in SUPPORTED_VERSIONS:
        output = match[0] if match else result.stdout + result.stderr
        raise LivehistError(f"{requirement}, but `{path} --version` printed {output[:200]!r}")
    check_patch_version(path, *map(int, match.groups()))
    return EtcdProgram(path, version)


def check_patch_version(subject: str, major: int, minor: int, patch: int) -> None:
    if patch < (min_patch := MIN_PATCH_VERSIONS.get((major, minor), 0)):
        raise InvalidRequestError(
            f"{subject} is etcd {major}.{minor}.{patch}, which can lose or fail to return data; "
            f"upgrade it to {major}.{minor}.{min_patch} or later"
        )


@contextlib.asynccontextmanager
async def run_etcd(executable: str, arguments: Sequence[str]) -> AsyncIterator[asyncio.subprocess.Process]:
    """Run etcd until the block ends. The kernel kills it if the calling thread exits, by SIGKILL too."""
    prepare_child = functools.partial(set_parent_death_signal, signal.SIGKILL, os.getpid())
    # The environment is empty because etcd reads options from ETCD_* and a proxy from HTTPS_PROXY.
    process = await asyncio.create_subprocess_exec(
        executable, *arguments, stdin=asyncio.subprocess.DEVNULL, env={}, preexec_fn=prepare_child
    )
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()
