// The scene of a 1D histogram, with an optional ratio panel.

import { formatBin, formatInterval, formatValue } from "./format.js";
import { drawAnnotations, drawPanels } from "./frame.js";
import { assignMarks, buildLayers, describeUndrawnBins, matchColors, selectContents } from "./layers.js";
import { computeExtent, findBin, getEdges, getFullDomain, listWidths } from "./scales.js";
import { TEXT_COLOR, createPath, listCorners } from "./scene.js";

const STYLE_BY_MARK = {
  area: (color) => ({ fill: color }),
  band: (color) => ({ fill: color, opacity: 0.22 }),
  points: (color) => ({ fill: color }),
  steps: (color) => ({ stroke: color, width: 1.5 }),
  outline: (color) => ({ stroke: color }),
  dashes: (color) => ({ stroke: color, width: 1.5, dash: 4 }),
};

function listCirclePoints(x, y) {
  return Array.from({ length: 13 }, (_, index) => (index * Math.PI) / 6).map((angle) => [
    x + 2.6 * Math.cos(angle),
    y + 2.6 * Math.sin(angle),
  ]);
}

function createLegendEntry({ label, color, mark }, isHidden) {
  const drawSymbol = (x, y) => {
    const style = STYLE_BY_MARK[mark](color);
    const square = listCorners({ left: x - 6, right: x + 6, top: y - 5, bottom: y + 5 });
    const line = [x - 6, x + 6].map((end) => [end, y]);
    return createPath([mark === "points" ? listCirclePoints(x, y) : style.fill ? square : line], style);
  };
  return { label, isHidden, drawSymbol };
}

function drawLayer({ values, errors, mark, color }, edges, indexes, { box, x, y }) {
  const bins = indexes
    .filter((index) => Number.isFinite(values[index]))
    .map((index) => {
      const [value, error] = [values[index], errors?.[index] || 0];
      const [left, right] = [edges[index], edges[index + 1]].map(x.toPixel);
      const [level, top, bottom] = [value, value + error, value - error].map(y.toPixel);
      return { index, left, right, level, top, bottom, center: (left + right) / 2 };
    });
  const style = { ...STYLE_BY_MARK[mark](color), clip: box };
  if (mark === "band") return [createPath(bins.map(listCorners), style)];
  const barLines = bins.map(({ center, top, bottom }) => [
    [center, top],
    [center, bottom],
  ]);
  const errorBars = createPath(barLines, { stroke: color, clip: box });
  if (mark === "points") {
    const circles = bins.map((bin) => listCirclePoints(bin.center, bin.level));
    return [errorBars, createPath(circles, style)];
  }
  const lines = [];
  bins.forEach(({ index, left, right, level }, position) => {
    if (bins[position - 1]?.index !== index - 1) lines.push([]);
    lines.at(-1).push([left, level], [right, level]);
  });
  const closeLine = (line) => [[line[0][0], y.toPixel(0)], ...line, [line.at(-1)[0], y.toPixel(0)]];
  return [createPath(mark === "area" ? lines.map(closeLine) : lines, style), ...(mark === "steps" ? [errorBars] : [])];
}

/** Draw each infinite value as an arrowhead at the edge of the panel. */
function drawArrowheads({ values, color }, edges, indexes, { box, x }) {
  return indexes
    .filter((index) => Math.abs(values[index]) === Infinity)
    .map((index) => {
      const center = (x.toPixel(edges[index]) + x.toPixel(edges[index + 1])) / 2;
      const [tip, base] = values[index] > 0 ? [box.top, box.top + 9] : [box.bottom, box.bottom - 9];
      const corners = [0, -4, 4, 0].map((offset) => [center + offset, offset ? base : tip]);
      return createPath([corners], { fill: color, clip: box });
    });
}

function listValues(layers, indexes, errorFactor) {
  return layers.flatMap(({ values, errors }) =>
    indexes.map((index) => values[index] + (Number.isFinite(errors?.[index]) ? errorFactor * errors[index] : 0)),
  );
}

function computeValueDomain(layers, indexes, { isLog, isProfile }) {
  const limits = [isLog ? 0 : -1, 1].flatMap((errorFactor) => listValues(layers, indexes, errorFactor));
  const [lower, upper] = computeExtent(isProfile ? limits : [0, ...limits], isLog);
  if (isLog) return [Math.max(lower / 3, upper * 1e-15), upper * 3];
  const margin = 0.06 * (upper - lower);
  return [lower && lower - margin, upper && upper + margin];
}

function computeRatioDomain(layers, indexes) {
  const [lower, upper] = computeExtent([0.95, 1.05, ...listValues(layers, indexes, 0)]);
  return [lower - 0.2 * (upper - lower), upper + 0.2 * (upper - lower)];
}

function describeFlow(allSeries) {
  const describeGroup = (name, group) => {
    const sums = [0, 1].map((side) => group.reduce((sum, series) => sum + (series.flow?.[side] ?? 0), 0));
    if (sums.every((sum) => sum === 0)) return [];
    return [`${name} ${formatValue(sums[0], 4)}, overflow ${formatValue(sums[1], 4)}.`];
  };
  const data = allSeries.filter((series) => series.is_data);
  const others = allSeries.filter((series) => !series.is_data);
  return [...describeGroup("Underflow", others), ...describeGroup("Data: underflow", data)];
}

function describeContents(allSeries, index) {
  const contents = allSeries.map(({ label, values, errors }) =>
    `${label} ${formatValue(values[index])}${errors ? ` ± ${formatValue(errors[index])}` : ""}`.trim(),
  );
  return contents.join(", ");
}

function describeBin(axis, allSeries, earlierSeries, index) {
  if (index < 0) return "";
  const earlierText = earlierSeries.length ? `; earlier query: ${describeContents(earlierSeries, index)}` : "";
  return `${formatBin(axis, index)}: ${describeContents(allSeries, index)}${earlierText}`;
}

export function buildStepScene(size, slice, earlierSlice, style, listCaptions) {
  const edges = getEdges(slice.x);
  const binWidths = listWidths(slice.x);
  const getSeries = (item) => (item ? assignMarks(selectContents(item, style, binWidths), style) : []);
  const allSeries = getSeries(slice);
  const earlierSeries = matchColors(getSeries(earlierSlice), allSeries);
  const { layers, ratio } = buildLayers(allSeries, earlierSeries, style);
  const isHidden = (series) => style.hiddenLabels.includes(series.label);
  const earlierOnlySeries = earlierSeries
    .filter(({ label }) => !style.isStacked && !allSeries.some((series) => series.label === label))
    .map((series) => ({ ...series, mark: "dashes" }));
  const legend = [...allSeries, ...earlierOnlySeries]
    .filter((series) => series.label)
    .map((series) => createLegendEntry(series, isHidden(series)));
  for (const [mark, label] of [
    ["outline", "total"],
    ["band", "uncertainty"],
    ["dashes", "earlier query"],
  ]) {
    if (layers.some((layer) => layer.mark === mark)) legend.push(createLegendEntry({ label, mark, color: TEXT_COLOR }));
  }
  const isLog = style.isLogX && slice.x.edges && edges.at(-2) > 0;
  const shownSeries = allSeries.filter((series) => !isHidden(series));
  const captions = [...describeFlow(shownSeries), ...describeUndrawnBins(shownSeries, style, binWidths)];
  if (isLog && edges[0] <= 0) {
    captions.push(`The log axis omits ${formatInterval(slice.x.edges[0], getFullDomain(edges, true)[0])}.`);
  }
  const annotations = drawAnnotations(size, legend, listCaptions(captions));

  const domain = style.zoom?.x && !(isLog && style.zoom.x[0] <= 0) ? style.zoom.x : getFullDomain(edges, isLog);
  const indexes = [...binWidths.keys()].filter((index) => edges[index + 1] > domain[0] && edges[index] < domain[1]);
  const hasRatio = style.hasRatio && ratio;
  const label = style.isProfile ? "Mean" : style.isPerWidth ? "Events / unit" : "Events / bin";
  const yAxes = [
    { label, domain: computeValueDomain(layers, indexes, style), isLog: style.isLog, share: hasRatio ? 0.7 : 1 },
  ];
  if (hasRatio) yAxes.push({ label: ratio.label, domain: computeRatioDomain(ratio.layers, indexes), share: 0.3 });
  const frame = drawPanels({ ...annotations, right: size.width - 16 }, { ...slice.x, domain, isLog }, yAxes);
  const unity = { values: binWidths.map(() => 1), mark: "dashes", color: "#98a2b3" };
  const contents = frame.panels.flatMap((panel, index) =>
    (index ? [unity, ...ratio.layers] : layers).flatMap((layer) =>
      [drawLayer, drawArrowheads].flatMap((draw) => draw(layer, edges, indexes, panel)),
    ),
  );
  return {
    ...size,
    shapes: [...contents, ...frame.shapes, ...annotations.shapes],
    legendBoxes: annotations.legendBoxes,
    panel: frame.panels[0],
    describePoint: (x) => describeBin(slice.x, allSeries, earlierSeries, findBin(edges, x)),
  };
}
