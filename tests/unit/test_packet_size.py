import pytest

from livehist.scheduling.packet_size import MAX_PACKET_SECONDS, SAMPLE_COUNT, ChunkTimes, compute_packet_size

CHUNK_SECONDS = 0.01


@pytest.fixture
def times():
    times = ChunkTimes()
    for _ in range(20):
        times.add_sample("fast", CHUNK_SECONDS)
    times.add_sample("slow", 10 * CHUNK_SECONDS)
    return times


def compute_size(times, worker="fast", pending_count=1_000_000, partial_bytes=0):
    return compute_packet_size(times, worker, pending_count, slot_count=10, partial_bytes=partial_bytes)


def test_unmeasured_job_starts_with_one_chunk():
    assert compute_size(ChunkTimes()) == 1


def test_packet_duration_is_capped_at_each_workers_own_rate(times):
    expected = round(MAX_PACKET_SECONDS / CHUNK_SECONDS)
    assert [compute_size(times, worker) for worker in ("fast", "new", "slow")] == [expected, expected, expected // 10]


def test_packets_shrink_to_one_chunk_toward_the_end(times):
    sizes = [compute_size(times, pending_count=count) for count in (1, 10, 100, 1000, 10_000)]
    assert sizes == sorted(sizes)
    assert sizes[1] == 1 < sizes[3] < sizes[4]


def test_large_partial_lengthens_packets_up_to_an_equal_share(times):
    assert compute_size(times, pending_count=200) < compute_size(times, pending_count=200, partial_bytes=10**9) == 20


def test_statistics_ignore_an_outlier_and_forget_old_samples(times):
    assert times.median == times.upper_decile == CHUNK_SECONDS
    for _ in range(SAMPLE_COUNT):
        times.add_sample("fast", 2.0)
    assert times.median == 2.0
    assert compute_size(times) == 1


def test_zero_duration_gives_a_finite_packet():
    times = ChunkTimes()
    times.add_sample("fast", 0.0)
    assert 1 <= compute_size(times, pending_count=10_000) <= 1000
