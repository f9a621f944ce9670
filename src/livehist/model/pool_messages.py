"""Calls that administer pools, admit their workers, and scale them."""

from msgspec import Struct

from livehist.model.client_messages import Mutation
from livehist.model.files import StorageRoot
from livehist.model.message import Message

DEFAULT_CERTIFICATE_SECONDS = 3600.0


class CreatePool(Mutation):
    """Administrator only: let workers join `site` with a new join token."""

    name: str
    site: str
    certificate_seconds: float = DEFAULT_CERTIFICATE_SECONDS


class RevokePool(Mutation):
    """Administrator only: refuse the pool's join token and its workers' certificates."""

    name: str


class GetJoinSecret(Message):
    """Administrator only. Answered with `JoinSecret`."""

    name: str


class JoinSecret(Message):
    secret: str
    master_addresses: list[str]


class ListPools(Message):
    """Answered with `Pools`."""


class PoolInfo(Struct):
    """The counts are of attached workers, and of the batch jobs that have not become workers yet."""

    name: str
    site: str
    worker_count: int
    slot_count: int
    pending_job_count: int


class Pools(Message):
    pools: list[PoolInfo]


class GetDemand(Message):
    """Administrator only: note that the pool has `job_count` unfinished batch jobs. Answered with `Demand`."""

    name: str
    job_count: int


class Demand(Message):
    """The work of all unfinished queries, and the slots for it. `slot_seconds` is an estimate."""

    query_count: int
    chunk_count: int
    slot_seconds: float
    other_slot_count: int  # Of the workers outside the pool.
    worker_count: int  # These two are of the pool.
    slot_count: int


class JoinPool(Message):
    """To the leader, with a pool's secret as the token. Answered with `Admission`. A repetition renews it.

    `public_key` is in DER. The worker's name follows from the pool, `label` and that key.
    """

    public_key: bytes
    label: str


class Admission(Message):
    """`submaster_addresses` begins with that of `site`, and is empty while that site is unreachable.

    Only a cluster without TLS has a `cluster_secret`.
    """

    name: str
    pool_id: str
    site: str
    certificate: str
    certificate_seconds: float
    submaster_addresses: list[str]
    cluster_secret: str | None
    pool_name: str
    has_other_sites: bool


class DescribeSite(Message):
    """From a joining worker to its sub-master, which tries to connect to `endpoint`. Answered with `SiteSettings`."""

    endpoint: str | None


class SiteSettings(Message):
    """The part of a sub-master's configuration that its pool workers adopt."""

    storage_roots: list[StorageRoot]
    hidden_paths: list[str]
    package_index: str | None


class PoolTrust(Message):
    """From a parent to a child: the pool authority's certificate and revocation list, and the pools that are valid."""

    authority: str
    names_by_pool_id: dict[str, str]


class RevocationList(Message):
    """Between nodes: the static nodes' certificates that the cluster's authority has revoked."""

    pem: str
