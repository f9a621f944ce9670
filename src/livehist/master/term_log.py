"""The identity of a cluster's metadata, and the jobs that its leaders have started.

The absence of a record does not show that a file is obsolete: the metadata may be empty, foreign or restored from a
backup. So the name of a derived file has the tag of its job, and only a job of this history loses its files.

A job may outlive its term. So if a site has known a term that this history lacks, that term may have saved or published
any file of an earlier job, and the history starts anew. The same holds for a checkpoint, which marks the end of a job
with derived files, since a backup may be taken during a term.
"""

import asyncio
import logging
import secrets

from msgspec import Struct

from livehist.migrations.master import UPGRADED_ID_PREFIX, migrate_cluster_id
from livehist.model.codec import check_format_version, decode, encode
from livehist.model.derived import JobTag
from livehist.storage.metadata.fenced import FencedStore
from livehist.storage.metadata.record_checksum import UNCHECKED_PREFIXES

PREFIX = "history/"
RECORD_FORMAT_VERSION = 1
MAX_TERM_COUNT = 10_000  # The files of an older term's jobs are deleted only once a leader has seen them referenced.
SAVE_INTERVAL_SECONDS = 1.0

logger = logging.getLogger(__name__)


class _TermRecord(Struct, frozen=True):
    """Its key ends with the term's token, since a restored store repeats term numbers. `index` orders the records."""

    format_version: int
    cluster_id: str
    index: int
    job_count: int


class TermLog:
    """`cluster_id` is valid after `load`. New metadata gets a random one."""

    def __init__(self, store: FencedStore, admin_token: str) -> None:
        self.cluster_id = ""
        self._admin_token = admin_token
        self._store = store
        self._token = secrets.token_hex(4)
        self._index = 0
        self._checkpoint = self._saved_checkpoint = 0  # Each takes a number from the sequence of this term's jobs.
        self._job_counts = {self._token: 0}  # By token.
        self._discarded_keys: list[str] = []  # Those that are still stored.

    @property
    def saved_token(self) -> str:
        """The token for the sites, or none while the next leader would need their previous one to notice a restore."""
        return "" if self._discarded_keys else f"{self._token}.{self._saved_checkpoint}"

    async def load(self) -> None:
        records = {key: decode(value, _TermRecord) for key, value in (await self._store.get_prefix(PREFIX)).items()}
        for key, record in records.items():
            check_format_version(key, record.format_version, RECORD_FORMAT_VERSION)
        keys = sorted(records, key=lambda key: records[key].index)
        self._job_counts |= {key.removeprefix(PREFIX): records[key].job_count for key in keys[-MAX_TERM_COUNT:]}
        stored_id = records[keys[-1]].cluster_id if keys else await self._create_cluster_id()
        self.cluster_id = migrate_cluster_id(stored_id, self._admin_token)
        self._index = records[keys[-1]].index + 1 if keys else 0
        await self._store.commit(dict.fromkeys(keys[:-MAX_TERM_COUNT]) | self.encode_record())

    async def run(self) -> None:
        """Save the number of jobs. No query waits for that, since a lower number only keeps obsolete files."""
        saved_count = 0
        while True:
            await asyncio.sleep(SAVE_INTERVAL_SECONDS)
            if (count := self._job_counts[self._token]) != saved_count or self._discarded_keys:
                keys, checkpoint = self._discarded_keys.copy(), self._checkpoint
                await self._store.commit(dict.fromkeys(keys) | self.encode_record())
                saved_count, self._discarded_keys = count, self._discarded_keys[len(keys) :]
                self._saved_checkpoint = checkpoint

    def check_term_token(self, token: str) -> None:
        """`token` is the last one that a site has got from any leader. That of an earlier release has no checkpoint."""
        term_token, _, checkpoint = token.partition(".")
        is_known = (int(checkpoint) if checkpoint.isdecimal() else 0) <= self._job_counts.get(term_token, -1)
        if token and not is_known and len(self._job_counts) > 1:
            logger.warning("a site has known a state that this metadata lacks; it may have been restored from a backup")
            self._discarded_keys += [PREFIX + item for item in self._job_counts if item != self._token]
            self._job_counts = {self._token: self._job_counts[self._token]}

    def create_job_tag(self) -> JobTag:
        self._job_counts[self._token] += 1
        return JobTag(self._token, self._job_counts[self._token])

    def add_checkpoint(self) -> None:
        """Let the sites recognize metadata that lacks the commits so far."""
        self._checkpoint = self.create_job_tag().number

    def has_job(self, tag: JobTag, has_query_record: bool) -> bool:
        """A record of the job's query stands in for a count that its term has not saved."""
        return tag.token in self._job_counts and (has_query_record or tag.number <= self._job_counts[tag.token])

    def is_inherited(self, tag: JobTag) -> bool:
        return tag.token != self._token

    async def _create_cluster_id(self) -> str:
        """The term does not show that metadata is new, since the first ones may end before they commit anything."""
        is_new = all(key.startswith(UNCHECKED_PREFIXES) for key in await self._store.get_prefix(""))
        return secrets.token_hex(8) if is_new else UPGRADED_ID_PREFIX

    def encode_record(self) -> dict[str, bytes]:
        """Commit it without an `await` in between, so that the stored count never falls."""
        record = _TermRecord(RECORD_FORMAT_VERSION, self.cluster_id, self._index, self._job_counts[self._token])
        return {PREFIX + self._token: encode(record)}
