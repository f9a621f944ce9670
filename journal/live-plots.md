# Live plots: one pushed feed of slices for browser and Jupyter

## Problem

A typical result has 20 MB of histograms and changes every second; a screen shows about six slices of it. One front end
must work in a browser tab and in a notebook, without a CDN or a build step.

## Choices

**uPlot** (51 kB, canvas) provides axes, scales, zoom and step paths, and runs under a content security policy with no
inline styles and with Trusted Types. Error bars and colour maps are our draw hooks. Observable Plot and Plotly were
rejected for their size without a prototype: every widget sends its whole script through the kernel. anywidget loads
that script from one string, so `assets.py` concatenates the modules when Python starts serving them.

**Push, not polling by the page.** The usual notebook cell is `display(livehist.show(query)); query.result()`. In
JupyterLab, a slice request made during that cell was answered only when the cell ended, while views pushed from a thread
kept arriving. A polling page would freeze. For the same reason the default slices are chosen in Python, and a widget
gets six plots before it has subscribed.

**Categories are requested by label.** A growing axis takes the sequential order of its categories, so an index can mean
`nominal` in one view and `up` in the next. The first contract had separate calls for the description and the view, which
could mislabel a slice. Now one response has both, and the feed fetches again if its indexes were stale.

## Measurements

50 `Weight` histograms of 50 variations × 500 bins, six nominal slices on screen, in one process, three warm runs:

| Quantity | Value |
| --- | --- |
| Whole result, dense | 20.5 MB |
| Message to the page, per view | 127 kB |
| Plot catalog to the page, only when it changes | 221 kB |
| Description from the master, per view | 244 kB, 1.8 to 2.0 ms |
| Catalog, selection, conversion and JSON, per view | 12 to 13 ms |

The description is now larger than the slices. Omitting it when unchanged is the next saving; it is not built.

## What failed

- The y range first used uPlot's x scale to find the visible bins. That scale is stale during the range callback, so a
  new chart showed 0 to 1 until its next update. Live queries hid the fault; a screenshot of a finished query and the
  test that counts pixels under linear and log scales both showed it.
- Category labels overlapped with seven variations, and uPlot labelled the lower limit of a log axis (0.135). Labels now
  rotate, and log axes have one tick per decade.
- `livehist run` closes the server as soon as the query ends, which raced with the delivery of the final view. The
  server now sends each page the latest view before it exits.

## From uPlot to scenes

Talks need vector files of exactly what is on the screen, and uPlot paints only a canvas. It also supplied little of what the plots
draw: errors, stacks, maps and category axes were already our code, and its linear ticks gave "0 0 0" near 0.0005.

| Option | Outcome |
| --- | --- |
| Keep uPlot, and draw exported files again with matplotlib | Not built: two layouts of every feature, which would drift apart |
| Draw SVG in Python only | Not built: zoom and toggles would need a kernel, and the page's policy forbids parsing markup |
| A PDF library in the browser | Not built: its standard fonts lack the Greek letters of axis labels |
| A list of paths, texts and images | Chosen. The screen, SVG and PNG are one rendering; matplotlib replays the same list for PDF. |

Maps are painted at the screen's resolution, so their cost does not depend on their bins.

A notebook that is executed without a browser has no scene, so its stored image is drawn by matplotlib from the same messages. It is a
second output, since JupyterLab does not fall back to an image in the widget's own output. The live widget hides it with one style rule.

## Stop while a cell runs

JupyterLab 4.7 sends comm messages to the kernel's main shell by default, where they wait for the running cell. Moving the widget's
own comm to a subshell did nothing: ipykernel 7.4 routes a comm's messages to the shell that last sent on it, which our updates make
the main shell. A second comm, on which the kernel never sends, works.
