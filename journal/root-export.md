# ROOT export: statistics, unknown variances and hadd

Problem: files that uproot read back correctly misbehaved in ROOT 6.38. uproot sets fEntries and fTsumw2 to the sum of
weights, so four fills of weight -0.25 gave -1 entries and a wrong GetMeanError. Its profile totals include the flow bins.

## Entries

A boost histogram does not count its fills, and counting them would need a patch to `fill`.

| Estimate | Drawback |
| --- | --- |
| Sum of weights (uproot) | Negative or fractional |
| Effective entries of the whole histogram (`TH1::ResetStats`) | Zero when weights cancel |
| Sum of each bin's effective entries, at least 1 per filled bin (chosen) | A lower bound: 293 for 300 fills when one bin had two different weights; exact otherwise |

## Unknown variances

Without fSumw2, ROOT reports Poisson errors. Zeros would claim exact contents, and refusing the export would lose the
other outputs. NaN propagates through Add, Scale and hadd. With NaN errors, `Draw()` painted an empty frame, while
`Draw("HIST")` was correct, so such a histogram stores HIST as its default option.

## hadd

- It aborted on uproot's RNTuple pages, which have no checksum. Writing only TTrees would have dropped strings in
  records, options and nested lists. Patching uproot's module would affect the user's own files. `root_tables` wraps the
  blob writer of one RNTuple object, and then flags the checksums in its page list.
- With checksums, it exited with 0 but left an unreadable RNTuple for one in a subdirectory. Moving those to the top
  directory would have changed their paths, so they are TTrees where their types allow.
- It refuses an RNTuple with a dot or space in its name. Those are TTrees too.
- It concatenates the table of a summed array, and keeps one input's `Min` or `Max`. Both forms are released, so each has a
  copy under `livehist/mergeable/`. A `TParameter` would merge an extremum, but uproot cannot write one.
