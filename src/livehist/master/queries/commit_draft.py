"""The outputs of a commit that is being prepared."""

from collections import Counter

from livehist.model.codec import Buffer
from livehist.outputs.partial import Partial, merge_partials

MAX_BLOB_COUNT = 32
CHECKPOINT_SIZE_RATIO = 2
SMALL_CHECKPOINT_BYTES = 256 * 1024


class CommitDraft:
    """`total` is the sum of the committed `previous`, which is in `blob_count` blobs, and of the added batches.

    `content` is the commit's blob: all of `total` for a checkpoint, and otherwise only the batches.
    """

    def __init__(self, previous: Partial, blob_count: int) -> None:
        self.previous = self.total = previous
        self.content: list[Buffer] = []
        self.heap_bytes = 0
        self.event_count_by_site: Counter[str] = Counter()
        self._blob_count = blob_count
        self._delta: Partial | None = None

    @property
    def is_checkpoint(self) -> bool:
        return self._delta is None

    def set_batches(self, batches: list[Partial]) -> None:
        """Consume `batches`. Call it once. After an `OutputError`, the draft must be discarded."""
        delta = merge_partials(batches.pop(0) for _ in range(len(batches)))
        if (
            self.previous.byte_count <= CHECKPOINT_SIZE_RATIO * delta.byte_count + SMALL_CHECKPOINT_BYTES
            or self._blob_count >= MAX_BLOB_COUNT
        ):
            self.total = merge_partials([delta, self.previous])
        else:
            self.total, self._delta = merge_partials([self.previous.copy(), delta]), delta
        self.content = (self._delta or self.total).encode()
        self.heap_bytes = self.total.count_heap_bytes()
