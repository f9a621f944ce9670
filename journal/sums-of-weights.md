# Sums of weights from the Runs tree

Problem: the usual idiom adds a file's `genEventSumw` in the chunk with `entrystart == 0`. A live view or a sample then has a file's
whole sum or none of it. Plans also omitted files without events, so a tight skim lost their weights without a message.

| Option | Result |
| --- | --- |
| Store the sums at registration | Not built. Every registration would parse a second tree, and existing data sets would lack the sums. |
| A second query over the `Runs` trees | Not built. It needs another scan, and its result is not tied to a view's coverage. |
| Each chunk returns its share, as an ordinary output (chosen) | No new state. It follows coverage, samples, splits and `scaled_outputs`. |

`total * events / entries` rounds in each chunk, so the result would depend on `chunk_size`. Shares are therefore differences of
floored multiples of the sum's last bit, which add up exactly.

Empty files get an empty chunk only with `empty_files=True`, because existing analyses may fail on no events. `sum_runs` refuses
to run where that would omit a file. The coffea Runner sets the option, as coffea also calls the processor for such files. The master
had detected completion by event count, which would have dropped a late empty chunk; it now compares coverage.
