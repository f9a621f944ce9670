"""One user replaces and shares a skim, step by step. After each step, the owner and another user try to read it."""

import contextlib
import functools
import itertools
import tempfile
import time

import livehist
from livehist.errors import NotFoundError, ReadError
from tests.history.analyses import SKIM_STEP, CombinedAnalysis, process_skim
from tests.history.evidence import summarize_skim

SKIM_NAME = "published"
STEP_INTERVAL_SECONDS = 1.0
RETRY_INTERVAL_SECONDS = 0.5
CHUNK_DELAY_SECONDS = 0.1
# A "trial" covers half of the sources, a "forced" one also has `replace=True`, and a "cancelled" one never completes.
STEPS = ("whole", "share", "trial", "whole", "cancelled", "unshare", "forced", "share", "whole", "unshare")


def _publish_version(owner, dataset, chunk_size, step, offset):
    """Return the ID and the final status of a query that writes every `SKIM_STEP`th event from `offset` on."""
    function = functools.partial(process_skim, SKIM_NAME, offset=offset, replace=step == "forced")
    analysis = CombinedAnalysis({"skim": function}, CHUNK_DELAY_SECONDS)
    file_count = (dataset.stop_file - dataset.first_file) // (2 if step in ("trial", "forced") else 1)
    max_events = sum(file.entry_count for file in owner.list_files(dataset.name)[:file_count])
    query = owner.submit(analysis, dataset.name, chunk_size=chunk_size, max_events=max_events)
    for _ in query.iter_views() if step == "cancelled" else ():
        query.cancel()
        break
    with contextlib.suppress(livehist.QueryFailedError, livehist.QueryCancelledError, livehist.IncompleteResultError):
        query.result()
    info = query.get_info()
    return {"query_id": query.id, "status": str(info.status), "failure": info.error, "file_count": file_count}


def _download_skim(client, name):
    """Return the digest of the skim's rows, or None if `client` is refused."""
    with tempfile.TemporaryDirectory() as directory:
        while True:
            try:
                return summarize_skim(client.download_dataset(name, directory))["digest"]
            except (NotFoundError, livehist.AuthenticationError):
                return None
            except ReadError:
                time.sleep(RETRY_INTERVAL_SECONDS)


def _can_read_query(client, query_id):
    with contextlib.suppress(NotFoundError, livehist.AuthenticationError):
        client.get_query(query_id).get_view()
        return True
    return False


def run_publisher(connect, writer, name, dataset, chunk_size, stop_requested):
    owner_name, reader_name = f"{name}-publisher", f"{name}-reader"
    with connect() as admin:
        owner_token, reader_token = admin.create_token(owner_name), admin.create_token(reader_name)
    with connect(token=owner_token) as owner, connect(token=reader_token) as reader:
        offsets, is_published = itertools.cycle(range(SKIM_STEP)), False
        for step in itertools.cycle(STEPS):
            step = step if is_published else "whole"
            with writer.record_interval("publication", owner=owner_name, step=step, dataset=dataset) as record:
                if step in ("share", "unshare"):
                    getattr(owner, f"{step}_dataset")(SKIM_NAME, reader_name)
                else:
                    record["offset"] = offset = next(offsets)
                    record |= _publish_version(owner, dataset, chunk_size, step, offset)
                    record["can_read_query"] = _can_read_query(reader, record["query_id"])
                    is_published |= record["status"] == "complete"
                record["owner_digest"] = _download_skim(owner, SKIM_NAME)
                record["reader_digest"] = _download_skim(reader, f"{owner_name}/{SKIM_NAME}")
            if stop_requested.wait(STEP_INTERVAL_SECONDS):
                return
