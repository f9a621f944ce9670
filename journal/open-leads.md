# Open leads

Independent models that tested the system and its fixes left these. Each was seen at most once or found by reading, has no
script, and may have been fixed since. "Regression" means that it worked at 188a457.

| Part | Lead |
| --- | --- |
| Queries | Regression: 20 client processes that start at once wait up to 67 s on one loaded worker, against 12 s, since each needs [its own template](client-hash-secret.md). After a power loss, first chunks took 35 to 59 s. |
| | A friend of 20,000 files had no view for 9 s on 60 workers. It did not repeat on six. |
| | With connections between workers blocked, a friend's reader still ran after 75 s, despite `unavailable_timeout=20`. Pausing a worker's children blocked a run for two minutes. |
| | A temporary file of over 32 MiB that fills a disk and is deleted at once fails the query if its library omits the error number. |
| | A long `view_interval` delays quota checks. Not tried on real processes: clocks that run at different rates. |
| Derived data | After the restore of a sole master of an external etcd, a rerun whose old source manifest was lost stayed `running`, and a recomputed friend was unreadable. |
| | A skim that is named as `{"a": ["skim"]}` lacks its metadata. Skims with incompatible types take 63 s to fail. |
| | Skims of different queries can each restart a reader during a drain. A stopped skim's moved replicas are unknown just after a failover. |
| | After a copy has timed out, its remote node is avoided for 30 to 300 s, and saved rows can stay at one site until the next audit. |
| | A forked child that opens its own output file escapes the check for open files. |
| Masters | Not tried: etcd 3.6 and 3.7, of which no build was available, and NOSPACE at 8 GiB (1 GiB recovers in 1.7 s). |
| | A mount over `blobs/` alone, or files that are moved into a running master's directory, may go unnoticed. |
| | Removing a worker while its neighbor's `local_roots` change may rename the neighbor. |
| Isolation | Executors are traceable. Before Linux 6.12, one could signal another, and a piped crash handler might store a readable dump. |
| Inputs | Not tried: autofs, which the test kernel lacks, and Amazon's own S3. `run_local(root=)` refuses links into the root that a cluster accepts. |
| Analyses | `globals()["h_%s" % name]` is refused, as is an assignment to a module's variable after an `%autoreload` edit. |
| | `joblib.Parallel` with a module's functions, and `Pool.map` with a script's, fail. |
| | Regression: 60,000 small sets take 0.9 s to submit, against 0.1 to 0.4 s. Not tried: Yama. |

## Found after 94c0d2c

| Lead | Evidence |
| --- | --- |
| A small result's views stood at 84% for 3 s while a sub-master wrote back 142 MB. | One query on 480 workers |
| A trial whose result is committed after its first poll still fetches an empty view, which can cost two round trips. | [Traces of its calls](executor-start.md#the-fixed-cost-of-a-trial) |
| On 480 workers, cheap chunks that cross sites probably delay the costly ones by seconds. A rule against that was never run on machines. | [Nine runs](fullest-site.md#combinatorics) |
| A leader needs 0.9 cores for a skim of 16,000 files beside open traffic on 480 workers. At half speed, views were 19 s apart. It opened 58 connections per second. | [Two runs](where-the-time-goes.md#91d0504e-480-workers-the-final-source) |
| With a slow sole holder and empty caches on contended machines, 14 of 270 queries were unfinished 40 s after the last arrival. On faster machines, none was. | The same |
| Edits of scans and combinatorics were slower there than with a3e04bf5, which had warmer caches. The treatment of starved workers may be the cause. | [One series of the old source](where-the-time-goes.md#the-machines-or-the-source) |
| A slow machine that holds the last replica of many files finishes them alone, while its site is idle. `--spread-replicas` was never run. | One run on 480 workers, with a tail of 1.48 |
| While data sets were registered, a contended sub-master was late for a moment, and ten workers briefly reported to other sites. | Once, on 480 workers |
| A master with an empty disk did not rejoin during 4 s of quorum. | One fault run |
| On saturated cores, the WAN emulator's event loop stalls for 1 to 2 s, so a `LocalCluster` with several masters changes its leader without a fault, and views can lag by over 10 s. | [Runs with 60 workers on eight cores](history-checks.md#the-emulator-caused-failovers) |
| After a reboot of five masters, etcd did not answer for most of 27 s. The emulator's lookups, since fixed, or the machine's load probably caused it. | [One CI run](history-checks.md#the-emulator-caused-failovers) |
| A query waits for a new template (0.5 to 2.4 s) if the user's previous query has first used another slow library. An idle worker could fork it earlier. | `benchmarks.agc_loop`: the fourth query, in five runs |
