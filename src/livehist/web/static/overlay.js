// Matches the slice of an earlier query to that of the page's query. Each argument has a `slice` and a `summary`.

import { areEqual } from "./dom.js";
import { describeCoverage } from "./query_summary.js";

function hasSameDatasets(current, earlier) {
  return areEqual(current.summary.dataset_names.toSorted(), earlier.summary.dataset_names.toSorted());
}

/** Return `slice` with the bins `categories`. Those that it lacks have `emptyValue`. */
function reindexCategories(slice, categories, emptyValue) {
  const indexByCategory = new Map(slice.x.categories.map((category, index) => [category, index]));
  const reindex = (values) => values && categories.map((name) => values[indexByCategory.get(name)] ?? emptyValue);
  const reindexSeries = (series) => ({
    ...series,
    values: reindex(series.values),
    errors: reindex(series.errors),
    scaled: series.scaled && reindexSeries(series.scaled),
  });
  return { ...slice, x: { ...slice.x, categories, size: categories.length }, series: slice.series.map(reindexSeries) };
}

/**
 * Return both slices on one x axis; `earlierSlice` is absent if their bins differ. Queries over different data sets
 * are compared in their common series, so `canStack` is false if the stack would have others.
 */
export function alignSlices(current, earlier, emptyValue) {
  let [slice, earlierSlice] = [current.slice, earlier?.slice];
  if (slice.y || !earlierSlice?.x) return { slice, canStack: true };
  if (slice.x.categories && earlierSlice.x.categories) {
    const categories = [...new Set([...slice.x.categories, ...earlierSlice.x.categories])];
    if (slice.x.is_integer) categories.sort((left, right) => left - right);
    [slice, earlierSlice] = [slice, earlierSlice].map((item) => reindexCategories(item, categories, emptyValue));
  } else if (!areEqual(slice.x.edges, earlierSlice.x.edges)) {
    return { slice, canStack: true };
  }
  if (hasSameDatasets(current, earlier)) return { slice, earlierSlice, canStack: true };
  const series = earlierSlice.series.filter(({ label }) => slice.series.some((other) => other.label === label));
  return { slice, earlierSlice: { ...earlierSlice, series }, canStack: series.length === slice.series.length };
}

export function describeEarlierQuery(current, earlier, earlierSlice, isExact) {
  const { id, dataset_names: names } = earlier.summary;
  const text = earlierSlice ? describeCoverage(earlier.summary, earlierSlice.series, isExact) : "not comparable.";
  return `Earlier query ${id}${hasSameDatasets(current, earlier) ? "" : ` (${names.join(", ")})`}: ${text}`;
}
