import pytest

from livehist.errors import InvalidRequestError, ReadError
from livehist.events.files import list_files
from livehist.events.sources import join_location


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [
        ("dy/*.root", ["dy/a.root", "dy/b[1].root"]),
        ("**/*.root", ["dy/2018/c.root", "dy/a.root", "dy/b[1].root", "link/c.root", "top.root"]),
        ("dy/**/**/c.root", ["dy/2018/c.root"]),
        ("dy/2018/**", ["dy/2018/c.root", "dy/2018/notes.txt"]),
        ("./dy//a.root", ["dy/a.root"]),
        ("dy/b[1].root", ["dy/b[1].root"]),
        ("d?/[a-c].root", ["dy/a.root"]),
        ("dy", []),
        ("absent/*.root", []),
        ("top.root/*", []),
    ],
)
def test_glob_matches(tmp_path, pattern, expected):
    for name in ["top.root", "dy/a.root", "dy/b[1].root", "dy/.a.root", "dy/2018/c.root", "dy/2018/notes.txt"]:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).touch()
    (tmp_path / "link").symlink_to("dy/2018")
    (tmp_path / "dy/cycle").symlink_to("..")
    assert list_files(str(tmp_path), pattern) == expected


def test_missing_storage_root_is_an_error(tmp_path):
    with pytest.raises(ReadError, match="unmounted"):
        list_files(str(tmp_path / "unmounted"), "*.root")


@pytest.mark.parametrize("function", [join_location, list_files])
@pytest.mark.parametrize("name", ["../a.root", "dy/../../a.root", "/a.root", "a\0.root"])
def test_name_outside_the_root_is_refused(tmp_path, function, name):
    with pytest.raises(InvalidRequestError, match="inside the storage root"):
        function(str(tmp_path), name)


def test_name_is_escaped_and_precedes_the_url_parameters():
    assert (
        join_location("https://host.invalid/a/?key=1", "%2e%2e/b #")
        == "https://host.invalid/a/%252e%252e/b%20%23?key=1"
    )
    assert join_location("root://host.invalid//", "store/a.root") == "root://host.invalid//store/a.root"
