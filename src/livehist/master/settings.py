"""The part of a master's configuration that its server and its leader need."""

from dataclasses import dataclass, field


@dataclass(frozen=True)
class LeaderSettings:
    name: str
    address: str
    master_addresses: list[str]
    site_names: list[str]
    admin_token: str
    profile: dict[str, str]
    memory_limit_bytes: int
    retention_seconds: float | None
    user_quota_bytes: int
    package_index: str | None = None
    cluster_secret: str | None = field(default=None, repr=False)
