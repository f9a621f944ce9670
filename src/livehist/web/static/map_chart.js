// 2D histograms as colour maps. Empty bins, and non-positive bins on a log scale, are not painted.

import { buildAxisOptions, createChart, findBin, getEdges } from "./chart.js";
import { createElement } from "./dom.js";
import { formatBin, formatCompact, formatValue } from "./format.js";

const VIRIDIS_STOPS = [
  [68, 1, 84],
  [59, 82, 139],
  [33, 145, 140],
  [94, 201, 98],
  [253, 231, 37],
];

function interpolateColor(fraction) {
  const position = fraction * (VIRIDIS_STOPS.length - 1);
  const index = Math.min(Math.floor(position), VIRIDIS_STOPS.length - 2);
  const [lower, upper] = VIRIDIS_STOPS.slice(index);
  return `rgb(${lower.map((level, channel) => Math.round(level + (upper[channel] - level) * (position - index)))})`;
}

/** Paint `values`, in which the y index varies fastest, and return the limits of the colour scale. */
function drawBins(chart, xEdges, yEdges, values, isLog) {
  const isPainted = (value) => (isLog ? value > 0 : Boolean(value));
  const transform = isLog ? Math.log : Number;
  const paintedValues = values.filter(isPainted);
  const minimum = paintedValues.reduce((left, right) => Math.min(left, right), Infinity);
  const maximum = paintedValues.reduce((left, right) => Math.max(left, right), -Infinity);
  const span = transform(maximum) - transform(minimum) || 1;
  const xPixels = xEdges.map((edge) => Math.round(chart.valToPos(edge, "x", true)));
  const yPixels = yEdges.map((edge) => Math.round(chart.valToPos(edge, "y", true)));
  values.forEach((value, index) => {
    if (!isPainted(value)) return;
    const column = Math.floor(index / (yEdges.length - 1));
    const row = index % (yEdges.length - 1);
    const width = xPixels[column + 1] - xPixels[column] || 1;
    const height = yPixels[row] - yPixels[row + 1] || 1;
    chart.ctx.fillStyle = interpolateColor((transform(value) - transform(minimum)) / span);
    chart.ctx.fillRect(xPixels[column], yPixels[row + 1], width, height);
  });
  return paintedValues.length ? [minimum, maximum] : [0, 0];
}

/** `update` accepts slices that have the axes of `slice`. */
export function createMapChart(elements, slice, style) {
  const [xEdges, yEdges] = [slice.x, slice.y].map(getEdges);
  const [minimumLabel, colorBar, maximumLabel] = ["span", "span.lh-color-bar", "span"].map((tag) => createElement(tag));
  colorBar.style.background = `linear-gradient(to right, ${VIRIDIS_STOPS.map((stop) => `rgb(${stop})`)})`;
  const chart = createChart(
    {
      ...elements,
      zoomsY: true,
      scales: { x: { time: false }, y: { range: (chart, minimum, maximum) => [minimum, maximum] } },
      axes: [buildAxisOptions(slice.x, { isHorizontal: true }), buildAxisOptions(slice.y, { isHorizontal: false })],
      series: [{}, { paths: () => null, points: { show: false } }],
      draw(chart) {
        const limits = drawBins(chart, xEdges, yEdges, slice.series[0].values, style.isLog);
        [minimumLabel.textContent, maximumLabel.textContent] = limits.map(formatCompact);
      },
      describePoint(x, y) {
        const [column, row] = [findBin(xEdges, x), findBin(yEdges, y)];
        if (column < 0 || row < 0) return "";
        const value = slice.series[0].values[column * (yEdges.length - 1) + row];
        return `${formatBin(slice.x, column)} × ${formatBin(slice.y, row)}: ${formatValue(value)}`;
      },
    },
    [xEdges, yEdges].map((edges) => [edges[0], edges.at(-1)]),
  );
  return {
    legendItems: [minimumLabel, colorBar, maximumLabel],
    update(newSlice) {
      slice = newSlice;
      chart.redraw(false);
    },
    destroy: () => chart.destroy(),
  };
}
