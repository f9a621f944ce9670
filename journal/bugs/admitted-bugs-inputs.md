# Admitted faults of inputs, and what became of them

Earlier entries and the user documents admitted these. A model went through them after the other input bugs were fixed.

| ID | Admitted fault | Outcome |
| --- | --- | --- |
| W1, D10, X1 | A large file is hashed only after its registration, so earlier corruption becomes its content | [Fixed](bug-unhashed_file_corruption_accepted.md) for registration and refresh. |
| W1, X1 | A large file that is passed straight to `submit` is never hashed | [No fix](bug-corruption_before_first_read.md). |
| W9 | A defect of livehist, or of a library, looks like corruption, and `skipbadfiles` skips an intact file | [Fixed](bug-intact_file_skipped_as_corrupt.md) for every case that was found. A library's exception for an intact file cannot be told from one for a corrupt file; the file is then [named in the query](bug-skipped_files_not_recorded.md). |
| W16 | A `data_server_count` that is too low hides a disconnected data server | No fix, and small: the count must equal the connected servers, so a wrong one fails every glob while all are up. A redirector does not report the servers that it has lost. |
| H12 | One unreachable storage root fails a registration | No bug. Only that root knows whether it has matching files, and the call changes nothing. Queries on named files [do not need it](bug-storage_server_outage_blocks_named_files.md). |
| H14 | A basket or row group that exceeds an executor's memory cannot be read | No bug: it is a documented limit, since such a block is compressed as a whole. Nothing is omitted silently. |
| S2 | URLs under no storage root are read with the worker's credentials | [Fixed](bug-bearer_token_sent_to_any_xrootd_host.md). |
| B12 | `Runner` skips files for which coffea raises | No bug. With `skipbadfiles`, it also skips a file that lacks the tree. That is documented, warned of and stored with the query. The comparison was not run again. |
| X24 | Data that is unreachable at submission gives an error, or `skipped_files`, instead of missing ranges | No bug: the entry count of a file that cannot be opened is unknown, so it has no range. The omission is now [stored](bug-skipped_files_not_recorded.md). |
| X25 | A glob does not find a file that exists only under an HTTP root | [Refused](bug-glob_omits_files_under_http_root.md), unless it is a site of a `LocalCluster` and mirrors every match; the call then warns. |
| | A refresh does not read a text file list again | [Fixed](bug-refresh_ignores_edited_file_list.md). |
| | S3 answers 403 for an absent key, which fails registrations | No bug. An expired token gets the same answer, and taking it for absence would drop files and replicas. With `s3:ListBucket`, S3 answers 404; the manual says so. On the S3 gateway of SeaweedFS 4.18, files were registered, queried, verified and refreshed, and a replaced object was refused. Amazon's service was not reachable. |
| | A query outlasts `unavailable_timeout` while another client holds open an XRootD file that an identical copy has replaced | Not reproduced. With four such files, queries completed in 0.3 s under a storage root and in 0.8 s outside one. A query on the unregistered URLs failed after 6.7 s and named the cause. |
| | `roots://` and HTTPS were not tried | With XRootD 5.5.3 requiring TLS, a glob was registered, queried, verified and refreshed under a storage root and outside one, and read by `run_local`. The suite's HTTP servers use TLS. |
| | An optional numeric column of an RNTuple fails `Runner` | [Fixed](bug-optional_column_makes_runner_fail.md), although coffea raises the same error for that file. |
| | Delphes was not tried | On coffea's sample, 1,209 of 1,217 columns of `DelphesSchema` equal coffea's (first 40 events). The others are `fBits`, which [uproot misreads](reading-as-root-does.md), and `rho`, whose `cosh` rounds differently without AVX-512. Eight TreeMaker, NanoAOD, PFNano and scouting samples, as TTree, RNTuple or Parquet, had no difference. |
| | autofs was not tried | The test machine's kernel lacks it. |
| | A server's stored checksum is not compared | [Tried](bug-corruption_before_first_read.md): it cannot tell corruption from a rewrite. |
| | A skim with a field such as `nPV`, or a scalar `Jet_ht`, fails `NanoAODSchema` | coffea's rule, and loud: it takes those names for a counter and a member of a collection, in any file. `BaseSchema` and plain functions read the skim. |
| | `entries=` with `EventRange`s does not notice a changed file | No fix: a range has only a name and entry numbers. An `EntryList` records the content. |
| | The array of a `value_accumulator` had no copy that `hadd` can add | Fixed: `test_array_in_an_accumulator_has_a_mergeable_copy`. |
