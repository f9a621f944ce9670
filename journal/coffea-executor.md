# An executor for coffea's runner

## Problem

Frameworks create `coffea.processor.Runner` themselves, and let the user choose only its executor. An executor gets a
list of items and a function that opens a file with uproot.

## Options

Calling that function on the workers would work with any version of coffea, but would lose the cluster's reads, locality,
column cache and exact merging. Instead the executor takes the schema, the processor and the options from the function's bound
arguments, and submits the items as one query. It refuses any other function, so a change in coffea raises an error.

For 1,000 files of 200 events on three cores, a call took 1.04 and 1.18 s, against 0.83 to 0.91 s with livehist's runner
and 6.0 to 6.7 s with `FuturesExecutor`, which starts its processes in each call.

## What failed

coffea passes the processor as a compressed pickle. Loading it in the client replaces the methods of a notebook's class
with copies that have their own globals, so a second run ignored a changed variable. The executor takes the original from the runner's frame.

## In a real framework

PocketCoffea's own command (8dd1bf1a, unmodified) ran a configuration with three categories, columns and two data sets through
the executor, with the setup file of the [manual](../docs/user/coffea.md). All 77 outputs matched those of its iterative executor, within
1e-6 for histograms and 1e-5 for sums. `reuse=True` never hit: the ID of a cut, which is pickled with the processor, differs between processes.
