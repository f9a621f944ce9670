import json
import subprocess
import sys

import pytest

from livehist.system.isolation import MECHANISMS

SCRIPT = """
import json, os, sys
from livehist.system import isolation

mechanism, directory = sys.argv[1:]
if not isolation.is_mechanism_available(mechanism):
    sys.exit(77)
os.chdir(directory)
rules = isolation.build_rules(["state", "node.toml", "data/private"], ["data", "state/index"], ["state/code/own"])
isolation.isolate_process(mechanism, rules)

def get_access(name):
    access = ""
    for mode in "ra":
        try:
            with open(f"{directory}/{name}", mode) as file:
                access += mode if os.fstat(file.fileno()).st_size else ""
        except OSError:
            pass
    return access

print(json.dumps({name: get_access(name) for name in json.load(sys.stdin)}))
"""

EXPECTED_ACCESS = {
    "node.toml": "",
    "state/key": "",
    "state/code/other/analysis": "",
    "state/code/own/analysis": "ra",
    "state/index/entry": "r",
    "data/events.root": "r",
    "data/private/key": "",
}


@pytest.mark.parametrize("mechanism", MECHANISMS)
def test_confined_process_has_only_the_granted_access(tmp_path, mechanism):
    for name in EXPECTED_ACCESS:
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text("content")
    (tmp_path / "data/link").symlink_to(tmp_path / "state/key")
    expected = EXPECTED_ACCESS | {"data/link": ""}
    command = [sys.executable, "-c", SCRIPT, mechanism, str(tmp_path)]
    process = subprocess.run(command, input=json.dumps(list(expected)), stdout=subprocess.PIPE, text=True)
    if process.returncode == 77:
        pytest.skip(f"{mechanism} is unavailable on this kernel")
    assert json.loads(process.stdout) == expected
