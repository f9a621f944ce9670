import contextlib
import sys
import time

import uproot

import livehist
from tests.event_files import build_columns, write_ttree

COLUMNS = build_columns()


def test_users_share_cached_lzma_columns_that_no_analysis_can_access(tmp_path):
    write_ttree(tmp_path / "a.root", COLUMNS, uproot.LZMA(1))
    with livehist.LocalCluster({"a": tmp_path}, workers_per_site=1) as cluster:
        cluster.connect().register_dataset("sample", "a.root")
        assert cluster.connect().submit(lambda events: events.tolist(), "sample").result().outputs == COLUMNS.tolist()
        deadline = time.monotonic() + 30
        while len(paths := list(cluster.state_directory.glob("**/columns/*"))) < len(COLUMNS.fields):
            assert time.monotonic() < deadline
            time.sleep(0.01)
        write_times = [path.stat().st_mtime_ns for path in paths]

        def read_without_lzma(events):
            sys.modules["livehist.events.decoding.compression"]._decode_xz, opened_modes = None, []
            for mode in ("rb", "ab"):
                with contextlib.suppress(OSError), open(paths[0], mode):
                    opened_modes.append(mode)
            return opened_modes + events.tolist()

        assert cluster.connect("user_b").submit(read_without_lzma, "sample").result().outputs == COLUMNS.tolist()
        assert sum(path.stat().st_mtime_ns not in write_times for path in paths) <= 1  # One may have been unfinished.
