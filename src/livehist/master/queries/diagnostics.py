"""What a query keeps for its user's debugging: the exceptions of its chunks, and its profile."""

from msgspec import Struct, field
from pyroaring import BitMap

from livehist.model.failures import FailureGroup, shorten_text
from livehist.model.job_events import JobEvents
from livehist.model.profiles import Profile

MAX_GROUP_COUNT = 20
MAX_TRACEBACK_LENGTH = 4000
STORED_PROFILE_ENTRY_COUNT = 15


class Diagnostics(Struct):
    """They are stored only with a final status. A new leader finds the failures again, and starts a new profile."""

    failures_by_cause: dict[str, FailureGroup] = {}
    profile: Profile = field(default_factory=Profile)

    def record_events(self, events: JobEvents) -> None:
        if events.profile is not None:
            self.profile.add(events.profile)
        groups = self.failures_by_cause
        for failure in events.failures:
            if failure.cause and failure.cause not in groups and len(groups) < MAX_GROUP_COUNT:
                traceback = shorten_text(failure.message, MAX_TRACEBACK_LENGTH)
                groups[failure.cause] = FailureGroup(traceback, failure.chunk_index, BitMap())
            if failure.cause in groups:
                groups[failure.cause].chunks.add(failure.chunk_index)

    def list_failures(self, coverage: BitMap) -> list[FailureGroup]:
        """Return the groups without the chunks that another attempt has saved, the largest first."""
        groups = (item.exclude_chunks(coverage) for item in self.failures_by_cause.values())
        return sorted((item for item in groups if item.chunks), key=lambda item: -len(item.chunks))

    def build_snapshot(self) -> "Diagnostics":
        """Return a copy of the part that is stored."""
        groups = {cause: item.exclude_chunks(BitMap()) for cause, item in self.failures_by_cause.items()}
        return Diagnostics(groups, self.profile.select_costliest(STORED_PROFILE_ENTRY_COUNT))
