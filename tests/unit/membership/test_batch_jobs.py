import pytest

from livehist.errors import InvalidRequestError
from livehist.membership.providers import JobTemplate


def parse_walltime(text):
    return JobTemplate("job", ["true"], 1, None, None, {"walltime": text}).get_walltime_seconds()


def test_walltime_has_slurms_formats():
    assert parse_walltime("1-01:00:30") == parse_walltime("25:00:30") == 90_030
    with pytest.raises(InvalidRequestError, match="HOURS:MINUTES:SECONDS"):
        parse_walltime("90")
