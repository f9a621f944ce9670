# Three copies of a derived file, at two sites

Both copies of a file used to be at the site that wrote it, so that site's outage hid the file and its loss destroyed it.

| Design | Survives | Disk | WAN | |
| --- | --- | --- | --- | --- |
| Two copies at one site | One disk | 2x | None | Release 188a457 |
| One copy at each of two sites | One site or one disk | 2x | Once | Not built: two disks still lose it |
| The third copy only after publication | One site or two disks, later | 3x | Once | Not built: an outage still recomputes saved chunks |
| Two at the writer's site, one at another, before the chunk is saved | One site or two disks | 3x | Once | Chosen |

A cluster with one site keeps two copies.

## Cost

40 chunks, four workers on five cores of a busy machine, and a simulated round trip of 40 ms without a bandwidth limit
between two sites. The input was cached. Three alternating runs of each version, in seconds:

| Cluster | Skim | 188a457 | Now |
| --- | --- | --- | --- |
| One site | 8 kB per chunk | 0.57, 0.54, 0.51 | 0.57, 0.52, 0.66 |
| One site | 3 MB per chunk | 0.61, 0.61, 0.71 | 0.64, 0.57, 0.66 |
| Two sites | 8 kB per chunk | 2.37, 2.42, 2.46 | 1.50, 1.24, 1.46 |
| Two sites | 3 MB per chunk | 0.58, 0.67, 0.79 | 1.50, 1.54, 1.76 |

The large skim takes 361 MB of disk in place of 240 MB, so 120 MB cross the WAN. Its chunks do almost no work, and so show
the full cost of three round trips per file. The small one got faster, presumably because its combination now finds every
part at its own site. On a link that is slower than the workers' output, that link limits the query.

## Under faults

Six sites with four workers each ran 71 skims and 29 friends through 17 faults: erased disks, lost sites, and partitions of
up to 75 s. No file was lost, and no saved chunk ran again. The five cores were saturated: views of the 20 MB query beside
them were up to 9.7 s apart, and it had covered 84% of its events when the run ended.
