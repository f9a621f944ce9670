from livehist.scheduling.slowdowns import EXPIRY_SECONDS, Slowdowns


def record_samples(slowdowns, samples, now=0.0):
    for sample in samples:
        slowdowns.record_sample("a", sample, now)
    slowdowns.update_values({}, now)
    return slowdowns.by_worker


def test_a_few_costly_chunks_do_not_make_a_worker_slow():
    assert record_samples(Slowdowns(), [30.0, 1.0, 30.0, 1.2, 30.0]) == {}


def test_worker_is_slow_until_most_of_its_samples_are_fast():
    slowdowns = Slowdowns()
    assert record_samples(slowdowns, [5.0] * 7 + [1.0] * 3) == {"a": 5.0}
    assert record_samples(slowdowns, [1.0]) == {}


def test_one_sample_decides_after_the_expiry():
    for samples, expected in [([5.0], {"a": 5.0}), ([1.0, 5.0], {})]:
        record_samples(slowdowns := Slowdowns(), [5.0] * 7)
        assert record_samples(slowdowns, [], EXPIRY_SECONDS) == {}
        assert record_samples(slowdowns, samples, EXPIRY_SECONDS) == expected
