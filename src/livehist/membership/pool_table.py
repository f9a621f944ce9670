"""The leader's records of pools. It keeps none of their workers."""

import asyncio
import hashlib
import math
import random
import re
import secrets
from collections.abc import Mapping

from msgspec import Struct

from livehist.control.parent import Child
from livehist.errors import AuthenticationError, InvalidRequestError, NotFoundError
from livehist.membership.authority import MAX_POOL_NAME_LENGTH, PoolAuthority, build_worker_name, create_pool_authority
from livehist.membership.trust import TrustSender
from livehist.model.codec import check_format_version, decode, encode
from livehist.model.pool_messages import Admission, CreatePool, JoinPool, PoolInfo, PoolTrust
from livehist.storage.metadata.fenced import FencedStore
from livehist.storage.metadata.request_log import Commit
from livehist.tasks import get_time
from livehist.transport.interface import Network
from livehist.transport.pool_workers import WorkerIdentity

POOL_PREFIX = "pools/"
AUTHORITY_KEY = "pool_authority"
FORMAT_VERSION = 1
MAX_POOL_COUNT = 1000
MIN_CERTIFICATE_SECONDS, MAX_CERTIFICATE_SECONDS = 4.0, 86_400.0
JOB_REPORT_SECONDS = 30.0  # The job count of `livehist pool run` holds for this long.

_NAME_PATTERN = re.compile(rf"[A-Za-z0-9][A-Za-z0-9_.-]{{0,{MAX_POOL_NAME_LENGTH - 1}}}")


class PoolUser(str):
    """The caller that has the join secret of the pool `pool_name`. No user has this name."""

    pool_name: str


class _PoolRecord(Struct, frozen=True):
    """`id` tells the workers of a revoked pool from those of a later one with its name."""

    format_version: int
    id: str
    site: str
    secret: str
    certificate_seconds: float


class _AuthorityRecord(Struct, frozen=True):
    format_version: int
    pem: bytes


def _hash_secret(secret: str) -> bytes:
    return hashlib.sha256(secret.encode()).digest()


class PoolTable:
    """`sites` is the state machine's live table of attached sites."""

    def __init__(
        self,
        store: FencedStore,
        network: Network,
        sites: Mapping[str, Child],
        site_names: list[str],
        cluster_secret: str | None,
    ) -> None:
        self.trust_sender = TrustSender[PoolTrust](network)
        self._store = store
        self._sites = sites
        self._site_names = site_names
        self._cluster_secret = cluster_secret
        self._records: dict[str, _PoolRecord] = {}  # By name.
        self._names_by_digest: dict[bytes, str] = {}
        self._authority: PoolAuthority | None = None
        self._job_reports: dict[str, tuple[int, float]] = {}  # By name: the job count, and when it expires.
        self._lock = asyncio.Lock()

    async def load(self) -> None:
        for key, value in (await self._store.get_prefix(POOL_PREFIX)).items():
            record = self._records[key.removeprefix(POOL_PREFIX)] = decode(value, _PoolRecord)
            check_format_version(key, record.format_version, FORMAT_VERSION)
        for key, value in (await self._store.get_prefix(AUTHORITY_KEY)).items():
            authority = decode(value, _AuthorityRecord)
            check_format_version(key, authority.format_version, FORMAT_VERSION)
            self._authority = PoolAuthority(authority.pem)
        self._publish_pools()

    async def create_pool(self, request: CreatePool, commit: Commit) -> None:
        async with self._lock:
            self._check_creation(request)
            secret, seconds = secrets.token_hex(24), request.certificate_seconds
            record = _PoolRecord(FORMAT_VERSION, secrets.token_hex(8), request.site, secret, seconds)
            writes, authority = {POOL_PREFIX + request.name: encode(record)}, self._authority
            if authority is None:
                authority = PoolAuthority(pem := create_pool_authority())
                writes[AUTHORITY_KEY] = encode(_AuthorityRecord(FORMAT_VERSION, pem))
            await commit(writes)
            self._records[request.name], self._authority = record, authority
            self._publish_pools()

    async def revoke_pool(self, name: str, commit: Commit) -> None:
        async with self._lock:
            self._get_record(name)
            await commit({POOL_PREFIX + name: None})
            del self._records[name]
            self._job_reports.pop(name, None)
            self._publish_pools()

    def get_secret(self, name: str) -> str:
        return self._get_record(name).secret

    def find_user(self, token: str) -> PoolUser | None:
        if (name := self._names_by_digest.get(_hash_secret(token))) is None:
            return None
        user = PoolUser(f"\0pool {name}")
        user.pool_name = name
        return user

    def admit_worker(self, pool_name: str, request: JoinPool) -> Admission:
        if (record := self._records.get(pool_name)) is None or self._authority is None:
            raise AuthenticationError(f"pool {pool_name} has been revoked")
        worker = WorkerIdentity(build_worker_name(pool_name, request.label, request.public_key), record.id)
        certificate = self._authority.certify_worker(worker, request.public_key, record.certificate_seconds)
        others = [site.report.address for name, site in self._sites.items() if name != record.site]
        random.Random(worker.name).shuffle(others)  # So that no sub-master takes over a whole pool.
        addresses = [self._sites[record.site].report.address, *others] if record.site in self._sites else []
        return Admission(
            worker.name,
            record.id,
            record.site,
            certificate,
            record.certificate_seconds,
            addresses,
            self._cluster_secret,
            pool_name,
            has_other_sites=len(self._site_names) > 1,
        )

    def record_job_count(self, name: str, job_count: int) -> None:
        self._get_record(name)
        self._job_reports[name] = job_count, get_time() + JOB_REPORT_SECONDS

    def has_scaler(self) -> bool:
        """Return whether `livehist pool run` is active. It requests a worker for any query that has none."""
        return any(get_time() < expiry_time for _, expiry_time in self._job_reports.values())

    def list_pools(self) -> list[PoolInfo]:
        infos = {name: PoolInfo(name, record.site, 0, 0, 0) for name, record in sorted(self._records.items())}
        for member in (member for site in self._sites.values() for member in site.capacity.members.values()):
            if member.slot_count and (info := infos.get(member.pool)):  # A worker that is leaving has none.
                info.worker_count += 1
                info.slot_count += member.slot_count
        for info in infos.values():
            info.pending_job_count = max(0, self._count_jobs(info.name) - info.worker_count)
        return list(infos.values())

    def _count_jobs(self, name: str) -> int:
        job_count, expiry_time = self._job_reports.get(name, (0, -math.inf))
        return job_count if get_time() < expiry_time else 0

    def _get_record(self, name: str) -> _PoolRecord:
        if name not in self._records:
            raise NotFoundError(f"no pool is named {name[:100]!r}; the pools are {', '.join(self._records) or 'none'}")
        return self._records[name]

    def _check_creation(self, request: CreatePool) -> None:
        if not _NAME_PATTERN.fullmatch(request.name):
            raise InvalidRequestError(
                f"a pool's name needs 1 to {MAX_POOL_NAME_LENGTH} characters of A-Z a-z 0-9 _ . -, and must begin "
                f"with a letter or digit; it cannot be {request.name[:100]!r}"
            )
        if request.name in self._records:
            raise InvalidRequestError(
                f"pool {request.name} exists; `livehist pool token` writes its token again, and "
                "`livehist pool revoke` removes it"
            )
        if request.site not in self._site_names:
            raise NotFoundError(f"no site is named {request.site[:100]!r}; the sites are {', '.join(self._site_names)}")
        if not MIN_CERTIFICATE_SECONDS <= request.certificate_seconds <= MAX_CERTIFICATE_SECONDS:
            raise InvalidRequestError(
                f"certificate_seconds must be from {MIN_CERTIFICATE_SECONDS:g} to {MAX_CERTIFICATE_SECONDS:g}, "
                f"not {request.certificate_seconds:g}"
            )
        if len(self._records) >= MAX_POOL_COUNT:
            raise InvalidRequestError(f"the cluster has {MAX_POOL_COUNT} pools, which is the limit")

    def _publish_pools(self) -> None:
        self._names_by_digest = {_hash_secret(record.secret): name for name, record in self._records.items()}
        if self._authority is not None:
            names_by_id = {record.id: name for name, record in self._records.items()}
            self.trust_sender.set_trust(PoolTrust(self._authority.trust_pem, names_by_id))
