# Faults of values that earlier entries admit

| ID | Fault | Outcome |
| --- | --- | --- |
| W2 | In `jit`: the dict key -0.0, `==` of lists from 2**53, a `range` spanning 2**63, and `math.gcd` of -2**63 ([entry](checked-arithmetic.md)) | Fixed. The first has [its own entry](bug-jit_negative_zero_key_loses_counts.md); the others raise `OverflowError`. See `test_operation_without_pythons_value_is_refused`. |
| W10 | A skim's parts are published with different types if no type holds all values ([entry](skim-schemas.md)) | No longer so: the query fails, as `tests/unit/test_skim_schemas.py` checks. |
| W11 | `TMatrixTSym` has only its triangle, and other members may be misread ([entry](reading-as-root-does.md)) | [Fixed](bug-symmetric_matrix_has_only_triangle.md). Entry sizes are now [checked](bug-unsplit_pointer_members_misread.md). |
| W11 | `fBits` lacks `kMustCleanup` (same entry) | No bug: the file does not have that bit. ROOT sets it in memory. |
| W13 | awkward's wrong values for slices with missing indexes ([entry](nanoevents-fast-paths.md)) | Fixed, for [masked arrays](bug-masked_events_indexed_by_argmax.md) and for nested selections with missing lists, which a comparison with a loop then found. Of 5,497 random selections, none now has a wrong value; 101 still raise. |
| W14 | Partials of version 2 are scaled by name alone ([entry](misleading-plots.md)) | [Fixed](bug-stored_partials_scaled_by_name_alone.md): at unequal coverage they have no estimate. |
| W15 | Exported `fEntries` is a lower bound ([entry](root-export.md)) | Not fixed: a boost histogram does not count its fills. Contents and errors do not depend on it. |
| W15 | After `hadd`, only the copies of summed arrays and extrema are merged (same entry) | Not fixed: `hadd` has no merge for the documented forms, and programs read them from single exports. |
| W17 | Fast fills assume no fused multiply-add ([entry](fill-cost.md)) | No wrong value: another build of boost-histogram rounds the sum of squared weights differently, while livehist's bits stay the same. The manual now says so. |
| W18 | An invalid unused correction does not raise ([entry](executor-overhead.md)) | No bug: it raises when it is used. |
| H15 | Instances with an attribute per chunk grow with the chunk count ([entry](output-types.md)) | No fix: only the user's code can add them, and daemons run none. The query fails at the limit and names the output. |
| H16 | RDataFrame crashes on an empty RNTuple skim ([entry](skim-schemas.md)) | ROOT's fault. 6.40 still crashes, also on an empty RNTuple of its own. |
| X22 | Outputs need a mergeable type, at most 4 GiB, and an associative addition | Limits of any parallel merge. The first two fail the query with their cause; associativity cannot be verified in general. |
| | `--metadata version=1.10` gives 1.1 | No bug: `cross_section=1.10` must be a number. JSON quotes make it text. |
| | Categories inside a class with its own addition are not in sequential order | No bug: it happens only if groups interleave, where the manual gives a group's first span all its categories. Contents by label are right, and `run_local` has the same order. |
| | uproot's `to_hist()` raises after `hadd` has added a label | uproot's fault: it does so for ROOT's own histograms too, as `hadd` leaves bins without labels. `values()` is right, and the manual says so. |
| | The [comprehension fix](bug-jit_comprehension_raises_unbound_local_on_python_312.md) was never run on Python 3.12 | Confirmed on 3.12.15, with its script and the semantic tests of `jit`. |
| | Pointer members of unsplit objects, and record names from `ak.to_parquet`, are omitted | No wrong value: an analysis that uses the missing field or behavior raises. `ak.with_name` restores a name. |
| | An empty `WeightedMean` bin has a NaN sum of squares after a JSON export is read | hist's reader computes 0/0; the exported numbers are right. |
| | Bounds checks omit installed packages and `boundscheck=False` (W12) | [Fixed](bug-unchecked_numba_helper_wrong_values.md) under `livehist.jit`, also for [arguments](bug-jit_helper_argument_reads_out_of_bounds.md). Elsewhere they behave as in plain numba. |
| | Lists behave as arrays in `livehist.jit` | [Fixed](bug-jit_list_arguments_added_elementwise.md). |
| | Equality is with `run_local`, for the same chunks, libraries and processor (X18, X19) | Limits of floating-point arithmetic: a chunk's own sum is rounded, and libraries round differently. Merging adds no error. |
| | A ROOT export raises `OverflowError` for means beyond 1e154 | A TProfile stores sums of squares, which overflow. The export now raises an `OutputError` that names the output, and JSON holds it. |
| | `!(max(Muon_pt) > 20)` drops events without muons | No bug, and as in 188a457: the maximum of nothing is absent, so the condition fails, negated or not. The manual now says so, and gives the veto. |
| | With over ten series, colours repeat, also for an earlier query's | A limit of the palette, whose ten colours stay distinct under colour-vision deficiency. The legend and the readout name each series. |
| | A `jitclass` that the script defines fails the query with `AssertionError` | [Fixed](bug-jitclass_in_script_fails.md). |
