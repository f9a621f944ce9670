"""`livehist generate` and `livehist demo`."""

import contextlib
import functools
import re
import signal
import tempfile
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from typer import Argument, Option

from livehist.cli.datasets import summarize_dataset
from livehist.cli.terminal import is_interactive, print_line
from livehist.errors import InvalidRequestError, LivehistError
from livehist.model.plurals import format_count

if TYPE_CHECKING:
    from livehist.client.client import Client

SITE_NAMES = ["cern", "desy", "fnal", "in2p3", "infn", "ral"]
DEMO_DATASET = "dy"
DEMO_FILE_COUNT = 24
DEMO_EVENTS_PER_FILE = 20_000
DEMO_CHUNK_SIZE = 2_000


def generate_files(
    directory: Annotated[Path, Argument(file_okay=False, help="Files go to DIRECTORY/SITE/NAME/.")] = Path("data"),
    name: Annotated[str, Option(help="The data set's directory under each storage root.")] = DEMO_DATASET,
    sites: Annotated[str, Option(help="Comma-separated site names.")] = ",".join(SITE_NAMES),
    file_count: Annotated[int, Option("--files", help="Files in the data set.")] = DEMO_FILE_COUNT,
    event_count: Annotated[int, Option("--events", help="Mean events per file.")] = 40_000,
    wide: Annotated[bool, Option("--wide/--narrow", help="1,000 branches per file, or 24.")] = False,
    filler_count: Annotated[int | None, Option("--fillers", help="Branches beyond the 24. Overrides --wide.")] = None,
    seed: Annotated[int, Option(help="Equal arguments give identical files.")] = 1,
    size_spread: Annotated[float, Option(help="The fraction by which the files' event counts vary.")] = 0.0,
    placement_skew: Annotated[float, Option(help="The k-th site's share is proportional to k ** -SKEW.")] = 0.0,
    replica_fraction: Annotated[float, Option(help="The fraction of files that are also at a second site.")] = 0.0,
    compression: Annotated[str, Option(help="zstd, zstd-fast, zlib, lzma, lz4 or none.")] = "zstd",
    shard: Annotated[
        str, Option(metavar="I/N", help="Write only every N-th file of each site, from the I-th.")
    ] = "0/1",
    process_count: Annotated[int | None, Option("--processes", min=1, help="Default: up to one per core.")] = None,
) -> None:
    """Write seeded NanoAOD-like ROOT files with a Z peak, spread over sites."""
    from livehist.testing.generator import WIDE_FILLER_COUNT, generate_dataset

    if not (shard_match := re.fullmatch(r"(\d+)/(\d+)", shard)):
        raise InvalidRequestError(f"--shard must have the form I/N, not {shard!r}")
    roots = {site: directory / site for site in map(str.strip, sites.split(",")) if site}
    try:
        names = generate_dataset(
            roots,
            name,
            file_count=file_count,
            event_count=event_count,
            filler_count=(WIDE_FILLER_COUNT if wide else 0) if filler_count is None else filler_count,
            seed=seed,
            size_spread=size_spread,
            placement_skew=placement_skew,
            replica_fraction=replica_fraction,
            compression=compression,
            shard=(int(shard_match[1]), int(shard_match[2])),
            process_count=process_count,
        )
    except OSError as error:
        raise LivehistError(f"cannot write to {directory}: {error}") from error
    print_line(f"Wrote {format_count(len(names), 'file')}, {name}/*.root, under {', '.join(map(str, roots.values()))}")


def _show_spectrum(client: "Client", duration: float) -> None:
    from livehist.cli.demo_analysis import fill_dimuon_spectrum
    from livehist.cli.live_display import LiveDisplay
    from livehist.cli.watch import print_summary
    from livehist.web.server import WebServer

    delay_seconds = duration * len(SITE_NAMES) * DEMO_CHUNK_SIZE / (DEMO_FILE_COUNT * DEMO_EVENTS_PER_FILE)
    analysis = functools.partial(fill_dimuon_spectrum, delay_seconds=delay_seconds)
    with WebServer(client) as server:
        print_line(f"Running a dimuon analysis, slowed to {duration:g} s so that you can watch it")
        query = client.submit(
            analysis, DEMO_DATASET, name="dimuon demo", chunk_size=DEMO_CHUNK_SIZE, view_interval=0.25
        )
        print_line(f"Live plots: {server.get_url(query.id)}")
        LiveDisplay(query, "dimuon_mass", log_scale=False).show_until_final()
        print_summary(query.result())
        if is_interactive():
            print_line(f"The plots stay at {server.get_url(query.id)}")
            with contextlib.suppress(KeyboardInterrupt, EOFError):
                input("Press Enter to stop the cluster. ")


def run_demo(
    duration: Annotated[float, Option(min=0, max=3600, help="Seconds over which the query is spread.")] = 8.0,
) -> None:
    """Generate data, start six sites on this machine, and watch a dimuon spectrum fill in."""
    from livehist.deploy.local_cluster import LocalCluster
    from livehist.testing.generator import generate_dataset

    # Like Ctrl-C, SIGTERM must remove the cluster and its files.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="livehist-demo-") as directory:
        roots = {site: Path(directory, site) for site in SITE_NAMES}
        print_line(f"Generating {DEMO_FILE_COUNT} ROOT files in {directory}")
        generate_dataset(
            roots, DEMO_DATASET, file_count=DEMO_FILE_COUNT, event_count=DEMO_EVENTS_PER_FILE, replica_fraction=0.25
        )
        print_line(f"Starting sites {', '.join(SITE_NAMES)}, with an emulated 40 ms round trip")
        with (
            LocalCluster(sites=roots, workers_per_site=1, slots_per_worker=1, wan_rtt_ms=40) as cluster,
            cluster.connect() as client,
        ):
            info = client.register_dataset(DEMO_DATASET, f"{DEMO_DATASET}/*.root")
            print_line(f"Registered {summarize_dataset(info)}")
            _show_spectrum(client, duration)
