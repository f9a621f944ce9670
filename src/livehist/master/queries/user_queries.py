"""Running totals over one user's unarchived queries and all of their code, so that a quota check is quick."""

from collections import Counter
from collections.abc import Collection

from livehist.master.queries.stored_query import StoredQuery
from livehist.storage.blobs.names import sum_blob_bytes


class UserQueries:
    """The byte counts are the sums of the `StoredQuery` properties with the same names.

    `borrowed_byte_count` is the size of their code that none of them has stored, such as that of a deleted query.
    """

    def __init__(self) -> None:
        self.queries: dict[StoredQuery, tuple[int, int]] = {}  # With the two byte counts of each.
        self.derived_file_holders: dict[StoredQuery, None] = {}
        self.blob_byte_count = self.stored_byte_count = self.borrowed_byte_count = 0
        self._query_counts_by_code_blob = Counter[str]()

    def update_query(self, query: StoredQuery) -> None:
        """Add `query`, or count its current state instead of the previous one."""
        if query not in self.queries:
            self._count_code(query, 1)
        self._remove_state(query)
        self.queries[query] = query.blob_byte_count, query.stored_byte_count
        self.blob_byte_count += query.blob_byte_count
        self.stored_byte_count += query.stored_byte_count
        if query.holds_derived_files:
            self.derived_file_holders[query] = None

    def remove_query(self, query: StoredQuery) -> None:
        if query in self.queries:
            self._count_code(query, -1)
        self._remove_state(query)

    def _count_code(self, query: StoredQuery, change: int) -> None:
        blobs = set(query.definition.blobs_by_digest.values())
        self.borrowed_byte_count -= change * sum_blob_bytes(blob for blob in blobs if blob.startswith(query.id))
        self.count_code_blobs(blobs, change)

    def count_code_blobs(self, blobs: Collection[str], change: int) -> None:
        """`change` is 1 for a new query or archive volume with these distinct `blobs`, and -1 for its removal."""
        counts = self._query_counts_by_code_blob
        self.borrowed_byte_count += change * sum_blob_bytes(blob for blob in blobs if counts[blob] == (change < 0))
        for blob in blobs:
            counts[blob] += change
            if not counts[blob]:
                del counts[blob]

    def _remove_state(self, query: StoredQuery) -> None:
        blob_byte_count, stored_byte_count = self.queries.pop(query, (0, 0))
        self.blob_byte_count -= blob_byte_count
        self.stored_byte_count -= stored_byte_count
        self.derived_file_holders.pop(query, None)
