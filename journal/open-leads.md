# Open leads

Independent models that tested the system and its fixes left these. Each was seen at most once or found by reading, has no
script, and may have been fixed since. "Regression" means that it worked at 188a457.

| Part | Lead |
| --- | --- |
| Queries | `cancel()` or a second writer between publication and `complete`. `cancel()` during a publication at the quota. |
| | Printed output that saturates a slow control link. A short `result(timeout)` that never finishes a large transfer. |
| | With a blocked site, an `unavailable_timeout` of 300 s or more may never expire. A stale `has_log_error` may end a query `incomplete`. |
| | Under faults, checked histories had views 5 to 9.9 s apart. |
| Masters | Not tried: etcd 3.6 and 3.7, NOSPACE, restoring an external etcd, a leftover `disk-is-current` or `force-new-cluster`. |
| | A lost manifest blob may block every drain. All upgraded clusters share one cluster ID. |
| Derived data | On slow links, concurrent copies time out together. `verify_dataset` may call an intact copy changed if its source had lost the index. |
| Inputs | An S3 root's status 403 for absent keys would block registrations. Not tried: HTTPS, `roots://`, Delphes. |
| | Regressions: `dy/../tt/*.root` is refused; a fileset's `tree` key is refused even if it equals `treename`; XRootD globs fail at a directory of mode 711, or with a wildcard above the export. |
| | If another client holds open an XRootD file that an identical copy has replaced, a query outlasts `unavailable_timeout`. |
| Analyses | The leads of the import check, with its regressions, are in executor-import-check.md. |
| | Regression: a numba global that changes in each chunk now recompiles, unlike in plain Python. |
| Values | Regression: `(Muon_pt[0]>20)+(Muon_pt[1]>20)<2` in `draw` selects other events than ROOT. |
| | 25 data sets with a fixed axis of 10 processes exceed the limit of 200 series. uproot's `to_hist()` fails after `hadd` extends labels. |
| | parquet-testing's ARROW-RS-GH-11261 file aborts `run_local`. An `njit` helper that is passed as an argument reads out of bounds locally. |
| | Not tried: `hist.Hist(h)` after growth, views from `ak.flatten(axis=None)`, the order of categories inside a class with its own addition. |

No second model has tried to break the fixes of G2, G4, G5, G8 and G10 to G14.
