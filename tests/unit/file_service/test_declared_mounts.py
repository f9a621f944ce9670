"""A glob fails at the empty mount point of a file system that the machine declares."""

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
    (tmp_path / "etc/systemd/system/local-fs.target.wants").mkdir(parents=True)
    monkeypatch.setattr(mount_table, "CONFIGURATION_DIRECTORY", tmp_path / "etc")
    return tmp_path / "etc"


@pytest.mark.parametrize("pattern", ["disk*/dy/*.root", "disk*/dy/a.root", "**/*.root"])
@pytest.mark.parametrize(
    ("name", "template"),
    [
        ("fstab", "# A comment\n\n/dev/sdb\t{}/store/disk\\0402/ xfs\n"),
        ("systemd/system/local-fs.target.wants/disk.mount", "[Mount]\nWhat=/dev/sdb\nWhere={}/store/disk 2\n"),
    ],
)
def test_unmounted_disk_fails_a_glob(tmp_path, configuration_directory, pattern, name, template):
    assert livehist.run_local(len, f"{tmp_path}/store/{pattern}").outputs == 1
    (configuration_directory / name).write_text(template.format(tmp_path))
    with pytest.raises(livehist.RegistrationError, match=f"{name} declares for .*disk 2 is not mounted"):
        livehist.run_local(len, f"{tmp_path}/store/{pattern}")
    (tmp_path / "link").symlink_to("store/disk 2")
    with pytest.raises(ReadError, match="is not mounted"):
        match_patterns(StorageRoot("linked", f"{tmp_path}/link"), [pattern])
    assert livehist.run_local(len, f"{tmp_path}/store/disk1/*/*.root").outputs == 1


@pytest.mark.parametrize(
    ("lines", "is_found"),
    [
        (["/dev/sdb {}/disk xfs"], True),
        (["/dev/sdb {}/link xfs"], True),
        (["/dev/sdb {}/source xfs", "{}/source {}/disk/bound none bind"], True),
        (["/dev/sdb {}/source xfs"], False),
        (["{}/disk/bound {}/disk/bound none bind"], False),
        (["/dev/sdb {}/disk xfs user,noauto 0 0"], False),
        (["#/dev/sdb {}/disk xfs"], False),
        (["/dev/sdb {} xfs", "/dev/sdc none swap"], False),
    ],
)
def test_entries_that_apply_to_a_directory(tmp_path, configuration_directory, monkeypatch, lines, is_found):
    for name in ("disk/bound/dy", "source/dy"):
        (tmp_path / name).mkdir(parents=True)
    (tmp_path / "link").symlink_to("disk")
    monkeypatch.setattr(mount_table, "read_mount_options", lambda: {tmp_path / "disk/bound": "rw"})
    (configuration_directory / "fstab").write_text("\n".join(lines).replace("{}", str(tmp_path)))
    assert bool(mount_table.find_unmounted_declaration(f"{tmp_path}/disk/bound/dy", str(tmp_path))) == is_found


def test_files_beside_an_empty_root_do_not_hide_its_unmounted_disk(tmp_path, configuration_directory):
    (configuration_directory / "fstab").write_text(f"/dev/sdb {tmp_path}/store xfs\n")
    with pytest.raises(ReadError, match="is not mounted"):
        match_patterns(StorageRoot("empty", f"{tmp_path}/store/disk 2"), ["dy/*.root"])
    assert match_patterns(StorageRoot("all", f"{tmp_path}/store"), ["*/dy/*.root"]).matches == [(0, "disk1/dy/a.root")]
