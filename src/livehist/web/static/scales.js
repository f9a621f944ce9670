// Mappings from an axis's values to pixels, with their ticks.

import { decodeEdge, formatTicks } from "./format.js";

/** Return the drawn edges. Category `index` occupies [index, index + 1), and an unbounded bin gets the mean width. */
export function getEdges({ edges, size }) {
  if (!edges) return Array.from({ length: size + 1 }, (_, index) => index);
  const finiteEdges = edges.filter((edge) => Math.abs(edge) < Number.MAX_VALUE);
  const [lower, upper] = [finiteEdges[0] ?? 0, finiteEdges.at(-1) ?? 0];
  const width = (upper - lower) / (finiteEdges.length - 1) || 1;
  return edges.map((edge) => Math.min(Math.max(edge, lower - width), upper + width));
}

/** Return the true widths of the bins of `axis`. That of an unbounded bin is infinite. */
export function listWidths(axis) {
  const edges = axis.edges?.map(decodeEdge) ?? getEdges(axis);
  return edges.slice(1).map((edge, index) => edge - edges[index]);
}

/** Return the index of the bin that contains `coordinate`, or a negative number. */
export function findBin(edges, coordinate) {
  return edges.findIndex((edge) => edge > coordinate) - 1;
}

export function getFullDomain(edges, isLog) {
  return [isLog ? edges.find((edge) => edge > 0) : edges[0], edges.at(-1)];
}

/** Return the smallest and largest finite value, which differ. A log scale ignores values that are not positive. */
export function computeExtent(values, isLog) {
  const shownValues = values.filter((value) => Number.isFinite(value) && !(isLog && value <= 0));
  if (!shownValues.length) return isLog ? [0.1, 10] : [0, 1];
  const minimum = shownValues.reduce((left, right) => Math.min(left, right));
  const maximum = shownValues.reduce((left, right) => Math.max(left, right));
  const margin = maximum - minimum > 1e-12 * Math.abs(maximum) ? 0 : Math.abs(maximum) / 10 || 1;
  return [minimum - margin, maximum + margin];
}

function listMultiples(lower, upper, step) {
  const first = Math.ceil(lower / step - 1e-9);
  return Array.from({ length: Math.floor(upper / step + 1e-9) - first + 1 }, (_, index) => (first + index) * step || 0);
}

function listTickValues([lower, upper], isLog, maxCount) {
  if (isLog && upper > 10 * lower) {
    const [first, last] = [lower, upper].map(Math.log10);
    const mantissas = 3 * (last - first) <= maxCount ? [1, 2, 5] : [1];
    return listMultiples(Math.floor(first), last, Math.ceil((last - first) / maxCount))
      .flatMap((exponent) => mantissas.map((mantissa) => Number(`${mantissa}e${exponent}`)))
      .filter((value) => value > lower * 0.999999 && value < upper * 1.000001);
  }
  const minStep = (upper - lower) / maxCount;
  const steps = [1, 2, 5, 10].map((mantissa) => mantissa * 10 ** Math.floor(Math.log10(minStep)));
  const step = steps.find((candidate) => candidate >= minStep);
  return listMultiples(lower, upper, step);
}

/** Return at most about `maxCount` [value, label] pairs. */
export function listTicks({ domain, isLog, categories }, maxCount) {
  if (!categories) {
    const values = listTickValues(domain, isLog, Math.max(5, maxCount));
    return formatTicks(values).map((label, index) => [values[index], label]);
  }
  const step = Math.ceil((domain[1] - domain[0]) / maxCount);
  return listMultiples(domain[0] - 0.5, domain[1] - 0.5, step).map((index) => [index + 0.5, categories[index] ?? ""]);
}

/** `toPixel` limits its result, so that values far outside `domain`, or not positive on a log scale, stay drawable. */
export function createScale({ domain, isLog }, [start, stop]) {
  const transform = isLog ? (value) => Math.log(Math.max(value, 0)) : Number;
  const [lower, upper] = domain.map(transform);
  return {
    toPixel: (value) =>
      start + (stop - start) * Math.min(2, Math.max(-1, (transform(value) - lower) / (upper - lower))),
    toValue: (pixel) => (isLog ? Math.exp : Number)(lower + ((upper - lower) * (pixel - start)) / (stop - start)),
  };
}
