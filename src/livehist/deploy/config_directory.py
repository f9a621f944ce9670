"""The directory with a cluster's secrets, its administrator's client.toml, and one subdirectory per node."""

import functools
import hashlib
import secrets
from pathlib import Path

from msgspec.structs import replace

from livehist.client.settings import URL_PREFIX, ClientSettings, save_settings
from livehist.deploy.certificates import CertificateAuthority
from livehist.deploy.config import MasterConfig, NodeConfig, encode_config
from livehist.system.durable_files import write_private_file
from livehist.transport.addresses import split_address
from livehist.transport.credentials import TlsFiles

NODE_TLS_FILES = TlsFiles("ca.pem", "node.pem", "node.key")
ETCD_TLS_FILES = TlsFiles("etcd-ca.pem", "etcd.pem", "etcd.key")


def hash_admin_token(token: str) -> str:
    return hashlib.sha256(token.encode()).hexdigest()


class ConfigDirectory:
    """Secrets and authorities are created on first use and then kept, so rewritten nodes still match running ones."""

    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self.client_settings_path = self.path / "client.toml"

    def load_secret(self, name: str) -> str:
        path = self.path / "secrets" / name
        if not path.exists():
            write_private_file(path, secrets.token_hex(24).encode())
        return path.read_text().strip()

    def list_config_paths(self) -> list[Path]:
        return sorted(self.path.glob("nodes/*/node.toml"))

    def list_certified_nodes(self) -> set[str]:
        names = {path.parent.name for path in self.path.glob(f"nodes/*/{NODE_TLS_FILES.certificate_file}")}
        return names | self._node_authority.list_names()

    def get_generated_path(self, name: str) -> Path:
        """Return the path of the node's configuration as the topology gave it, without the operator's edits.

        It outlasts both the move of nodes/ to the machines and the deletion of leaked secrets/.
        """
        return self.path / "generated" / f"{name}.toml"

    def list_generated_paths(self) -> list[Path]:
        return sorted(self.path.glob("generated/*.toml"))

    def write_generated_config(self, config: NodeConfig, suffix: str = ".toml") -> Path:
        if isinstance(config, MasterConfig):
            config = replace(config, admin_token=hash_admin_token(config.admin_token))
        write_private_file(path := self.get_generated_path(config.name).with_suffix(suffix), encode_config(config))
        return path

    def revoke_node(self, name: str) -> None:
        """Make the nodes that are written from now on refuse every certificate that `name` has had."""
        self._node_authority.revoke_certificates(name, self.path / "nodes" / name / NODE_TLS_FILES.certificate_file)

    def write_node(self, config: NodeConfig, name: str | None = None) -> Path:
        """Write `config` and its certificates to nodes/`name`, by default its own. Return the path of node.toml.

        The certificates have their default file names. Any others in `config` are the operator's own files.
        """
        name = name or config.name
        directory = self.path / "nodes" / name
        if config.tls is not None:
            hosts = [split_address(config.address)[0]]
            self._node_authority.issue_certificate(name, hosts, directory, NODE_TLS_FILES)
        if isinstance(config, MasterConfig) and config.etcd is not None:
            host = next(member.host for member in config.etcd.members if member.name == config.name)
            self._etcd_authority.issue_certificate(name, [host], directory, ETCD_TLS_FILES)
        write_private_file(directory / "node.toml", encode_config(config))
        return directory / "node.toml"

    def write_client_settings(self, master: MasterConfig) -> None:
        ca_file = None if master.tls is None else NODE_TLS_FILES.ca_file
        if ca_file is not None:
            self._node_authority.write_certificate(self.path / ca_file)
        url = URL_PREFIX + ",".join(master.master_addresses)
        save_settings(ClientSettings(url, master.admin_token, ca_file), self.client_settings_path)

    @functools.cached_property
    def _node_authority(self) -> CertificateAuthority:
        return CertificateAuthority(self.path / "secrets" / "node.pem")

    @functools.cached_property
    def _etcd_authority(self) -> CertificateAuthority:
        """etcd admits every certificate of its authority, so it has one of its own that signs only for masters."""
        return CertificateAuthority(self.path / "secrets" / "etcd.pem")
