"""A glob fails at the empty mount point of a file system that the machine declares."""

from pathlib import Path

import pytest

import livehist
from livehist.errors import ReadError
from livehist.file_service.matching import match_patterns
from livehist.model.files import StorageRoot
from livehist.system import mount_table
from tests.cluster.test_catalog import write_events


@pytest.fixture
def configuration_directory(tmp_path, monkeypatch):
    write_events(tmp_path / "store/disk1/dy/a.root", [1])
    (tmp_path / "store/disk 2").mkdir()
    (tmp_path / "etc/systemd/system").mkdir(parents=True)
    monkeypatch.setattr(mount_table, "CONFIGURATION_DIRECTORY", tmp_path / "etc")
    return tmp_path / "etc"


@pytest.mark.parametrize("pattern", ["disk*/dy/*.root", "disk*/dy/a.root", "**/*.root"])
@pytest.mark.parametrize(
    ("name", "template"),
    [
        ("fstab", "# A comment\n\n/dev/sdb\t{}/store/disk\\0402/ xfs\n"),
        ("systemd/system/disk.mount", "[Mount]\nWhat=/dev/sdb\nWhere={}/store/disk 2\n"),
    ],
)
def test_unmounted_disk_fails_a_glob(tmp_path, configuration_directory, pattern, name, template):
    assert livehist.run_local(len, f"{tmp_path}/store/{pattern}").outputs == 1
    (configuration_directory / name).write_text(template.format(tmp_path))
    with pytest.raises(livehist.RegistrationError, match=f"{name} declares for it is not mounted"):
        livehist.run_local(len, f"{tmp_path}/store/{pattern}")
    (tmp_path / "link").symlink_to("store/disk 2")
    with pytest.raises(ReadError, match="is not mounted"):
        match_patterns(StorageRoot("linked", f"{tmp_path}/link"), [pattern])
    assert livehist.run_local(len, f"{tmp_path}/store/disk1/*/*.root").outputs == 1


def test_mounted_or_commented_entry_is_no_problem(tmp_path, configuration_directory):
    text = f"proc /proc proc defaults 0 0\n#/dev/sdb {tmp_path}/store xfs defaults\nnone {tmp_path} tmpfs defaults\n"
    (configuration_directory / "fstab").write_text(text)
    assert mount_table.find_unmounted_declaration("/proc") is None
    assert mount_table.find_unmounted_declaration(f"{tmp_path}/store") is None
    assert mount_table.find_unmounted_declaration(str(tmp_path)) == Path(configuration_directory, "fstab")
