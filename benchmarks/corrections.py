"""The time of an edited one-file trial that uses large, unchanged corrections. Every result is checked."""

import argparse
import contextlib
import json
import secrets
import statistics
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uproot

import livehist
from benchmarks.processes import create_user_settings, start_cluster
from benchmarks.timing import format_times

TABLE_COUNT = 32
CORRECTION_BIN_COUNT = 20_000
ARRAY_LOOKUP = "weights = tables[3][(events.x.to_numpy() * (len(tables[3]) - 1)).astype(int)]"
SET_LOOKUP = "weights = tables['scale3'].evaluate(events.x.to_numpy())"
LOAD_ARRAYS = f"tables = [np.load(f'table{{index}}.npy') for index in range({TABLE_COUNT})]"
LOAD_SET = "import correctionlib\ntables = correctionlib.CorrectionSet.from_file('corrections.json')"
# The top level of the script, that of its module, and the first statement of the analysis.
CASES = {
    "none": ("", "", "weights = events.x.to_numpy()"),
    "script-arrays": (LOAD_ARRAYS, "", ARRAY_LOOKUP),
    "script-json": (LOAD_SET, "", SET_LOOKUP),
    "module-arrays": ("import arrays", LOAD_ARRAYS, ARRAY_LOOKUP.replace("tables", "arrays.tables")),
    "module-json": ("import sets", LOAD_SET, SET_LOOKUP.replace("tables", "sets.tables")),
}


def write_inputs(byte_count, writes_json):
    generator = np.random.default_rng(1)
    with uproot.recreate("events.root") as file:
        file.mktree("Events", {"x": np.float64}).extend({"x": generator.random(40_000)})
    for index in range(TABLE_COUNT):
        np.save(f"table{index}.npy", generator.random(byte_count // 8 // TABLE_COUNT))
    edges = {"n": CORRECTION_BIN_COUNT, "low": 0.0, "high": 1.0}
    corrections = [
        {
            "name": f"scale{index}",
            "version": 1,
            "inputs": [{"name": "x", "type": "real"}],
            "output": {"name": "weight", "type": "real"},
            "data": {"nodetype": "binning", "input": "x", "edges": edges, "flow": "clamp", "content": values.tolist()},
        }
        for index, values in enumerate(generator.random((byte_count * writes_json // 20 // edges["n"], edges["n"])))
    ]
    Path("corrections.json").write_text(json.dumps({"schema_version": 2, "corrections": corrections}))


def measure_case(client, name, repeat_count):
    script, module, statement = CASES[name]
    files = [f"table{index}.npy" for index in range(TABLE_COUNT)] if module == LOAD_ARRAYS else ["corrections.json"]
    if module:
        Path(f"{script.split()[1]}.py").write_text(f"import numpy as np\n{module}\n")
    namespace, rows = {"__name__": "__main__", "np": np}, []
    exec(script, namespace)
    for _ in range(1 + repeat_count):
        cut = secrets.randbits(20) / 2**20
        exec(f"def process(events):\n    {statement}\n    return int((weights > {cut}).sum())", namespace)
        started_at = time.perf_counter()
        query = client.submit(namespace["process"], "events.root", files=files if module else ())
        submitted_at, view = time.perf_counter(), query.result(300)
        rows.append((time.perf_counter() - started_at, submitted_at - started_at, view.info.usage.slot_seconds))
        with uproot.open("events.root") as file:
            assert view.outputs == namespace["process"](file["Events"].arrays())
        time.sleep(0.3)
    times, submit_times, slot_times = zip(*rows[1:], strict=True)
    print(
        f"{name}: {format_times(times)}; submit {statistics.median(submit_times):.3f} s, "
        f"worker {statistics.median(slot_times):.3f} s; first query {rows[0][0]:.2f} s",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=int, default=124)
    parser.add_argument("--cases", nargs="+", choices=list(CASES), default=list(CASES))
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        sys.path.insert(0, directory)
        write_inputs(arguments.megabytes * 10**6, any(name.endswith("json") for name in arguments.cases))
        with (
            start_cluster(sites={"site": directory}, workers_per_site=1, tls=True) as (settings, _),
            livehist.connect(**settings) as admin,
            livehist.connect(**create_user_settings(admin, settings, "analyst")) as client,
        ):
            for name in arguments.cases:
                measure_case(client, name, arguments.repeats)


if __name__ == "__main__":
    main()
