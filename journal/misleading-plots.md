# Plots and estimates that misled

Each fault came from a guess that made typical plots tidy. The options marked "not built" were rejected by reasoning.

## Which data set scales an output

Two data sets that filled one category, named after the first, were both scaled by the first one's factor.

| Option | Outcome |
| --- | --- |
| Scale only if every data set has a key or category of its own | Not built: a sum of weights has no key for measured data, so it would stay unscaled beside the scaled histogram that it divides. A slice also lacks its siblings. |
| Record the data sets of every bin or key in the nodes | Not built: it changes tables, bundles and every merge |
| Record only the paths that a chunk fills under another data set's name | Chosen. The set is normally empty, merges by union with the moments, and the search ends at the chunk's own key. |

Such an output is still scaled if all factors agree within 0.2%, as under `sample`. The same tolerance decides whether an
unscaled plot gets a ratio. Partials of version 2 have no record, so their views have
[no estimates at unequal coverage](bugs/bug-stored_partials_scaled_by_name_alone.md).

## Ratios, stacks and variations

- The ratio's range left out the outer 5% of bins on each side, to ignore nearly empty ones. Those are also the bins of an excess.
  It now covers every finite ratio; zooming in x excludes a noisy tail.
- An empty variation cannot be told from one that a sample does not have, so simulation is never replaced. The cost: a variation
  of one sample shows the others as empty, and the caption names them. Measured data are repeated only along an axis of variations,
  since repeating them along regions would fill a blinded region.

## The stored image after a reload

A reloaded JupyterLab ignores updates of displays from before the reload. The widget is restored from the kernel, so it writes the
final image into the document. Other front ends lack that interface, so an image of an unfinished query also says that it is not final.

## Classes of keys

Enums and namedtuples travel as a class name and contents. Daemons decode keys to compare and describe them, so they create a
substitute class that encodes to the same bytes. Lookup keys omit the class, which keeps `IntEnum` members equal to integers, and
resumed queries equal to their stored keys. Tables and awkward arrays in lists are decoded only by clients.
