import os

import pytest

from livehist.errors import InvalidRequestError, LivehistError
from livehist.membership.batch_jobs import create_provider
from livehist.membership.providers import JobTemplate


def parse_walltime(text):
    return JobTemplate("job", ["true"], 1, None, None, {"walltime": text}).get_walltime_seconds()


def test_walltime_has_slurms_formats():
    assert parse_walltime("1-01:00:30") == parse_walltime("25:00:30") == 90_030
    with pytest.raises(InvalidRequestError, match="HOURS:MINUTES:SECONDS"):
        parse_walltime("90")


def test_refusal_by_sbatch_is_raised_and_not_logged(tmp_path, monkeypatch, caplog):
    pytest.importorskip("parsl")
    for name, body in {"sbatch": "echo invalid partition >&2; exit 1", "sacct": "exit 1"}.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{body}\n")
        (tmp_path / name).chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    provider = create_provider("slurm", JobTemplate("job", ["true"], 1, tmp_path / "token", tmp_path, {}))
    with pytest.raises(LivehistError, match="invalid partition"):
        provider.submit_job()
    assert "invalid partition" not in caplog.text
