import pytest

from livehist.errors import InvalidRequestError
from livehist.membership.batch_jobs import BatchJobs


def test_walltime_with_days_is_refused_with_the_expected_format(tmp_path):
    with pytest.raises(InvalidRequestError, match="HOURS:MINUTES:SECONDS"):
        BatchJobs("slurm", "job", ["true"], 1, tmp_path / "token", tmp_path, {"walltime": "1-00:00:00"})
