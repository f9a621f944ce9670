// 1D histograms with errors, overlaid or stacked.

import { AXIS_STYLE, buildAxisOptions, createChart, findBin, getEdges } from "./chart.js";
import { createElement } from "./dom.js";
import { formatBin, formatCompact, formatValue } from "./format.js";

// Petroff's ten colours, which remain distinct under colour-vision deficiency.
const SERIES_COLORS = "#3f90da #ffa90e #bd1f01 #94a4a2 #832db6 #a96b59 #e76300 #b9ac70 #717581 #92dadd".split(" ");
const DATA_COLOR = "#111827";
const ERROR_BAND_COLOR = "#11182738";

function getSeriesColor(allSeries, series, isStacked) {
  const isDataBlack = isStacked || allSeries.filter((other) => other.is_data).length === 1;
  const index = allSeries.filter((other) => !(other.is_data && isDataBlack)).indexOf(series);
  return index < 0 ? DATA_COLOR : SERIES_COLORS[index % SERIES_COLORS.length];
}

/** Return the running sums of `layers`, the total first. Errors add in quadrature. */
function accumulateLayers(layers) {
  const sums = [];
  for (const layer of layers) {
    const [previous] = sums;
    const values = layer.values.map((value, index) => {
      const base = previous ? previous.values[index] : 0;
      return value === null || base === null ? null : value + base;
    });
    const errors = previous
      ? previous.errors && layer.errors?.map((error, index) => Math.hypot(error, previous.errors[index]))
      : layer.errors;
    sums.unshift({ ...layer, values, errors });
  }
  return sums;
}

/** Return the layers in drawing order. A stack excludes measured data, whose sum is drawn as points. */
function buildLayers(allSeries, { isStacked, hiddenLabels }) {
  const layers = allSeries
    .filter((series) => !hiddenLabels.includes(series.label))
    .map((series) => ({ ...series, color: getSeriesColor(allSeries, series, isStacked) }));
  if (!isStacked) return layers;
  const stack = accumulateLayers(layers.filter((layer) => !layer.is_data));
  return [
    ...stack.map((layer, index) => ({ ...layer, isStacked, errors: index === 0 ? layer.errors : null })),
    ...accumulateLayers(layers.filter((layer) => layer.is_data)).slice(0, 1),
  ];
}

function computeValueRange(layers, [firstEdgeIndex, lastEdgeIndex], isLog) {
  let minimum = Infinity;
  let maximum = -Infinity;
  for (const { values, errors } of layers) {
    values.forEach((value, index) => {
      if (value === null || (isLog && value <= 0)) return;
      if (index < firstEdgeIndex - 1 || index > lastEdgeIndex) return;
      const error = errors?.[index] ?? 0;
      minimum = Math.min(minimum, isLog ? value : value - error);
      maximum = Math.max(maximum, value + error);
    });
  }
  if (isLog) return maximum > 0 ? [Math.max(minimum / 3, maximum * 1e-15), maximum * 4] : [0.1, 10];
  return [Math.min(0, minimum * 1.08), maximum > 0 ? maximum * 1.08 : 1];
}

function buildValueAxisOptions(isLog) {
  const options = { ...AXIS_STYLE, size: 52, values: (chart, ticks) => ticks.map(formatCompact) };
  const listDecades = (chart, axisIndex, minimum, maximum) => {
    const [lower, upper] = [Math.ceil(Math.log10(minimum)), Math.floor(Math.log10(maximum))];
    return Array.from({ length: upper - lower + 1 }, (_, index) => 10 ** (lower + index));
  };
  return isLog ? { ...options, splits: listDecades, filter: (chart, ticks) => ticks } : options;
}

function drawErrors(chart, edges, layer) {
  const context = chart.ctx;
  const pixelRatio = uPlot.pxRatio;
  const { min: minimum, distr: distribution } = chart.scales.y;
  const getY = (value) => chart.valToPos(distribution === 3 ? Math.max(value, minimum / 10) : value, "y", true);
  context.fillStyle = layer.isStacked ? ERROR_BAND_COLOR : layer.color;
  layer.values.forEach((value, index) => {
    const error = layer.errors?.[index] ?? 0;
    if (value === null || (value === 0 && error === 0)) return;
    const [left, right] = [edges[index], edges[index + 1]].map((edge) => chart.valToPos(edge, "x", true));
    const center = (left + right) / 2;
    const width = layer.isStacked ? right - left : 1.2 * pixelRatio;
    context.fillRect(center - width / 2, getY(value + error), width, getY(value - error) - getY(value + error));
    if (layer.is_data) {
      context.beginPath();
      context.arc(center, getY(value), 2.5 * pixelRatio, 0, 2 * Math.PI);
      context.fill();
    }
  });
}

function buildSeriesOptions(layer, layerCount) {
  return {
    stroke: layer.color,
    width: layer.isStacked ? 0 : 1.5,
    fill: layer.isStacked ? layer.color : layerCount === 1 ? `${layer.color}26` : undefined,
    points: { show: false },
    paths: layer.is_data ? () => null : uPlot.paths.stepped({ align: 1, alignGaps: 1 }),
  };
}

function createLegendItem(allSeries, series, { isStacked, hiddenLabels }, toggleSeries) {
  const swatch = createElement(series.is_data ? "i.lh-point" : "i");
  swatch.style.background = getSeriesColor(allSeries, series, isStacked);
  const properties = { ariaPressed: !hiddenLabels.includes(series.label), onclick: () => toggleSeries(series.label) };
  return createElement("button", properties, swatch, series.label);
}

function describeBin(slice, index) {
  const contents = slice.series.map(({ label, values, errors }) => {
    const error = errors ? ` ± ${formatValue(errors[index])}` : "";
    return `${label} ${formatValue(values[index])}${error}`.trim();
  });
  return `${formatBin(slice.x, index)}: ${contents.join(", ")}`;
}

/** `update` accepts slices that have the axis and the series labels of `slice`. */
export function createStepChart(elements, slice, style, toggleSeries) {
  const edges = getEdges(slice.x);
  let layers = buildLayers(slice.series, style);
  const buildData = () => [edges, ...layers.map(({ values }) => [...values, values.at(-1)])];
  // While uPlot computes the y range, `idxs` already has the visible edges but `scales.x` is stale.
  const getRange = (chart) => computeValueRange(layers, chart.series[0].idxs, style.isLog);
  const chart = createChart(
    {
      ...elements,
      scales: { x: { time: false }, y: { distr: style.isLog ? 3 : 1, range: getRange } },
      axes: [buildAxisOptions(slice.x, { isHorizontal: true }), buildValueAxisOptions(style.isLog)],
      series: [{}, ...layers.map((layer) => buildSeriesOptions(layer, layers.length))],
      draw: (chart) => layers.forEach((layer) => drawErrors(chart, edges, layer)),
      describePoint: (x) => (findBin(edges, x) < 0 ? "" : describeBin(slice, findBin(edges, x))),
    },
    buildData(),
  );
  return {
    legendItems: slice.series
      .filter((series) => series.label)
      .map((series) => createLegendItem(slice.series, series, style, toggleSeries)),
    update(newSlice) {
      slice = newSlice;
      layers = buildLayers(slice.series, style);
      chart.setData(buildData(), false);
      chart.redraw();
    },
    destroy: () => chart.destroy(),
  };
}
