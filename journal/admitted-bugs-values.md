# Faults of values that earlier entries admit

| Fault | Outcome |
| --- | --- |
| In `jit`: the dict key -0.0, `==` of lists from 2**53, a `range` spanning 2**63, and `math.gcd` of -2**63 ([entry](checked-arithmetic.md)) | Fixed. The first has [its own entry](bug-jit_negative_zero_key_loses_counts.md); the others raise `OverflowError`. See `test_operation_without_pythons_value_is_refused`. |
| A skim's parts are published with different types if no type holds all values ([entry](skim-schemas.md)) | No longer so: the query fails, as `tests/unit/test_skim_schemas.py` checks. |
| `TMatrixTSym` has only its triangle, and other members may be misread ([entry](reading-as-root-does.md)) | [Fixed](bug-symmetric_matrix_has_only_triangle.md). Entry sizes are now [checked](bug-unsplit_pointer_members_misread.md). |
| `fBits` lacks `kMustCleanup` (same entry) | No bug: the file does not have that bit. ROOT sets it in memory. |
| awkward's wrong values for slices with missing indexes ([entry](nanoevents-fast-paths.md)) | Fixed, for [masked arrays](bug-masked_events_indexed_by_argmax.md) and for nested selections with missing lists, which a comparison with a loop then found. Of 5,497 random selections, none now has a wrong value; 101 still raise. |
| Partials of version 2 are scaled by name alone ([entry](misleading-plots.md)) | [Fixed](bug-stored_partials_scaled_by_name_alone.md): at unequal coverage they have no estimate. |
| Exported `fEntries` is a lower bound ([entry](root-export.md)) | Not fixed: a boost histogram does not count its fills. Contents and errors do not depend on it. |
| After `hadd`, only the copies of summed arrays and extrema are merged (same entry) | Not fixed: `hadd` has no merge for the documented forms, and programs read them from single exports. |
| Fast fills assume no fused multiply-add ([entry](fill-cost.md)) | No wrong value: another build of boost-histogram rounds the sum of squared weights differently, while livehist's bits stay the same. The manual now says so. |
| An invalid unused correction does not raise ([entry](executor-overhead.md)) | No bug: it raises when it is used. |
| Instances with an attribute per chunk grow with the chunk count ([entry](output-types.md)) | No fix: only the user's code can add them, and daemons run none. The query fails at the limit and names the output. |
| RDataFrame crashes on an empty RNTuple skim ([entry](skim-schemas.md)) | ROOT's fault. 6.40 still crashes, also on an empty RNTuple of its own. |
| Outputs need a mergeable type, at most 4 GiB, and an associative addition | Limits of any parallel merge. The first two fail the query with their cause; associativity cannot be verified in general. |
| `--metadata version=1.10` gives 1.1 | No bug: `cross_section=1.10` must be a number. JSON quotes make it text. |
