# root:// and https://

## Problem

Users report reads that hang, or fail once and end a run. A library's timeout usually bounds one socket operation or one
protocol step, not the request.

## Choice

Each attempt runs in a daemon thread, and the caller waits for it with a deadline. A hung attempt is abandoned, and a
retry opens the URL again so that a redirector can choose another server. The tests pause and restart a real XRootD
server, and make an HTTPS server hang, truncate and fail.

We call urllib3 and the XRootD bindings directly rather than fsspec. The identity check needs each response's validators,
and fsspec's range reads return only bytes. fsspec was not timed.

HTTP ranges less than 32 KiB apart are coalesced and sent as parallel single-range requests, which every server with
range support accepts. Multipart ranges were not tried.

uproot and pyarrow read through a file object over the same source. Strings, objects and Parquet therefore get the same
deadlines and identity checks, and work between sites too.

Throughput over a real WAN has not been measured.
