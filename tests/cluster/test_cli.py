"""The `livehist` command, run as a subprocess against a real cluster."""

import contextlib
import json
import os
import pty
import re
import signal
import subprocess
import sys
from http.client import HTTPConnection
from urllib.parse import urlsplit

import awkward as ak
import hist
import pytest
import uproot

from livehist import LocalCluster

COMMAND = [sys.executable, "-m", "livehist"]
ANALYSIS = """
import time

import hist

from selection import count_events


def process(events):
    print("chunk \\x1b[2J[bold]")
    return {"met": hist.Hist.new.Reg(20, 0, 200).Double().fill(events.MET_pt), "all": count_events(events)}


def process_slowly(events):
    time.sleep(0.2)
    return process(events)


def misspell_branch(events):
    return {"count": len(events.MET_ptt)}
"""
DATACLASS_ANALYSIS = """
from __future__ import annotations

from dataclasses import dataclass
from pathlib import Path


@dataclass
class Analysis:
    scale: int

    def __call__(self, events):
        return {"scaled": self.scale * len(events)}


process = Analysis(int(Path(__file__).with_name("scale.txt").read_text()))
"""


def run_command(*arguments, status=0):
    process = subprocess.run([*COMMAND, *map(str, arguments)], stdin=subprocess.DEVNULL, capture_output=True, text=True)
    assert process.returncode == status, process.stdout + process.stderr
    assert "livehist/cli/" not in process.stderr
    return process.stdout + process.stderr


@pytest.fixture(scope="module")
def storage(tmp_path_factory):
    directory = tmp_path_factory.mktemp("storage")
    run_command("generate", directory, "--sites", "cern,fnal", "--files", 4, "--events", 500)
    return directory


@pytest.fixture(scope="module")
def cluster(storage):
    with LocalCluster({site: storage / site for site in ("cern", "fnal")}, workers_per_site=1, wan_rtt_ms=0) as cluster:
        cluster.connect().register_dataset("dy", "dy/*.root")
        yield cluster


@pytest.fixture
def client(cluster, tmp_path, monkeypatch):
    (tmp_path / "analysis.py").write_text(ANALYSIS)
    (tmp_path / "selection.py").write_text("def count_events(events):\n    return len(events)\n")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("LIVEHIST_CONFIG", str(cluster.client_settings_path))
    for name in ("LIVEHIST_URL", "LIVEHIST_TOKEN", "LIVEHIST_CA_FILE"):
        monkeypatch.delenv(name, raising=False)
    with cluster.connect() as client:
        yield client


def test_start_up_imports_no_analysis_library():
    script = "import sys, livehist.cli.main; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert not {"numpy", "numba", "awkward", "uproot", "hist", "aiohttp"} & set(modules)


def test_metadata_label_that_python_would_read_as_a_number_stays_text(client):
    labels = {"release": "10_6_26", "masses": "500_100", "tag": "007"}
    numbers = {".5": 0.5, "+2.": 2.0, "-.1e3": -100.0, "0.": 0.0, "12": 12}
    items = [*labels.items(), *zip(numbers, numbers, strict=True)]
    run_command("dataset", "register", "labels", "dy/*0.root", *(f"--metadata={key}={text}" for key, text in items))
    assert client.get_dataset("labels").metadata == labels | numbers
    client.delete_dataset("labels")


def test_dataset_commands(client, tmp_path):
    (tmp_path / "files.txt").write_bytes(b"\xef\xbb\xbf# two\r\ndy/events_000000.root\r\n\r\ndy/events_000003.root\r\n")
    output = run_command(
        "dataset", "register", "[red]two", "files.txt", "--metadata", "xsec=1.5", "--metadata", "era=B"
    )
    assert "[red]two: 2 files, 1,000 events" in output
    assert client.get_dataset("[red]two").metadata == {"xsec": 1.5, "era": "B"}
    assert "dy/events_000003.root" in run_command("dataset", "show", "[red]two")
    assert "matches its registration" in run_command("dataset", "verify", "[red]two")
    assert "2 files" in run_command("dataset", "refresh", "[red]two")
    (tmp_path / "fileset.json").write_text(json.dumps({"first": ["dy/*0.root"], "second": {"files": ["dy/*.root"]}}))
    run_command("dataset", "register", "fileset.json")
    assert re.search(r"(?s)\[red]two +2 .*first +1 .*second +4 ", run_command("dataset", "list"))
    run_command("dataset", "delete", "first", "second")
    assert not {"first", "second"} & {info.name for info in client.list_datasets()}


def test_run_draws_and_writes_the_result(client):
    output = run_command("run", "analysis.py", "--dataset", "dy", "--max-events", 700, "-o", "result.root")
    assert "complete: 700 of 700 events" in output and "█" in output and "http://127.0.0.1:" in output
    assert uproot.open("result.root:met").values(flow=True).sum() == 700
    query_id = client.list_queries()[0].id
    assert re.search(rf"{query_id} +analysis.py +dy +complete", run_command("query", "list"))
    assert r"chunk \x1b[2J[bold]" in run_command("query", "logs", query_id)
    assert "Slot time" in run_command("query", "timeline", query_id)


@pytest.mark.parametrize("file_name", ["scaled.py", "not-a-module.py"])
def test_analysis_file_may_define_dataclasses_and_read_files_beside_it(client, tmp_path, file_name):
    (tmp_path / "scale.txt").write_text("3")
    (tmp_path / file_name).write_text(DATACLASS_ANALYSIS)
    assert re.search("scaled +6,000", run_command("run", file_name, "-d", "dy", "--file", "scale.txt", "--no-web"))


def test_detached_query_is_stopped_attached_resumed_and_cancelled(client):
    query_id = run_command("run", "analysis.py:process_slowly", "-d", "dy", "--chunk-size", 1, "--detach").strip()
    assert "is stopped" in run_command("query", "stop", query_id)
    assert "is stopped" in run_command("query", "attach", query_id, "--no-web")
    assert re.search("is (queued|running)", run_command("query", "resume", query_id))
    assert "is cancelled" in run_command("query", "cancel", query_id)


@pytest.mark.parametrize(
    ("answer", "exit_status", "status"), [("d", 130, "running"), ("s", 0, "stopped"), ("c", 4, "cancelled")]
)
def test_interrupt_offers_detach_stop_and_cancel(client, answer, exit_status, status):
    controller, terminal = pty.openpty()
    arguments = ["run", "analysis.py:process_slowly", "-d", "dy", "--chunk-size", "1", "--no-web"]
    with subprocess.Popen([*COMMAND, *arguments], stdin=terminal, stdout=subprocess.PIPE, text=True) as process:
        query = client.get_query(process.stdout.readline().split()[1])
        next(line for line in process.stdout if line.startswith("running"))
        process.send_signal(signal.SIGINT)
        os.write(controller, f"{answer}\n".encode())
        assert "[d]etach" in process.stdout.read()
    os.close(controller)
    os.close(terminal)
    assert (process.returncode, query.get_info().status) == (exit_status, status)
    query.cancel()


def test_incomplete_result_is_written_and_has_its_own_exit_status(client, storage):
    run_command("generate", storage, "--name", "removed", "--sites", "cern", "--files", 2, "--events", 10)
    client.register_dataset("removed", "removed/*.root")
    (storage / "cern/removed/events_000001.root").unlink()
    arguments = ("run", "analysis.py", "-d", "removed", "--unavailable-timeout", 0.2, "-o", "result.root")
    assert "removed/events_000001.root" in run_command(*arguments, status=3)
    assert uproot.open("result.root:met").values(flow=True).sum() == 10
    assert "removed/events_000001.root" in run_command("dataset", "verify", "removed", status=1)


@pytest.mark.parametrize("range_arguments", [(), ("--range", -10, 90, "--bins", 25)])
def test_draw_equals_uproot(client, storage, range_arguments):
    run_command("draw", "dy", "Muon_pt", "--cut", "nMuon >= 2", *range_arguments, "-o", "result.root")
    actual = uproot.open("result.root:histogram").to_hist()
    events = uproot.concatenate(f"{storage}/*/dy/*.root:Events", ["Muon_pt", "nMuon"])
    expected = hist.Hist(actual.axes[0]).fill(ak.flatten(events.Muon_pt[events.nMuon >= 2]))
    assert actual.values(flow=True).tolist() == expected.values(flow=True).tolist()
    assert actual.values().sum() > 0.9 * expected.sum(flow=True)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("run", "analysis.py", "-d", "dyy"), "close matches: 'dy'"),
        (("run", "absent.py", "-d", "dy"), "absent.py does not exist"),
        (("run", "selection.py", "-d", "dy"), "defines no function 'process'"),
        (("run", "analysis.py", "-d", "dy", "-o", "result.csv"), "must end in one of"),
        (("run", "analysis.py:misspell_branch", "-d", "dy"), "len(events.MET_ptt)"),
        (("draw", "dy", "Muon_pt >"), "invalid expression"),
        (("dataset", "register", "name", "absent/*.root"), "matches no file"),
        (("query", "list", "--token", "incorrect"), "token"),
    ],
)
def test_error_is_a_message_that_names_the_cause(client, arguments, message):
    assert message in run_command(*arguments, status=1)


def test_token_commands(client):
    token = run_command("token", "create", "analyst").strip()
    assert "dy" in run_command("dataset", "list", "--token", token)
    run_command("token", "revoke", "analyst")
    assert "token" in run_command("dataset", "list", "--token", token, status=1)


def test_web_serves_its_url_until_interrupted(client):
    with subprocess.Popen([*COMMAND, "web"], stdout=subprocess.PIPE, text=True) as process:
        try:
            url = urlsplit(process.stdout.readline().split()[-1])
            with contextlib.closing(HTTPConnection(url.netloc)) as connection:
                connection.request("GET", url.path)
                assert connection.getresponse().status == 200
        finally:
            process.send_signal(signal.SIGINT)
    assert process.returncode == 0


def test_demo_exits_without_a_terminal_and_removes_its_files():
    output = run_command("demo", "--duration", 0)
    assert "Dimuon mass [GeV]" in output and "is complete" in output and "http://127.0.0.1:" in output
    assert not os.path.exists(re.search(r"ROOT files in (\S+)", output)[1])
