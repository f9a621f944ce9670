# Even data at scale, before the scheduling model

`benchmarks.scale` was deleted later; c8f4981 still has its files and checksums.
The figures of `benchmarks.scale`, at 407fd17 or earlier. docs/benchmarks-scale.md has the current ones, on uneven data.

## Method

AMD EPYC virtual machines on shared hosts form six sites, emulated 40 ms and 1 Gbit/s apart. Workers have one core and 4 GB,
sub-masters four cores, and the three masters and the client eight. TLS, etcd and every fsync are on. Traffic passes through
tunnels that use the machines' own cores, and processors differ by up to 2x. The runs on these machines are of commit 407fd17 or
earlier, which had 64 merge threads per node instead of 8.

The data are 20,000 distinct generated files of 40,000 events on the workers' disks: 800 million events and **98 GB**, in the
page cache. They have 50 branches instead of 1,000, to shorten generation. The light, typical and heavy queries read 17, 22 and
36 GB. Every result, and up to 11 live views of each single query, is checked against per-file checksums from plain uproot.

Deploy as in [deployment](../docs/operator/deployment.md), with one local root per worker, then:

```sh
python -m benchmarks.scale.checksums checksums.npy                     # once; about 4 core-hours
python -m benchmarks.scale.shards ROOT --worker-index INDEX --workers 600 --replicated-files 20000   # on each worker
python -m benchmarks.scale.single_query typical --checksums checksums.npy   # or light, or heavy --heavy-scales 50
python -m benchmarks.scale.shared_load --dataset replicated --seconds 60 --checksums checksums.npy
```

## One query at a time

Seconds from submission. Every run of a series is listed; its first usually also ships the code and starts the executors.

| Query | Workers | Result | First view | Longest gap | Target | Met |
| --- | --- | --- | --- | --- | --- | --- |
| Typical, 20 MB result | 600 | 8.3, 7.3, 7.3 | 2.5, 1.1, 1.4 | 2.4, 1.7, 1.7 | 20; 3; 5 | Yes |
| Light, the cluster's first query | 600 | 3.4, 1.6, 1.6 | **1.8**, 0.5, 0.4 | 1.0 at most | 5; 1 | Except the first run's first view |

The typical query's chunks take about 2.5 s on 600 workers. Merging takes most of the rest, so more workers do not shorten it.
Registering the 20,000 files takes 7 s.

| Heavy query, every run | Seconds | CPU time / slots | Ratio (target 1.15) | Slot time / slots | Bytes read at their own site |
| --- | --- | --- | --- | --- | --- |
| 60 workers, 2,000 files | 63.1 | 45.6 | **1.38** | 59.7 | 98.1% |
| 600 workers, 20,000 files | 55.9 | 45.9 | **1.22** | 50.6 | 99.7% |
| The same, submitted while 160 workers returned from a failure | 70.4 | 40.2 | **1.75** | 53.6 | 98.3% |

Slot time is the wall time of packets. Executors got only 75 to 91% of it as CPU time. On the 60 workers, the virtual machines'
own services and other tenants took about 18% of each core, and the worker daemon 1%.

These runs predate the current balancing between sites, which has been measured only in a **simulation**:
`python -m benchmarks.virtual_faults` runs the production servers in virtual time, with chunks of 1.5 s and no CPU overhead. Its
ideal time is total cost over total speed, so it corresponds to slot time / slots. Cells give the median and range of four seeds.

| Simulated heavy query | Time / ideal | With the scheduler of the runs above | Bytes read at their own site |
| --- | --- | --- | --- |
| 60 workers | 1.07 (1.06 to 1.10) | 1.08 (1.06 to 1.10) | 98.2% |
| 600 workers | 1.09 (1.08 to 1.09) | 1.09 (1.08 to 1.11) | 98.8% |
| The largest site has 1.7 times the files of the smallest | 1.10 (1.09 to 1.11) | 1.22 (1.20 to 1.24) | 92.5% |
| A sub-master and 60 workers restart 1 s after the submission | 1.10 (1.09 to 1.14) | 1.16 (1.15 to 1.17) | 98.8% |
| The same after 15 s, with the 60 at one site | 1.13 (1.12 to 1.14) | 1.24 (1.23 to 1.24) | 97.0% |

## Large results and slow links

Lag runs from the start of a commit's transaction until the client has decoded its view. The target is 10 s.

| Case | Result (s) | Worst lag (s) | Leader: intake, peak memory | Sub-master: intake, peak memory |
| --- | --- | --- | --- | --- |
| 600 workers asked for a dense delta every 5 s: `--chunk-delay 3.4 --flush-interval 5`; one run | 129 | 0.7 | 19 MB/s, 2.7 GB | 173 to 188 MB/s, 1.7 GB |
| Typical on 600 workers, the leader's five links at 100 Mbit/s; two runs | 18.9, 15.2 | 0.6 | 16 MB/s, 2.2 GB | 39 to 51 MB/s, 1.0 GB |
| 200 MB result on 60 workers: `--files 2000 --result-copies 10`; one run | 64 | 6.5 | 32 MB/s, 3.5 GB | not recorded |

In the first case the workers offer about twice what a sub-master receives, so credits stretch their interval. The first two were
measured before release 0.1.0, with the client at the leader's site. In the last, the client was at another site, and the first
view took 22 s. Memory includes heap retained from earlier loads.

## Shared load

300 analysts are connected to 600 workers. 60 streams submit queries back to back: 10 typical ones of 5,000 files, 35 heavy ones
of 2,000 files and 15 light ones of 25 files. Users and data sets are Zipf-distributed. Each run is measured for 60 s after 10 s of
warm-up, with the clients 40 ms from the leader. The run with faults came between the other two.

| | Target | First run | Second run | A sub-master and 60 workers killed halfway |
| --- | --- | --- | --- | --- |
| Slots busy, of 600 | 90% | 98% | 96% | 89% |
| Executors' CPU time, of their slot time | | 63% | 64% | 59% |
| Small queries: median, p95 | p95 3 s; 1.5x with faults | 1.8 s, 2.8 s | 2.5 s, **3.7 s** | 2.1 s, 4.1 s (1.49x the first run) |
| Heavy and typical queries: median | | 12 s, 30 s | 11 s, 31 s | 14 s, 39 s |
| Shares of the 28 users with long queries, of their mean | 0.9 to 1.1 | 0.91 to 1.08 | **0.89** to 1.07 | 0.89 to 1.08 |
| Longest wait for a view: small results | 5 s | 3.7 s | 4.0 s | 5.2 s |
| Longest wait for a view: 20 MB results | 5 s | **5.7 s** | **7.4 s** | 7.5 s |
| Leader: intake, peak memory | | 64 MB/s, 2.2 GB | not recorded | 61 MB/s, 3.1 GB |

Of the 20 typical queries in a run, 2 and then 10 had a wait of over 5 s. Queries that still ran at the end count with their time
so far. The leader used 1.25 cores and a sub-master 0.8; each has a single event loop, so neither has much headroom.

These runs predate the queue for large commits. It has been measured only on one idle 32-core machine, with real masters,
sub-masters and clients, 120 workers with **simulated executors**, and links slow enough for commits to queue:

```sh
python -m benchmarks.scale.simulated_load --link-mbit-s 300 --seconds 50 --repeats 1
```

| Four alternating runs each | With the queue | Without it |
| --- | --- | --- |
| Longest wait for a view: 20 MB results | 4.2 to 4.5 s | 4.5 to 4.9 s |
| Typical queries: median | 28 to 31 s | 33 to 34 s |
| Small queries: median, p95 | 1.0 s, **9.0 to 9.5 s** | 1.0 s, **9.3 to 9.7 s** |
| Users' shares | **0.89 to 1.31** | **0.87 to 1.26** |

On 120 slots, the busiest user asks for more than a fair share, and that user's small queries then wait about 10 s.
