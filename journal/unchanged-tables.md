# Large tables that no chunk changes

**Problem.** Every chunk [starts from the analysis's initial state](fresh-analysis.md), so an executor searches that state for changes after each. For a
table of 600,000 dicts and lists, that took 150 ms per chunk, although the analysis only read a few rows.

| Option | Per chunk | Verdict |
| --- | --- | --- |
| Gather the containers' words with numpy | 41 ms; 19 ms with the dicts' version tags | It is still linear, and depends on CPython's layouts. |
| The same scan in numba | 21 ms; 12 ms | Likewise. |
| Search only at the end of a run | No gain for runs of one chunk | It also has to repeat the run after a change. |
| Soft-dirty bits | | The kernel was built without them. |
| Asynchronous write protection of userfaultfd, read with `PAGEMAP_SCAN` | 2 to 3 ms | Chosen. |

Python code cannot modify an object without counting a reference to it, which writes to the page of its header. So only the rows on written pages are compared.
An instance's `__dict__` is compared if the instance's page was written. Large arrays are watched by the pages of their data. Where the kernel is older than
Linux 6.7 or denies userfaultfd, every page counts as written, and the rows are compared in blocks of 1,000.

**What failed.** The first version kept a record per row. Comparing the records counted references to the rows, so every page was written again: 70 ms per chunk.
A copy per row then made the first chunk slow. `ContainerTable` keeps the items of all rows in one list, and creates a record only for a row that has changed.

| Version | CPU seconds of a query with many small chunks |
| --- | --- |
| Full search | 31.5 |
| Watched pages, a record per row | 21.9 |
| A copy per row | 4.0 |
| One list | 2.8, 3.0, 3.4 |

**What remains.** An executor's first chunk takes 0.8 s to record that table.

**Tests.** tests/unit/system/test_written_pages.py, and `test_change_to_a_large_table_in_a_later_chunk_is_restored` in tests/unit/analysis_state/test_fresh_analysis.py.
