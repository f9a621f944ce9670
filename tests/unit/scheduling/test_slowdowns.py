import itertools

from livehist.scheduling.slowdowns import EXPIRY_SECONDS, Slowdowns

FILE_NAMES = map(str, itertools.count())


def record_samples(slowdowns, samples, now=0.0, file_name=None):
    for sample in samples:
        slowdowns.record_sample("a", file_name or next(FILE_NAMES), sample, now)
    slowdowns.update_values({}, now)
    return slowdowns.by_worker


def test_costly_files_do_not_make_a_worker_slow():
    assert record_samples(Slowdowns(), [30.0, 30.0, 1.0, 30.0, 1.2, 30.0, 30.0]) == {}


def test_subchunks_of_one_costly_file_do_not_make_a_worker_slow():
    assert record_samples(Slowdowns(), [30.0] * 32, file_name="costly") == {}


def test_worker_is_slow_until_two_of_its_files_are_fast():
    slowdowns = Slowdowns()
    assert record_samples(slowdowns, [5.0] * 7 + [1.0]) == {"a": 5.0}
    assert record_samples(slowdowns, [1.0]) == {}


def test_one_sample_decides_after_the_expiry():
    for samples, expected in [([5.0], {"a": 5.0}), ([1.0, 5.0], {})]:
        record_samples(slowdowns := Slowdowns(), [5.0] * 7)
        assert record_samples(slowdowns, [], EXPIRY_SECONDS) == {}
        assert record_samples(slowdowns, samples, EXPIRY_SECONDS) == expected
