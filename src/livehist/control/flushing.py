"""The cost of moving partials, on which the flush rules of all three levels rest."""

SMALL_PARTIAL_BYTES = 256 * 1024  # A worker delivers a smaller partial unrequested, once it has no chunk of the job.
WORKER_BYTES_PER_SECOND = 70e6  # What a one-core worker sends.
SUBMASTER_BYTES_PER_SECOND = 400e6  # What a sub-master receives and merges.
SECONDS_PER_ENTRY = 50e-6  # To split or to sum one dict entry; see `Node.count_entries`.
MIN_TRANSFER_TIMEOUT_SECONDS = 3.0
TRANSFER_TIMEOUT_FACTOR = 8


def estimate_transfer_seconds(byte_count: int) -> float:
    return byte_count / WORKER_BYTES_PER_SECOND


def compute_transfer_timeout(byte_count: int, entry_count: int = 0) -> float:
    seconds = estimate_transfer_seconds(byte_count) + entry_count * SECONDS_PER_ENTRY
    return MIN_TRANSFER_TIMEOUT_SECONDS + TRANSFER_TIMEOUT_FACTOR * seconds
