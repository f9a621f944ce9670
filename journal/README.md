# Design decisions

Each entry gives a problem, the options that were tried with their numbers, and what failed. Figures and file names are those of
the time of the entry; [docs/internals](../docs/internals/architecture.md) describes the current design. [bugs/](bugs) has one file per bug.

## Whole-system measurements

- [Where the time goes](where-the-time-goes.md)
- [The timeline of a query's workers](timeline.md)
- [The main job against the baseline](main-job.md)
- [The cluster against a bare loop](cluster-overhead.md)
- [Even data at scale, before the scheduling model](even-data-at-scale.md)
- [Comparing with the peers](peer-comparison.md)
- [Seven public analyses, each from a new process](public-analyses.md)
- [300 analysts and 60 queries](shared-load.md)
- [The benchmark of uneven data and open traffic](uneven-benchmark.md)
- [What a query mix costs one worker](worker-cost.md)
- [Figures of 0.0.3 and 0.0.4, and what measuring them again found](earlier-figures.md)
- [Generating events](generator.md)

## Scheduling

- [Choosing replicas by workers' finish times](replica-balancing.md)
- [Grants by rate and round trip](grant-windows.md)
- [Membership as deltas](membership-deltas.md)
- [Sizing calls by bytes and time](call-sizes.md)
- [Joining tiny files](joined-files.md)
- [One scheduling model](scheduling-model.md)
- [Workers own the order](worker-order.md)
- [Manifests as columns, and grants by reference](columnar-manifests.md)
- [Turns for jobs with small shares](site-rotation.md)
- [A burst of 1,000 queries](many-queries.md)
- [What a non-local read costs](transfer-cost.md)
- [Why scans waited on 480 workers](short-queries-under-load.md)
- [One slow holder of unreplicated files](slow-holders.md)
- [The site with the most data](fullest-site.md)
- [Packet size, locality and stragglers](packet-policies.md)
- [A job's last chunks](last-chunks.md)
- [Short queries on one large worker](short-queries.md)
- [One slow machine under open traffic](slow-machines.md)
- [A sub-master with 167 workers and 300 users](large-sites.md)
- [One control protocol for both levels](control-protocol.md)
- [Control messages that list only changes](change-only-messages.md)
- [The fixed latency of a query](submission-latency.md)
- [The fixed cost of a query on 16 slots](query-latency.md)
- [Views that show what has been processed](liveness.md)

## Merging

- [Merge processes](merge-processes.md)
- [Sending only what is looked at](view-differences.md)
- [Streaming partials by segment](streamed-partials.md)
- [A 2 GB result with live views](huge-results.md)
- [Many watchers of one large result](view-mirrors.md)
- [Flushes without late workers](late-workers.md)
- [Exact sums and their layout](exact-sums.md)
- [Output types beyond sums](output-types.md)
- [The size of an encoded partial](output-encoding.md)
- [Loading the output kernels without numba](output-kernels.md)
- [Many keys and many small histograms](key-tables.md)
- [Large results as segments](segmented-partials.md)
- [Merging within a site](merge-path.md)
- [The time from the last chunk to the client](merge-tail.md)
- [The end of a query with a large result](early-rounds.md)
- [Flush epochs](flush-epochs.md)
- [Moving a partial from an executor to its daemon](executor-transfer.md)
- [Sums that stay in executors](executor-sums.md)
- [Peak memory of the typical query](peak-memory.md)
- [The cost of weight variations per chunk](fill-cost.md)

## Reading files

- [One read path for scans](read-path.md)
- [What the column cache admits](cache-admission.md)
- [Slow, hung and self-verifying storage](storage-servers.md)
- [The basket index](basket-index.md)
- [Decoding baskets](basket-decoding.md)
- [A lazy `ak.Array` of 1,000 fields](lazy-events.md)
- [The column cache](column-cache.md)
- [Baskets, pages and row groups that are larger than a chunk](shared-spans.md)
- [Reading a chunk from another worker](remote-chunks.md)
- [Reads between workers: order, number and cost](served-reads.md)
- [root:// and https://](remote-storage.md)
- [Reading a file as ROOT does](reading-as-root-does.md)
- [Detecting changed files](file-identity.md)
- [Identity, checksums and names of files at URLs](url-identity.md)
- [Registration as short, repeatable steps](catalog-scan.md)
- [Registration from metadata](metadata-registration.md)
- [Sums of weights from the Runs tree](sums-of-weights.md)

## Executors

- [Starting an executor](executor-start.md)
- [A template that forks before it is warm](deferred-warm-up.md)
- [Evaluating corrections on arrays](array-corrections.md)
- [Allocator, garbage collector and start-up of executors](executor-memory.md)
- [What an executor repeats for every chunk](executor-overhead.md)
- [Confining executors](executor-isolation.md)
- [Start-up costs of real analyses](library-templates.md)
- [A memory budget per node](memory-budget.md)
- [Splitting chunks in place](small-parts.md)
- [Environments](environments.md)

## Code shipping and state

- [Clients get the workers' hash seed](client-hash-seed.md)
- [Code in pieces](code-pieces.md)
- [Probing an analysis's state once per data set](state-probes.md)
- [Large tables that no chunk changes](unchanged-tables.md)
- [The remaining differences between an executor and the client](remaining-shipping-differences.md)
- [The size of code shipping and its guards](shipping-size.md)
- [Shipping the client's changes to modules](module-changes.md)
- [Checking the import in the executor](executor-import-check.md)
- [Executors with the client's hash secret](client-hash-secret.md)
- [A fresh analysis for each chunk](fresh-analysis.md)
- [Random numbers per chunk](random-numbers.md)

## Fast analysis code

- [An executor for coffea's runner](coffea-executor.md)
- [Fast paths for awkward](awkward-fast-paths.md)
- [Fast paths for NanoEvents code](nanoevents-fast-paths.md)
- [float32 functions under the numeric profile](float32-functions.md)
- [Compiled analyses](compiled-analyses.md)
- [Whole analyses in compiled loops](compiled-physics.md)
- [Checked arithmetic in compiled loops](checked-arithmetic.md)
- [NanoEvents over the indexed reader](coffea-adapter.md)
- [A drop-in coffea Runner](drop-in-runner.md)

## Masters, storage and transport

- [Leader election and fencing](leader-election.md)
- [Keeping an old disk from voting](etcd-admission.md)
- [Recovering from one etcd disk without losing its last commits](etcd-forced-recovery.md)
- [Blob replication and garbage collection](blob-replication.md)
- [One request log for all mutating calls](request-log.md)
- [Failover of an old cluster](query-archive.md)
- [Shares and reserves on the masters](shares-and-reserves.md)
- [Telling a silent leader from a busy one](client-failover.md)
- [Failover at the design load](loaded-failover.md)
- [Failover between two views](failover.md)
- [A takeover with a hung leader or many large results](takeover.md)
- [Five masters](five-masters.md)
- [Auditing a large skim](derived-audits.md)
- [Bursts of TLS handshakes](handshake-bursts.md)
- [Moving large payloads](bulk-transfer.md)
- [Connections and bulk threads under load](transport-under-load.md)
- [A whole cluster on one machine](local-cluster.md)

## Iteration

- [Reusing earlier results](result-reuse.md)
- [Cached steps](cached-steps.md)
- [Failing chunks](failing-chunks.md)
- [Query profiles](query-profiles.md)

## Facilities

- [Workers from batch systems](worker-pools.md)
- [Skims of departing workers, and who may read a root](departing-workers.md)
- [Reading with users' own credentials](user-credentials.md)
- [Upgrading and replacing nodes without downtime](rolling-upgrades.md)

## Derived data

- [Derived data](derived-data.md)
- [Three copies of a derived file, at two sites](derived-copies.md)
- [Repair, publication and privacy of derived data](derived-life-cycle.md)
- [The schema of a skim](skim-schemas.md)

## Plots and export

- [Live plots: one pushed feed of slices for browser and Jupyter](live-plots.md)
- [Large and grouped results on the live page](grouped-samples.md)
- [Plots and estimates that misled](misleading-plots.md)
- [Errors of scaled views](scaled-views.md)
- [ROOT export: statistics, unknown variances and hadd](root-export.md)

## Testing and maintenance

- [The deterministic simulator](simulator.md)
- [Checking recorded histories](history-checks.md)
- [Faults found by review](review.md)
- [What a first use from an installed package found](first-use.md)
- [Dependency versions](dependency-versions.md)
- [Layout, names and deletions after 0b0f531](source-layout.md)
- [One attempt table for the retry policies](attempt-table.md)
- [Open leads](open-leads.md)
