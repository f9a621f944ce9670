"""Two downloads to one directory."""

import fcntl

import pytest

from livehist.client import downloads
from livehist.model.derived import DOWNLOAD_RECORD_NAME, JobTag, build_file_name
from livehist.model.files import FileRecord


def test_download_holds_the_lock_of_its_directory(tmp_path, monkeypatch):
    def lock_directory():
        with (tmp_path / DOWNLOAD_RECORD_NAME).open("ab") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)

    def download_file(*arguments):
        with pytest.raises(BlockingIOError):
            lock_directory()
        arguments[-1].write_text("rows")

    monkeypatch.setattr(downloads, "_download_file", download_file)
    file = FileRecord(build_file_name("query", JobTag(), (0, 0, 0), "", "a.txt"), "", 4, 0, b"", (0,))
    (path,) = downloads.download_files(None, "skim", [file], tmp_path, is_published=True)
    assert path.read_text() == "rows"
    lock_directory()
