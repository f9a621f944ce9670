# Seven public analyses, each from a new process

**Problem.** After an edit, they should run 2.5 times as fast as on coffea, and none slower in its first run. [The benchmark](../docs/benchmarks.md#public-analyses) gives 1.6, and one
first run of 0.66. The same mean was measured before these changes, by another driver, on files of half the size and without checking `pocket`, so the two do not compare.

## Where an edited run's time goes

Seconds of single runs on a loaded machine, after the changes below. Each of four slots runs two chunks.

| Analysis | Connect and submit | Start of an executor | Chunks, per slot | What the chunks do |
| --- | --- | --- | --- | --- |
| `physlite` | 0.2 | 0.05 | 0.3 | Mostly decoding |
| `agc` | 0.4 | 0.1 | 0.8 | awkward, with no step above a sixth |
| `adl` | 0.3 | 0.05 | 1.0 to 3.0 | A first chunk took up to 2.7 s and the next 0.4 s. Q6's arrays probably fault in memory that the host has reclaimed. |
| `pocket` | 1.8 | 0.4 | 0.9 | One chunk is repeated, to check a variable that the processor sets in its first call |
| `btv` | 2.4 | 0.4 | 1.4 | A fifth is `np.unique` |
| `agc-ml` | 0.5 | 0.15 | 4.9 | About 60% is xgboost's prediction |
| `wr` | 1.4 | 0.2 | 6 | 40% was correctionlib |

Two limits remain. `agc-ml` and `wr` spend most of their time in code that both engines run alike. And a new process must read, compile, import again and compare a whole package before it
can submit: of `btv`'s 1.9 s, the second import is a fifth, compiling 12%, hashing its 120 MB 11%, and disassembling its functions 10%. coffea's futures fork from the client, and do none of that.

## Changes, each by itself

| Change | Gain |
| --- | --- |
| No garbage collection during a submission; each source is compiled once, and each function disassembled once | First `submit` of `btv` from 3.8 to 2.5 s, and of `pocket` from 2.2 to 1.9 s. Up to 0.35 s of that is only postponed, to a collection when the result arrives. |
| Compressed files are not searched for paths, and no file is compared with itself | A repeated `submit` of `wr` from 0.54 to 0.59 s to 0.36 to 0.38 s, and of `pocket` from 0.65 to 0.54 s |
| [Corrections on arrays](array-corrections.md) | 0.4 of the 2.7 s of a chunk of `wr` |
| [Spares for coffea](executor-start.md) | Not measured by itself |

**Wrong guess:** that the checks of stored random numbers cost `pocket` and `wr` a tenth. The driver itself had caused them, by seeding numpy for analyses that draw nothing. It now seeds only `agc`.

## Not built

| Option | Why not |
| --- | --- |
| Store the second import's verdict on disk | An edit of the package changes its key, so it would help only edits of the script, as in this benchmark. |
| Run the second import while the client computes its digests | The child needs those digests. It would gain about 0.35 s for three analyses. |
| Store the summaries of sources, and the digests of data files, on disk | About 0.45 s for `btv`. It is the next step for new processes. |
