"""The TOML configuration of one node. docs/operator/deployment.md describes every key."""

import os
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any, ClassVar, Literal, cast

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from livehist.environment.store import DEFAULT_ENVIRONMENT_CACHE_BYTES
from livehist.errors import InvalidRequestError
from livehist.migrations.deploy.node_config import migrate_node_config
from livehist.model.files import StorageRoot, is_url
from livehist.transport.addresses import is_loopback, split_address
from livehist.transport.credentials import TlsFiles

CONFIG_FORMAT_VERSION = 2
NAME_PATTERN = r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,127}\Z"

Role = Literal["master", "submaster", "worker"]
Name = Annotated[str, Meta(pattern=NAME_PATTERN)]
Port = Annotated[int, Meta(ge=1, le=65535)]
PositiveInt = Annotated[int, Meta(ge=1)]
Secret = Annotated[str, Meta(min_length=16, max_length=1024)]
Addresses = Annotated[list[str], Meta(min_length=1)]


class ConfigTable(Struct, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """A TOML table in which a misspelled key is an error."""


class EtcdMemberConfig(ConfigTable, kw_only=True):
    name: Name
    host: str
    client_port: Port
    peer_port: Port


class EtcdConfig(ConfigTable, kw_only=True):
    members: list[EtcdMemberConfig]
    tls: TlsFiles
    listen_peer_port: Port | None = None


class ExternalEtcdConfig(ConfigTable, kw_only=True):
    endpoints: Addresses
    tls: TlsFiles
    key_prefix: Annotated[str, Meta(pattern=r"^[!-~]{1,64}\Z")] = "livehist"

    def __post_init__(self) -> None:
        for address in self.list_addresses():
            if "/" in address:
                raise InvalidRequestError(f"an endpoint must have the form https://host:port, not {address!r}")
            split_address(address)

    def list_addresses(self) -> list[str]:
        return [endpoint.removeprefix("https://").rstrip("/") for endpoint in self.endpoints]


class NodeConfig(ConfigTable, kw_only=True, tag_field="role"):
    role: ClassVar[Role]

    format_version: int = CONFIG_FORMAT_VERSION
    name: Name
    site: Name
    address: str
    state_directory: str
    listen_address: str | None = None
    cluster_secret: Secret | None = None
    metrics_port: Port | None = None
    metrics_host: str = "127.0.0.1"
    log_level: Literal["DEBUG", "INFO", "WARNING", "ERROR"] = "INFO"
    result_memory_bytes: PositiveInt | None = None
    package_index: str | None = None
    tls: TlsFiles | None = None
    routes: dict[str, str] = {}

    def __post_init__(self) -> None:
        if self.format_version != CONFIG_FORMAT_VERSION:
            raise InvalidRequestError(f"format_version is {self.format_version}; expected {CONFIG_FORMAT_VERSION}")
        if (self.tls is None) == (self.cluster_secret is None):
            raise InvalidRequestError("set exactly one of [tls] and cluster_secret")
        self._check_addresses([self.address, self.get_listen_address(), *self.routes.values()])

    @property
    def uses_tls(self) -> bool:
        return self.tls is not None

    def get_listen_address(self) -> str:
        return self.listen_address or self.address

    def list_private_paths(self) -> list[str]:
        """Return the paths that the analyses of other nodes must not read."""
        return [self.state_directory, *([self.tls.key_file] if self.tls else [])]

    def resolve_paths(self, resolve: Callable[[str], str]) -> None:
        self.state_directory = resolve(self.state_directory)
        self.package_index = self.package_index and resolve(self.package_index)
        self.tls = self.tls and self.tls.resolve_paths(resolve)

    def _check_addresses(self, addresses: list[str]) -> None:
        for address in addresses:
            if not is_loopback(split_address(address)[0]) and self.tls is None:
                raise InvalidRequestError(f"{address} is not a loopback address, so [tls] is required")


class MasterConfig(NodeConfig, kw_only=True, tag="master"):
    role: ClassVar[Role] = "master"

    master_addresses: Addresses
    site_names: list[Name]
    admin_token: Secret
    memory_limit_bytes: PositiveInt | None = None
    retention_seconds: Annotated[float, Meta(gt=0)] | None = None
    user_quota_bytes: PositiveInt = 100 * 10**9
    etcd: EtcdConfig | None = None
    external_etcd: ExternalEtcdConfig | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        self._check_addresses(self.master_addresses)
        if self.address not in self.master_addresses:
            raise InvalidRequestError(f"master_addresses must include this master's address {self.address}")
        check_unique("master_addresses", self.master_addresses)
        if self.etcd and self.external_etcd:
            raise InvalidRequestError("set at most one of [etcd] and [external_etcd]")
        if not (self.etcd or self.external_etcd) and len(self.master_addresses) > 1:
            raise InvalidRequestError("several master_addresses require [etcd] or [external_etcd]")
        if self.etcd is not None and self.name not in [member.name for member in self.etcd.members]:
            raise InvalidRequestError(f"etcd.members must include this master's name {self.name!r}")

    def list_private_paths(self) -> list[str]:
        etcd = self.etcd or self.external_etcd
        return [*super().list_private_paths(), *([etcd.tls.key_file] if etcd else [])]

    def resolve_paths(self, resolve: Callable[[str], str]) -> None:
        super().resolve_paths(resolve)
        if etcd := self.etcd or self.external_etcd:
            etcd.tls = etcd.tls.resolve_paths(resolve)


class SiteNodeConfig(NodeConfig, kw_only=True):
    storage_roots: list[StorageRoot] = []
    scan_process_count: PositiveInt | None = None
    derived_directory: str | None = None
    hidden_paths: list[str] = []

    def __post_init__(self) -> None:
        super().__post_init__()
        check_unique("storage_roots", [root.name for root in self.storage_roots])

    def list_private_paths(self) -> list[str]:
        derived_paths = [os.path.join(self.derived_directory, self.name)] if self.derived_directory else []
        return [*super().list_private_paths(), *derived_paths]

    def resolve_paths(self, resolve: Callable[[str], str]) -> None:
        super().resolve_paths(resolve)
        self.hidden_paths = list(map(resolve, self.hidden_paths))
        self.derived_directory = self.derived_directory and resolve(self.derived_directory)
        self.storage_roots = [
            replace(
                root,
                location=resolve(root.location),
                index_directory=root.index_directory and resolve(root.index_directory),
            )
            for root in self.storage_roots
        ]


class SubmasterConfig(SiteNodeConfig, kw_only=True, tag="submaster"):
    role: ClassVar[Role] = "submaster"

    master_addresses: Addresses

    def __post_init__(self) -> None:
        super().__post_init__()
        self._check_addresses(self.master_addresses)


class WorkerConfig(SiteNodeConfig, kw_only=True, tag="worker"):
    role: ClassVar[Role] = "worker"

    submaster_addresses: Addresses
    master_addresses: list[str] = []
    slot_count: PositiveInt | None = None
    memory_limit_bytes: PositiveInt | None = None
    executor_memory_limit_bytes: PositiveInt = 16 << 30
    executor_scratch_limit_bytes: PositiveInt | None = None
    # Lets every user's analysis run on a kernel that cannot confine it. Off, since it could read the node's key; turn
    # it on only if all users are trusted like the administrator. See journal/review.md.
    allow_unconfined_executors: bool = False
    column_cache_bytes: Annotated[int, Meta(ge=0)] = 10 << 30
    environment_cache_bytes: PositiveInt = DEFAULT_ENVIRONMENT_CACHE_BYTES
    execution_log: str | None = None
    preload_coffea: bool = True
    template_hash_secret: Annotated[str, Meta(pattern="^([0-9a-f]{48})?$")] = ""
    readable_paths: list[str] = []
    drain_timeout: Annotated[float, Meta(ge=0)] = 25.0  # systemd, Slurm and Kubernetes send SIGKILL after 30 s.

    def __post_init__(self) -> None:
        super().__post_init__()
        self._check_addresses([*self.submaster_addresses, *self.master_addresses])

    def resolve_paths(self, resolve: Callable[[str], str]) -> None:
        super().resolve_paths(resolve)
        self.execution_log = self.execution_log and resolve(self.execution_log)
        self.readable_paths = list(map(resolve, self.readable_paths))


class PoolWorkerConfig(WorkerConfig, kw_only=True, tag="pool_worker"):
    """It is never stored. The worker's credentials and its listening socket come from its pool."""

    pool: str
    has_other_sites: bool = False
    idle_timeout: Annotated[float, Meta(gt=0)] | None = None

    def __post_init__(self) -> None:
        pass

    @property
    def uses_tls(self) -> bool:
        return self.cluster_secret is None


def check_unique(description: str, values: list[str]) -> None:
    for value, count in Counter(values).items():
        if count > 1:
            raise InvalidRequestError(f"{value!r} occurs {count} times in {description}")


def resolve_location(base_directory: Path, location: str | os.PathLike[str]) -> str:
    """Return a URL unchanged, and a path as an absolute path."""
    location = os.fspath(location)
    return location if is_url(location) else os.path.abspath(base_directory / os.path.expanduser(location))


def read_toml(path: Path, value_type: Any, migrate: Callable[[dict[str, Any]], object] = bool) -> Any:
    try:
        migrate(table := msgspec.toml.decode(path.read_text(encoding="utf-8-sig")))
        return msgspec.convert(table, value_type, str_keys=True)
    except (OSError, UnicodeError, msgspec.DecodeError) as error:
        raise InvalidRequestError(f"cannot load {path}: {error}") from error


def decode_config(path: Path) -> NodeConfig:
    """Return the configuration as it is written."""
    return cast(NodeConfig, read_toml(path, MasterConfig | SubmasterConfig | WorkerConfig, migrate_node_config))


def load_config(path: Path) -> NodeConfig:
    """Read and validate a node's configuration. Relative paths are relative to the directory of `path`."""
    config = decode_config(path)
    if isinstance(config, SiteNodeConfig):
        config.hidden_paths += [path.name] if config.tls is None else [path.name, config.tls.key_file]
    config.resolve_paths(lambda location: resolve_location(path.parent, location))
    return config


def encode_config(config: NodeConfig) -> bytes:
    return f"format_version = {CONFIG_FORMAT_VERSION}\n".encode() + msgspec.toml.encode(config)
