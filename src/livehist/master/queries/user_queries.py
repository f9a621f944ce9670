"""Running totals over one user's unarchived queries, so that a quota check does not visit each of them."""

from livehist.master.queries.stored_query import StoredQuery


class UserQueries:
    """The byte counts are the sums of the `StoredQuery` properties with the same names."""

    def __init__(self) -> None:
        self.queries: dict[StoredQuery, tuple[int, int]] = {}  # With the two byte counts of each.
        self.derived_file_holders: dict[StoredQuery, None] = {}
        self.blob_byte_count = self.stored_byte_count = 0

    def update_query(self, query: StoredQuery) -> None:
        """Add `query`, or count its current state instead of the previous one."""
        self.remove_query(query)
        self.queries[query] = query.blob_byte_count, query.stored_byte_count
        self.blob_byte_count += query.blob_byte_count
        self.stored_byte_count += query.stored_byte_count
        if query.holds_derived_files:
            self.derived_file_holders[query] = None

    def remove_query(self, query: StoredQuery) -> None:
        blob_byte_count, stored_byte_count = self.queries.pop(query, (0, 0))
        self.blob_byte_count -= blob_byte_count
        self.stored_byte_count -= stored_byte_count
        self.derived_file_holders.pop(query, None)
