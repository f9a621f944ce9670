"""The exceptions of a query's analysis, as users inspect them."""

import html

from livehist.client.connection import LeaderConnection
from livehist.model.chunks import ChunkPlan
from livehist.model.failures import FailureGroup
from livehist.model.view import iter_event_ranges


class Failure:
    """The `ranges` in which the analysis raised one type of exception from the same lines.

    `traceback` is that of one of their chunks, whose file and entries it names.
    """

    def __init__(self, connection: LeaderConnection, query_id: str, plan: ChunkPlan, group: FailureGroup) -> None:
        self.traceback = group.traceback
        self.ranges = list(iter_event_ranges(plan.list_ranges(group.chunks), plan.shared_files))
        self.event_count = plan.count_events(group.chunks)
        self._connection = connection
        self._query_id = query_id
        self._chunk_index = group.first_index

    def debug(self) -> None:
        """Run the query's code on the chunk of `traceback` on this machine, and open pdb at its exception.

        The branches that it reads come through the cluster, so the file need not be accessible here.
        """
        from livehist.client.debugging import debug_chunk  # It loads the executors' daemon.

        debug_chunk(self._connection, self._query_id, self._chunk_index)

    def __str__(self) -> str:
        return f"{self.event_count:,} events in {len(self.ranges):,} ranges, for example: {self.traceback}"

    def __repr__(self) -> str:
        return f"<Failure of {self.event_count:,} events: {self.traceback.splitlines()[-1]:.200}>"

    def _repr_html_(self) -> str:
        return f"<pre>{html.escape(str(self))}</pre>"
