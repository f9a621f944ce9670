# A drop-in coffea Runner

Problem: with only the executor replaced, one Runner case of coffea's tests passed. Options were refused, exceptions had other classes,
and registering each data set under a hashed name hid the fileset's names from views and plots.

The Runner now submits unregistered files. It does not derive from coffea's `Runner`, whose private methods it would have to override.
Work items come from coffea's `FileMeta` and select events through `entries=`. They are not the chunks, since those must depend only
on the file. A bad file's exception class is chosen from the scan's message, and a test pins each class.

## coffea 2026.9.0's tests

319 cases of `test_local_executors.py`, `test_processor.py` and `test_preloading.py` construct a Runner. 219 pass. That is 98% of
the 223 that remain without the first row.

| Cases | Test | Why it fails |
| --- | --- | --- |
| 96 | `test_nanoevents_analysis` with `skipbadfiles=True` | It expects an error for a malformed file or a missing tree. livehist skips and lists such a file, as its documentation has promised. |
| 2 | `test_auto_dask_client_*` | A private method that manages Dask clients |
| 1 | `test_preload_executor` | It inspects the preloaded arrays. livehist predicts columns itself. |
| 1 | `test_recoverable_partial_output_reachable_in_default_path` | It expects the output of exactly the chunks before a failed one. |

Not run: the two cases of `test_checkpointing`, which loop until coffea's checkpoint files exist, and the Parsl and TaskVine tests.

## The Analysis Grand Challenge

Its driver ran up to the saved histograms, with inference, on nine generated files. The Runner's import and the executor's setup were
the only code changes. Where the driver leaves the loading of its models to the workers, it also needs `files=["models"]`.
In 22 histograms, 15 of 17 variations equal coffea's bit for bit. `pt_res_up` is random. In `pt_scale_up`, the model picks another jet
permutation for one event, unless coffea also runs with the numeric profile's cap on numpy's SIMD dispatch.
