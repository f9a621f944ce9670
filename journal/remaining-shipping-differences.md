# The remaining differences between an executor and the client

Each known wrong result or side effect of shipped code got a fix, or a reason why neither a fix nor a refusal is possible.

| Difference | Outcome |
| --- | --- |
| Toys had equal numbers if the script seeded in a method or through an alias. | Fixed by removing the rule that examined the arguments of `seed`. A script that may call it, also in a method, selects its streams by the generator's state, unless that is fresh entropy. A `seed()` and a draw now give other numbers in each run, as in plain Python. Dropping the exception too made scripts irreproducible that only call `seed()`. |
| `getattr` shipped every changed variable, tokens included. | [Fixed](bugs/bug-getattr_ships_module_token.md). |
| A command at a module's top level deleted files again in the client's second import. | Fixed where the kernel has Landlock, which denies removal and truncation. Appending remains: denying all writes would refuse imports that log or fill a compiler's cache. |
| A script's assignment to the standard library | [Fixed](bugs/bug-assignment_to_standard_library_dropped.md) if the analysis names the attribute. |
| Sets on a cluster without `ptrace` | Fixed for clients [with the seed 0](client-hash-seed.md), which most now are. |
| A set of objects that a function builds | No fix: it follows addresses, and differs between two runs of plain Python. No refusal: libraries build such sets all the time, and nothing shows which order reaches an output. |
| A set literal in a module that the client has not imported | No fix: the client has no order yet, and importing the module would run code that the script did not ask for. A refusal would stop every import inside a function. |
| A call that configures an installed package | [Both rules that were tried](bugs/bug-package_configured_by_call.md) refused correct analyses. A comparison cannot tell settings from caches, and does not see those in C. |
| An attribute that `__getstate__` omits | [Only the class knows](bugs/bug-change_outside_pickled_state_dropped.md) whether it is a setting, a handle or a password. Every trial call that opens a handle changes one, so a refusal would be common. |
| `None` in a `ContextVar` | [It cannot be told](bugs/bug-context_variable_set_to_none_ignored.md) from a resource that a trial call has reset. |
| A file or variable that only C code looks for | [`getenv` cannot be observed](bugs/admitted-bugs-analysis-code.md), and sending everything would store the client's tokens. |
| A function reads the name of its directory. | No fix: an executor cannot have the client's paths without a mount namespace. No refusal: nearly every use of `__file__` is a correct one, to open a shipped file. |
| More than 13 million draws between two queries | Open. The numbers stay independent and correctly distributed. The search that tells draws from a new seed needs some limit. |
| `np.seterr` in a module that a function imports | [Open](bugs/bug-settings_of_guarded_import_leak_into_later_chunks.md): an import runs once per executor, and each guess at its effect on later chunks made a result depend on the first. It decides which errors are raised. |
| A credential inside a value that the analysis uses | No fix: the analysis may need it. Keys are often computed, so withholding a dict's items would refuse correct analyses. |

**The known wrong results that concern data** were reviewed again, after registration had learned to use a storage server's checksums.

| Case | Outcome |
| --- | --- |
| A rerun that omits a `Snapshot` keeps the old skim. | No fix: [its outputs equal those of a correct analysis](bugs/bug-old_skim_with_short_name_of_sample_kept.md) from which that region was removed. The refusal that was tried stops everyone who reruns one of two regions. |
| A glob takes a disk that was never mounted for an empty directory. | No fix: [the two are equal in every attribute](bugs/bug-unmounted_root_omitted_from_glob.md). A refusal would stop every glob over a job directory without output, or over a new worker's disk. |
| An HTTP site of a `LocalCluster` has files beyond its mirror. | No fix: [HTTP has no listing](bugs/bug-glob_omits_files_under_http_root.md). A refusal stops the documented use of an exact mirror, so the registration warns. |
| Corruption before a file's first hash | No fix: [the corrupt file is a valid one](bugs/bug-corruption_before_first_read.md), and ROOT reads the same values from it. Hashing at submission gave the same wrong sum, and read 100 times as many bytes in a trial. Storage that [verifies its checksums](storage-servers.md) closes the gap from the time at which the file was written. |
| A background called `data_loose` is drawn as data. | No fix: nothing but the name tells it from `data_mu`. The metadata `is_data` decides where it is given, and no number changes. |

**The coffea runner's differences** were checked for silent ones. [Titles](bugs/bug-branch_title_is_empty.md) were fixed. `maxchunks` stays a number of events: it selects a trial, whose
sums of weights cover the same events, and programs rely on the documented rule. A missing `typename` parameter raises. A file's UUID is only an identifier.

**Comparing imports only once** would delete the client's second import, about 850 lines, and with it the side effect above. It was not done. Without that import, a client does not know
which values it has changed, so a changed value of over 1 MiB would be refused, and so would a constant that the script sets before a dependent module's import. Both work today.
`shipping/` and the guards therefore grew from 9,400 to 9,900 lines, mostly for [large tables](unchanged-tables.md), [probes](state-probes.md) and [pieces](code-pieces.md).

**The guards' size** was reviewed again. `duplicates` found only coincidences, and no code was unused. The two guards of random numbers are now one module, and the probes share one object for a chunk's calls. That paid for mapped arrays, and no more:
`analysis_state/`, `executor/probes/` and `executor/loader.py` went from 4,811 to 4,802 lines. Each remaining check prevents a recorded wrong result.
