import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from livehist.system.access_rules import list_credential_paths
from livehist.system.isolation import LANDLOCK, MOUNT_NAMESPACE

NOBODY_ID = 65534
SCRIPT = """
import contextlib, json, os, sys
from livehist.system import isolation
from livehist.system.access_rules import Rules
from livehist.system.linux import call_libc, set_process_option

directory, user_id, *mechanisms = sys.argv[1:]
os.chdir(directory)
with contextlib.suppress(PermissionError, FileNotFoundError):  # Makes "data/second disk" a nested mount.
    call_libc("unshare", 0x20000)
    call_libc("mount", None, b"/", None, 0x44000, None)
    call_libc("mount", b"data/second disk", b"data/second disk", None, 0x1000, None)
if int(user_id) != os.geteuid():
    os.setuid(int(user_id))
    set_process_option(4, 1)  # PR_SET_DUMPABLE, as in a process that the account started.
if not set(mechanisms) <= set(isolation.list_available_mechanisms()):
    sys.exit(77)
if os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
renewed_paths = ["agent/token", directory + ".token"] if os.path.isdir("agent") else []
hidden_paths = ["state", "node.toml", "data/private", "home", *renewed_paths]
rules = Rules(hidden_paths, ["state/index", "home/python"], ["state/code/own"], renewed_paths)
isolation.isolate_process(mechanisms, rules, is_inspected=True)

def get_access(name):
    access = ""
    for mode in "ra":
        with contextlib.suppress(OSError), open(os.path.join(directory, name.format(os.getppid())), mode) as file:
            access += mode if (file.read() if mode == "r" else os.path.isfile(file.name)) else ""
    return access

print(flush=True)
print(json.dumps({name: get_access(name) for name in json.load(sys.stdin)}))
"""

EXPECTED_ACCESS = {
    "node.toml": "",
    "state/key": "",
    "state/code/other/analysis": "",
    "state/code/own/analysis": "ra",
    "state/index/entry": "r",
    "data/events.root": "r",
    "data/second disk/events.root": "r",
    "data/private/key": "",
    "other_site/events.root": "r",
    "home/notes.txt": "",
    "home/python-3.11/module.py": "r",
}
TARGET_BY_LINK = {
    "data/key": "state/key",
    "data/linked.root": "other_site/events.root",
    "home/python": "home/python-3.11",
}


@pytest.fixture(name="user_id", params=["current", "unprivileged"])
def select_user_id(request):
    if request.param == "unprivileged" and os.geteuid() != 0:
        pytest.skip("the current account is unprivileged")
    return os.geteuid() if request.param == "current" else NOBODY_ID


@pytest.fixture(name="directory")
def create_files(user_id):
    with tempfile.TemporaryDirectory(dir="/tmp") as directory_name:
        directory = Path(directory_name)
        for name in EXPECTED_ACCESS:
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            (directory / name).write_text("content")
        for name, target in TARGET_BY_LINK.items():
            (directory / name).symlink_to(directory / target)
        for path in (directory, *directory.rglob("*")):
            os.chown(path, user_id, -1)
        yield directory


def measure_access(directory, user_id, mechanisms, names, after_confinement=lambda: None):
    command = [sys.executable, "-c", SCRIPT, directory, str(user_id), *mechanisms]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        process.stdout.readline()
        after_confinement()
        output = process.communicate(json.dumps(list(names)))[0]
    if process.returncode == 77:
        pytest.skip(f"this kernel does not permit {mechanisms}")
    return json.loads(output)


@pytest.mark.parametrize("mechanisms", [[MOUNT_NAMESPACE], [LANDLOCK], [MOUNT_NAMESPACE, LANDLOCK]], ids="+".join)
def test_confined_process_has_only_the_granted_access(directory, user_id, mechanisms):
    with tempfile.NamedTemporaryFile(dir="/dev/shm", buffering=0) as shared_file:
        shared_file.write(b"content")
        os.chown(shared_file.name, user_id, -1)
        expected = EXPECTED_ACCESS | {
            "data/key": "",
            "data/linked.root": "r",
            "data/new.root": "",
            "home/python/module.py": "r",
            "/proc/{}/environ": "",
            f"/proc/{{}}/root{directory}/state/key": "",
            shared_file.name: "a" if MOUNT_NAMESPACE in mechanisms else "",
        }
        assert measure_access(directory, user_id, mechanisms, expected) == expected


SIBLING_SCRIPT = """
import contextlib, os, sys
from livehist.system import isolation
from livehist.system.access_rules import Rules
from livehist.system.linux import set_process_option

user_id, *mechanisms = sys.argv[1:]
os.setuid(int(user_id))
set_process_option(4, 1)  # PR_SET_DUMPABLE
if not set(mechanisms) <= set(isolation.list_available_mechanisms()):
    sys.exit(77)

def print_readable_files(pid):
    for name in ("environ", "maps", "mem", "fd/0", "root/proc/version"):
        with contextlib.suppress(PermissionError):
            os.close(os.open(f"/proc/{pid}/{name}", os.O_RDONLY))
            print(name, end=" ")
    print(flush=True)

def fork_confined_process():
    if (pid := os.fork()) == 0:
        isolation.isolate_process(mechanisms, Rules([], [], []), is_inspected=True)
    return pid

(ready_reader, ready_writer), (end_reader, end_writer) = os.pipe(), os.pipe()
if (target_pid := fork_confined_process()) == 0:
    os.close(end_writer)
    os.close(ready_writer)
    os.read(end_reader, 1)
    os._exit(0)
os.close(ready_writer)
os.read(ready_reader, 1)
if sibling_pid := fork_confined_process():
    os.waitpid(sibling_pid, 0)
print_readable_files(target_pid)
"""


@pytest.mark.parametrize("mechanisms", [[], [MOUNT_NAMESPACE], [LANDLOCK], [MOUNT_NAMESPACE, LANDLOCK]], ids="+".join)
def test_executor_can_be_inspected_by_its_daemon_but_not_by_a_sibling(user_id, mechanisms):
    command = [sys.executable, "-c", SIBLING_SCRIPT, str(user_id), *mechanisms]
    process = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True)
    if process.returncode == 77:
        pytest.skip(f"this kernel does not permit {mechanisms}")
    sibling_names, daemon_names = map(str.split, process.stdout.splitlines())
    assert sibling_names == []
    assert "maps" in daemon_names or not mechanisms


@pytest.mark.parametrize("has_nested_mount", [False, True])
def test_temporary_directory_is_private_and_keeps_hidden_files_hidden(directory, user_id, has_nested_mount):
    if not has_nested_mount:
        shutil.rmtree(directory / "data/second disk")
    with tempfile.NamedTemporaryFile(dir="/tmp") as settings, tempfile.NamedTemporaryFile(dir="/tmp") as token:
        for path in (settings.name, token.name):
            Path(path).write_text("content")
            os.chown(path, user_id, -1)
        (directory / "node.toml").unlink()
        (directory / "node.toml").symlink_to(token.name)

        def replace_token():
            (directory / "data/events.root").replace(token.name)

        expected = {f"{settings.name}.new": "a", token.name: ""} | ({} if has_nested_mount else {settings.name: "ra"})
        assert measure_access(directory, user_id, [MOUNT_NAMESPACE, LANDLOCK], expected, replace_token) == expected
        assert not os.path.exists(f"{settings.name}.new")


KEYRING_SCRIPT = """
import ctypes, sys
from livehist.system import isolation, seccomp
from livehist.system.access_rules import Rules
from livehist.system.linux import libc

JOIN_SESSION_KEYRING, READ, SESSION_KEYRING = 1, 11, -3
add_key, _, keyctl = seccomp.get_system_call_numbers().keyring_calls
if libc.syscall(keyctl, JOIN_SESSION_KEYRING, None) < 0:
    sys.exit(77)
key_id = libc.syscall(add_key, b"user", b"dummy", b"DUMMY", 5, SESSION_KEYRING)
print(libc.syscall(keyctl, READ, key_id, ctypes.create_string_buffer(8), 8))
isolation.isolate_process([], Rules([], [], []))
print(libc.syscall(keyctl, READ, key_id, ctypes.create_string_buffer(8), 8))
"""


def test_kernel_keyring_is_unreadable():
    process = subprocess.run([sys.executable, "-c", KEYRING_SCRIPT], stdout=subprocess.PIPE, text=True)
    if process.returncode == 77:
        pytest.skip("this kernel does not permit keyrings")
    assert process.stdout.split() == ["5", "-1"]


def test_hidden_file_stays_hidden_when_it_is_replaced(directory, user_id):
    def replace_file():
        (directory / "renewed").write_text("content")
        (directory / "renewed").replace(directory / "node.toml")

    access = measure_access(directory, user_id, [MOUNT_NAMESPACE, LANDLOCK], ["node.toml"], replace_file)
    assert access == {"node.toml": ""}


@pytest.mark.parametrize("mechanisms", [[LANDLOCK], [MOUNT_NAMESPACE, LANDLOCK]], ids="+".join)
def test_credential_that_is_created_later_is_hidden(directory, user_id, mechanisms):
    (directory / "agent").mkdir()
    paths = [directory / "agent/token", Path(f"{directory}.token"), directory / "other_site/later.root"]

    def create_files():
        for path in paths:
            path.write_text("content")

    access = measure_access(directory, user_id, mechanisms, map(str, paths), create_files)
    paths[1].unlink()
    assert ["r" in value for value in access.values()] == [False, False, True]


@pytest.mark.parametrize(
    ("value", "expected"),
    [("FILE:/a/b", "/a/b"), ("WRFILE:/a/b", "/a/b"), ("DIR:/a/b", "/a/b"), ("DIR::/a/b/c", "/a/b")],
)
def test_kerberos_names_are_resolved_to_paths(monkeypatch, value, expected):
    monkeypatch.setenv("KRB5CCNAME", value)
    assert expected in list_credential_paths()
