"""The time from a commit until Chromium has drawn the visible plots of a query with 2,000 plots and 200 MB."""

import argparse
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from playwright.sync_api import sync_playwright

import livehist
from benchmarks.workloads import fill_many_plots
from livehist.testing.generator import generate_dataset
from livehist.web.server import WebServer

# Records when the first plot is current and painted, by the number of events in the header.
RECORD_FRAMES = """
window.drawnAt = {};
const recordFrame = () => {
    const text = document.querySelectorAll(".lh-statistics strong")[1]?.textContent;
    if (text && document.querySelector('[aria-busy="false"] svg')) {
        setTimeout(() => (drawnAt[text.split(" ")[0].replaceAll(",", "")] ??= Date.now() / 1000));
    }
    requestAnimationFrame(recordFrame);
};
recordFrame();
"""


def record_commits(query):
    return {str(view.event_count): view.info.committed_at for view in query.iter_views(outputs=[])}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=40)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as root, sync_playwright() as playwright, ThreadPoolExecutor() as threads:
        generate_dataset({"site": root}, "dy", file_count=4, event_count=100_000)
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.add_init_script(RECORD_FRAMES)
        with livehist.LocalCluster({"site": root}) as cluster, WebServer(client := cluster.connect()) as server:
            client.register_dataset("dy", "dy/*.root")
            query = client.submit(fill_many_plots, "dy", chunk_size=1000)
            commits = threads.submit(record_commits, query)
            page.goto(server.get_url(query.id))
            time.sleep(arguments.seconds)
            drawn_at = page.evaluate("drawnAt")
            query.stop()
            lags = [drawn_at[key] - committed_at for key, committed_at in commits.result().items() if key in drawn_at]
    first, *later = lags[:-1]  # The stop's commit repeats the last number of events.
    print(f"{len(lags)} of {len(commits.result())} views; first {first:.2f} s")
    print(f"later views: median {np.median(later):.2f} s, max {max(later):.2f} s")


if __name__ == "__main__":
    main()
