// What a 1D chart draws for the series of a slice: stacks, points, an earlier query and their ratios.
// A layer has `values`, `errors`, `color` and a `mark`: "area", "band", "steps", "outline", "dashes" or "points".

import { decodeValue } from "./format.js";
import { TEXT_COLOR } from "./scene.js";

// Petroff's ten colours, which remain distinct under colour-vision deficiency.
const SERIES_COLORS = "#3f90da #ffa90e #bd1f01 #94a4a2 #832db6 #a96b59 #e76300 #b9ac70 #717581 #92dadd".split(" ");

/** Return the series of `slice` with the contents that `style` selects. An unbounded bin has no value per width. */
export function selectContents(slice, style, binSizes) {
  const computeDensity = (value, index) => (Number.isFinite(binSizes[index]) ? value / binSizes[index] : undefined);
  const divide = (values) => values?.map(decodeValue).map(style.isPerWidth ? computeDensity : (value) => value);
  return slice.series.map((series) => {
    const contents = style.isExact ? series : (series.scaled ?? series);
    const flow = contents.flow.map(decodeValue);
    return { ...series, values: divide(contents.values), errors: divide(contents.errors), flow };
  });
}

/** Return the captions for the bins of `allSeries`, from `selectContents`, whose contents cannot be drawn. */
export function describeUndrawnBins(allSeries, { isPerWidth }, binSizes) {
  const descriptions = allSeries.flatMap(({ label = "", values }) => {
    const count = values.filter((value) => value !== undefined && !Number.isFinite(value)).length;
    return count ? [`${count} ${count === 1 ? "bin" : "bins"}${label && ` of ${label}`}`] : [];
  });
  return [
    ...(descriptions.length ? [`NaN or infinite: ${descriptions.join(", ")}.`] : []),
    ...(isPerWidth && !binSizes.every(Number.isFinite) ? ["An unbounded bin has no value per width."] : []),
  ];
}

/** Errors add in quadrature. */
function addLayers(left, right) {
  const errors = left.errors && right.errors?.map((error, index) => Math.hypot(error, left.errors[index]));
  return { ...right, values: right.values.map((value, index) => value + left.values[index]), errors };
}

/** A non-zero value over zero gives an infinite ratio. There is no ratio to an infinite value. */
function divideLayers(layer, { values }) {
  const divide = (value, index) => (Number.isFinite(values[index]) ? value / values[index] : NaN);
  return { ...layer, values: layer.values.map(divide), errors: layer.errors?.map(divide).map(Math.abs) };
}

export function assignMarks(allSeries, { isStacked, isProfile }) {
  const isDataPlain = isStacked || allSeries.filter((series) => series.is_data).length === 1;
  const coloredSeries = allSeries.filter((series) => !(series.is_data && isDataPlain));
  return allSeries.map((series) => ({
    ...series,
    color: SERIES_COLORS[coloredSeries.indexOf(series) % SERIES_COLORS.length] ?? TEXT_COLOR,
    mark: series.is_data || isProfile ? "points" : isStacked ? "area" : "steps",
  }));
}

/** Give each of `earlierSeries` the colour of its counterpart in `allSeries`, or else one that none of those has. */
export function matchColors(earlierSeries, allSeries) {
  let colorIndex = allSeries.filter(({ color }) => color !== TEXT_COLOR).length;
  const findColor = ({ label }) =>
    allSeries.find((series) => series.label === label)?.color ?? SERIES_COLORS[colorIndex++ % SERIES_COLORS.length];
  return earlierSeries.map((series) => ({ ...series, color: findColor(series) }));
}

/** Return the areas of finite values on one side of zero, outermost first. `clamp` is `Math.max` or `Math.min`. */
function stackAreas(samples, clamp) {
  const areas = [];
  for (const series of samples) {
    const values = series.values.map((value) => (Number.isFinite(value) ? clamp(value, 0) : 0));
    const area = { ...series, label: null, values };
    if (area.values.some(Boolean)) areas.unshift(areas[0] ? addLayers(areas[0], area) : area);
  }
  return areas;
}

/** Return the layers in drawing order: the positive and negative stacks, the total's band, and the sum of the data. */
function stackLayers(allSeries) {
  const samples = allSeries.filter((series) => !series.is_data);
  const data = allSeries.filter((series) => series.is_data);
  const negativeAreas = stackAreas(samples, Math.min);
  const totalStyle = { label: "total", mark: "band", color: TEXT_COLOR, hasOutline: negativeAreas.length > 0 };
  return [
    ...stackAreas(samples, Math.max),
    ...negativeAreas,
    ...(samples.length ? [{ ...samples.reduce(addLayers), ...totalStyle }] : []),
    ...(data.length ? [{ ...data.reduce(addLayers), label: "data" }] : []),
  ];
}

/** The ratio compares with the earlier query if there is one, else data with simulation, else with the first series. */
function buildRatio(layers, earlierLayers) {
  const compared = layers.filter((layer) => layer.mark !== "area");
  const reference = compared.find((layer) => !layer.is_data) ?? compared[0];
  const findEarlier = (layer) => earlierLayers.find((other) => other.label === layer.label);
  const pairs = compared
    .map((layer) => [layer, earlierLayers.length ? findEarlier(layer) : reference])
    .filter(([layer, other]) => other && layer !== other);
  if (!pairs.length) return null;
  const isDataRatio = pairs.every(([layer, other]) => layer.is_data && !other.is_data);
  return {
    label: earlierLayers.length ? "This / earlier" : isDataRatio ? "Data / sim." : "Ratio to first",
    layers: [
      { ...divideLayers(pairs[0][1], pairs[0][1]), mark: "band", color: TEXT_COLOR },
      ...pairs.map(([layer, other]) => ({ ...divideLayers(layer, other), mark: layer.mark.replace("band", "steps") })),
    ],
  };
}

/** `earlierSeries` are those of the compared query, or empty. Both have marks. */
export function buildLayers(allSeries, earlierSeries, { isStacked, hiddenLabels }) {
  const combine = (items) =>
    (isStacked ? stackLayers : Array.from)(items.filter(({ label }) => !hiddenLabels.includes(label)));
  const layers = combine(allSeries);
  const earlierLayers = combine(earlierSeries)
    .filter((layer) => layer.mark !== "area")
    .map((layer) => ({ ...layer, mark: "dashes", color: layer.is_data && isStacked ? "#98a2b3" : layer.color }));
  const outlines = layers.filter((layer) => layer.hasOutline).map((total) => ({ ...total, mark: "outline" }));
  return { layers: [...layers, ...outlines, ...earlierLayers], ratio: buildRatio(layers, earlierLayers) };
}
