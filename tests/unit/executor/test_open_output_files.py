"""Files that an analysis leaves open in its `output_directory`."""

import gzip
import multiprocessing
import os
import signal
import subprocess
import time

import numpy as np
import pytest
import uproot

import livehist
from livehist.executor import derived_outputs
from tests.cluster.test_derived_data import write_tree


def run_analysis(analysis, tmp_path):
    write_tree(tmp_path / "0.root", {"id": np.arange(10)})
    livehist.run_local(analysis, tmp_path / "0.root", output_directory="out", derived_directory=tmp_path, chunk_size=5)
    return sorted((tmp_path / "out").glob("part*"))


def test_file_in_a_reference_cycle_is_complete(tmp_path):
    def write_lines(events):
        cycle = [open("out/part.txt", "w")]  # noqa: SIM115
        cycle.append(cycle)
        print(*events.id.tolist(), file=cycle[0])

    assert [path.read_text() for path in run_analysis(write_lines, tmp_path)] == ["0 1 2 3 4\n", "5 6 7 8 9\n"]


def test_root_file_that_is_left_to_the_collector_is_accepted(tmp_path):
    def write_rows(events):
        file = uproot.recreate("out/part.root")
        file.mktree("Events", {"id": "i8"}).extend({"id": events.id})

    assert [uproot.open(path)["Events"].num_entries for path in run_analysis(write_rows, tmp_path)] == [5, 5]


def test_file_that_stays_open_is_refused(tmp_path):
    class Writer:
        def __call__(self, events):
            self.file = gzip.open("out/part.gz", "wt")  # noqa: SIM115
            print(*events.id.tolist(), file=self.file)

    with pytest.raises(livehist.QueryFailedError, match=r"left out/part\.gz open for writing"):
        run_analysis(Writer(), tmp_path)


def test_open_file_that_was_deleted_is_refused(tmp_path):
    class Writer:
        def __call__(self, events):
            self.file = open("out/part.txt", "w")  # noqa: SIM115
            os.unlink("out/part.txt")  # As the executor does after a call that it discards.
            print(*events.id.tolist(), file=self.file)

    with pytest.raises(livehist.QueryFailedError, match=r"left out/part\.txt open for writing"):
        run_analysis(Writer(), tmp_path)


def test_file_that_a_subprocess_still_writes_is_refused(tmp_path):
    def start_writer(events):
        with open("out/part.txt", "w") as file:
            subprocess.Popen(["sleep", "60"], stdout=file)

    with pytest.raises(livehist.QueryFailedError, match=r"left out/part\.txt open for writing"):
        run_analysis(start_writer, tmp_path)


def test_closed_file_that_an_idle_fork_has_inherited_is_accepted(tmp_path):
    def write_lines(events):
        with open("out/part.txt", "w") as file:
            multiprocessing.get_context("fork").Process(target=time.sleep, args=(60,)).start()
            print(len(events), file=file)

    assert [path.read_text() for path in run_analysis(write_lines, tmp_path)] == ["5\n", "5\n"]


@pytest.mark.filterwarnings("ignore:This process .* is multi-threaded")
def test_closed_file_is_accepted_if_a_fork_exits_after_its_descriptors_are_listed(tmp_path, monkeypatch):
    list_writable_files, inherited_paths = derived_outputs._list_writable_files, []

    def list_files_and_kill_fork(directory, pid):
        paths = list_writable_files(directory, pid)
        if pid == fork.pid:
            inherited_paths.extend(paths.values())
            os.kill(pid, signal.SIGKILL)
            os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)  # It keeps its PID, but has no command line.
        return paths

    monkeypatch.setattr(derived_outputs, "_list_writable_files", list_files_and_kill_fork)
    fork = multiprocessing.get_context("fork").Process(target=time.sleep, args=(3600,))
    with (tmp_path / "part.txt").open("w"):
        fork.start()
    try:
        derived_outputs._close_abandoned_files(tmp_path)
    finally:
        fork.kill()
        fork.join()
    assert set(inherited_paths) == {str(tmp_path.resolve() / "part.txt")}
