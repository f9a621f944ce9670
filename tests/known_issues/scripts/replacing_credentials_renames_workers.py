"""Replacing leaked keys silently renames the workers of a host, and every skim is unreadable.

Class: loss; another form of removing_worker_renames_its_neighbors, and no regression of 188a457.
Promises: docs/operator/deployment.md, after nodes are removed "the others keep their names, ports and state
directories"; D1 and D11, a name always holds its last complete version.
Trigger: the first two workers of a host were drained and removed earlier. The operator has moved the unedited `nodes/`
to the machines, as deployment.md allows, then deletes `secrets/` as security.md says, and repeats `init` with an
unchanged topology. The workers get the names and emptied state directories of the removed ones, without a warning.
The control keeps `nodes/`.
Cause: the only remaining record of the nodes is `secrets/generated/`, which that procedure deletes with the keys.
Found by an independent model that tested the fixes of provisioning.
"""

import contextlib
import os
import secrets
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import numpy as np
import uproot

import livehist
from livehist.client.settings import read_settings

HOST = f"127.{secrets.randbelow(200) + 20}.{secrets.randbelow(256)}.1"


def run_command(*arguments):
    environment = os.environ | {"HOME": os.getcwd(), "XDG_CONFIG_HOME": os.getcwd()}
    subprocess.run([sys.executable, "-m", "livehist", *arguments], env=environment, check=True, capture_output=True)


@contextlib.contextmanager
def start_cluster(label, site_names):
    text = f'state_directory = "state-{label}"\n'
    for name in site_names:
        text += f'[sites.{name}]\nsubmaster = "{HOST}"\nworkers = ["{HOST}", "{HOST}"]\nslot_count = 1\n'
        text += 'shared_roots = [{name = "storage", location = "data"}]\n'
    Path("topology.toml").write_text(text)
    run_command("cluster", "init", "topology.toml", "-o", f"config-{label}")
    for path in Path(f"config-{label}").glob("nodes/worker-*/node.toml"):  # Only shortens the start.
        path.write_text(path.read_text().replace("preload_coffea = true", "preload_coffea = false"))
    run_command("cluster", "up", "--config-directory", f"config-{label}")
    try:
        settings = read_settings(Path(f"config-{label}/client.toml").absolute())
        with livehist.connect(settings.url, settings.token, settings.ca_file) as client:
            yield client
    finally:
        run_command("cluster", "down")


def check_replacement(label, keeps_nodes):
    with start_cluster(label, "ab") as client:
        client.register_dataset("sample", "*.root")
        client.submit(lambda events: livehist.Snapshot({"x": events.x}, "skim"), "sample").result(60)
        site = next(site for site in client.get_cluster_status().sites if site.name == "a")
        for name in ["submaster-a", *site.slots_by_worker]:
            client.drain_node(name)
        time.sleep(3)
    with start_cluster(label, "b") as client:
        assert client.submit(len, "skim").result(40).outputs == 1000
    if not keeps_nodes:
        shutil.rmtree(f"config-{label}/nodes")
    shutil.rmtree(f"config-{label}/secrets")
    with start_cluster(label, "b") as client:
        try:
            actual = client.submit(lambda events: len(events), "skim", unavailable_timeout=10).result(40).outputs
        except livehist.LivehistError as error:
            actual = repr(error)
    print(f"{label}: rows of the skim: expected 1000, actual {actual}", flush=True)
    return actual == 1000


def main():
    Path("data").mkdir()
    with uproot.recreate("data/0.root") as file:
        file.mktree("Events", {"x": "f8"}).extend({"x": np.arange(1000.0)})
    if not check_replacement("control", True):
        return 2
    try:
        return 0 if check_replacement("trigger", False) else 1
    except subprocess.CalledProcessError as error:
        print(error.stderr.decode())
        return 0 if "init" in error.cmd else 2  # A refusal of the topology is a fix.


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
            status = main()
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
