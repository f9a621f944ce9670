# Large and grouped results on the live page

## Problem

The page refused a 1120 x 1120 map, froze on 1000 x 1000, and knew only the first 2,000 plots. An analysis that adds
its data sets by process got no stack for a dict key, and no estimate for a key or an axis. Raw sums are far off early,
since each data set advances by whole chunks: in a run of five data sets on two workers, data / simulation was
1.88, 0.88, 0.89 and 1.13 at 7, 12, 17 and 23% coverage, where the true value is 1.

## Scaling a process

The exact estimate needs each data set's own histogram, which the analysis has added away.

| Option | Outcome |
| --- | --- |
| Keep a total per data set, as `reuse=True` does | Exact, but it multiplies the result of every query by the data sets per process. Not built. |
| Keep the moments per data set, and correct bin by bin | Right shapes, for up to 1.6 MB per data set and estimates that can be negative. Not built. |
| One factor per process, from event counts | Wrong when weights differ. For data sets with 4,000 and 1,000 of yield, covered to 1/16 and 1/2, it gives 6,750 instead of 5,000. |
| One factor per histogram and process, from each data set's yield (chosen) | The integral is right, for a few numbers per data set. The caption warns when the shape is not. |

The yields are measured on the chunks that have moments, for their first 30 histograms; other histograms fall back on
event counts. They also say which data sets filled which key or category. A level is one of processes if its keys divide the data sets
without mixing data and simulation, so no naming convention is needed. In the run above, the scaled sum of the simulation in one bin
was 1,869, 1,911 and 1,920 at 12, 17 and 23%.

A first version normalized the samples that it could, and named the others. In a screenshot, that plot had a ratio of 1.35
under a caption that began with "Normalized". A plot is now normalized whole or not at all.

## Rebinning

The web server rebins, not the leader: a selection stays a plain slice, which clients share and receive as differences.
The price is that the server fetches all 20 MB. A map keeps 100,000 bins, in groups whose size divides the axis if one does.

## Many plots

The description of 100,000 histograms had 60.6 MB, and came with every view. It is now sent with each distinct description
once, and not again for the same view. The catalog groups all outputs, but builds only the plots that it lists.

| In Chromium, on two cores that also ran the cluster | Time | Longest task in the browser |
| --- | --- | --- |
| 1120 x 1120 map: opening; zooming | 0.73; 0.82 s | 0.2 s |
| 100,000 plots: opening | 5.4 s | 0.5 s |
| The first search; a later one | 0.8; 0.19 s | 0.1 s |

These are single runs. Of the opening, 1.7 s is the leader's `describe`, which it repeats for each live view.
