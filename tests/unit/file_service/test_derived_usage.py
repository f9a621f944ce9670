"""Users' shares of the disk that holds derived files."""

import pytest

from livehist.errors import VersionMismatchError
from livehist.file_service.derived_store import DirectoryStore
from livehist.file_service.derived_usage import DiskUsage
from livehist.model.derived import STORE_VERSION_FILE

DISK_BYTES = 800  # Without the reserve.


def test_each_user_leaves_space_for_the_others_across_a_restart(tmp_path, monkeypatch):
    files, owners = tmp_path / "files", tmp_path / "owners"
    files.mkdir()
    owners.mkdir()

    def measure_disk(_):
        return DISK_BYTES - sum(path.stat().st_size for path in files.glob("*/*"))

    def check_limit(usage, user, expected_bytes):
        usage.check_space(user, 0, expected_bytes)
        with pytest.raises(OSError, match=f"cannot add {expected_bytes + 1} .* {measure_disk(None)} bytes are free"):
            usage.check_space(user, 0, expected_bytes + 1)

    monkeypatch.setattr("livehist.file_service.derived_usage.measure_available_bytes", measure_disk)
    (source := tmp_path / "upload").write_bytes(bytes(600))
    check_limit(usage := DiskUsage(files, owners), "user_a", 600)
    for _ in range(2):
        usage.link_file(files / "query/part", str(source), "user_a")
    for instance in (usage, DiskUsage(files, owners)):
        check_limit(instance, "user_a", 0)
        check_limit(instance, "user_b", 150)
    usage.unlink_file(files / "query/part")
    check_limit(usage, "user_b", 600)
    assert not list(owners.iterdir())


def test_store_of_an_unknown_version_is_refused_and_left_unchanged(tmp_path):
    DirectoryStore("node", tmp_path)
    (tmp_path / "node" / STORE_VERSION_FILE).write_text("2\n")
    (upload := tmp_path / "node/uploads/part").touch()
    with pytest.raises(VersionMismatchError, match="unknown version"):
        DirectoryStore("node", tmp_path)
    assert upload.exists()
