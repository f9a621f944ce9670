# Errors of scaled views

Scaling a partial histogram's own variances treats events as independent. In the test's files, whose mean jet counts vary by 90%, the
variance between chunks is over ten times that, so such errors would mislead at 10%.

| Option | Why not, or outcome |
| --- | --- |
| Differences between successive views, on the client | Not built: a client that attaches late, `run_local` and a one-second `sample` have no history |
| Sums of squares of batches, on the leader | Not built: a handful of batches at 10%, and lost at a failover |
| Sums of squares of every chunk and bin | Not built: doubles every partial and the cost of every chunk |
| Sums over 64 chunks per data set, for small histograms | Chosen. They are a second output tree in the partial, so they merge exactly and survive faults. The cost is bounded per query. |

Only the excess over independent events is added, and only where it is positive, so a bin is never more precise than its own
statistics. With 63 degrees of freedom that overstates the variance of uniform data by about 7% (computed, not measured).

The first chunk order shuffled whole files. With three data sets of three files, a view at 11% had no event of one of them. Plan
version 2 sorts chunks by the fraction of their data set that precedes them. Stored queries keep version 1, since their coverage
is a bitmap of that order.
