# The size of code shipping and its guards

**Problem.** `shipping/` and the executor's guards had 8,900 lines in 0.1.0, and were to shrink. They have grown with each fix of a wrong result.

| Lines | 0.1.0 | a0177ffa | 4391c70e |
| --- | --- | --- | --- |
| `shipping/` | 5,019 | 5,332 | 5,728 |
| `analysis_state/`, `executor/probes/` and the loader | About 3,900 | 4,811 | 4,802 |

The last 400 lines are the [faster first submission](public-analyses.md), [the fixes of dropped settings](bugs/bug-settings_of_other_scripts_dropped.md), and arrays outside the pickle.

## Two designs

The modules are imported twice beside the client's own import: in a child of the client, and in each executor. Both compare their values with the client's, which looks like one mechanism too many.
We turned each off in a prototype, and ran the 969 tests of tests/unit/shipping and tests/unit/analysis_state.

| Design | Lines that it could delete | Failing tests | Of those, a required refusal is missing |
| --- | --- | --- | --- |
| Compare only in executors | 640: the second import, its child, its file protection and its temporary files | 78 | 49 |
| Compare only in the client | 680: the import check, the merging of values, their summaries and the expected import | 19 | 13 |

The two comparisons answer different questions. Only the client's tells what the *user* has changed. Without it, an executor takes a counter that a trial call has filled, or a function that was edited but not
reloaded, for a value that differs between machines. Only the executor's tells what the *machine* changes, such as a missing package or file.

The prototypes only removed a comparison. A complete first design would have to move the test for edits, the marking of trial state, the early assignment of constants and the temporary paths into the executor,
which gives back part of the 640 lines. It would also send a digest of every withheld variable, from which a short password can be guessed. Stored queries keep needing the executor's comparison in the second design.

**Even both deletions together leave 9,200 lines.** The target can be reached only by withdrawing behaviour that 0.1.0 has, such as shipping the entries of cached functions (about 600 lines) or the order of sets (about 300).

## Smaller merges

| Change | Outcome |
| --- | --- |
| One decoder of bytecode, instead of a fast one for sources and `dis` for functions | Kept. With the reuse of cached bytecode, it is 60 lines longer, and much faster. |
| One test for a local module instead of six, and one attempt to pickle instead of three | Kept: 22 lines fewer |
| `find_module_changes` in named stages, with one traversal of each value | Kept. With the work beside the child, it is 140 lines longer. |
| `build_bundle` as a class with a method per stage | Not kept: 45 lines longer, and no clearer |
| Ship every cached result of up to 128 MiB, instead of repeating large calls in a child | Not built: 70 lines fewer, but a trial call would make each executor load a second copy of every table. |
| Refuse clients without the hash seed 0 on clusters without `ptrace` | Not built: 70 lines fewer, but it refuses programs that work today. |
