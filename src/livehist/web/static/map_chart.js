// The scene of a 2D histogram. Empty bins, and non-positive bins on a log scale, are not painted. NaN and infinite bins
// are red. A pixel that contains several bins shows the one with the largest magnitude.

import { createElement } from "./dom.js";
import { formatBin, formatValue } from "./format.js";
import { drawAnnotations, drawPanels, drawVerticalAxis } from "./frame.js";
import { describeUndrawnBins, selectContents } from "./layers.js";
import { computeExtent, createScale, findBin, getEdges, getFullDomain, listTicks, listWidths } from "./scales.js";

const COLOR_BAR_SPACE = 84;
const PIXELS_PER_POINT = 2;
const VIRIDIS_STOPS = [
  [68, 1, 84],
  [59, 82, 139],
  [33, 145, 140],
  [94, 201, 98],
  [253, 231, 37],
];
const PALETTE = Array.from({ length: 256 }, (_, level) => {
  const position = (level / 255) * (VIRIDIS_STOPS.length - 1);
  const index = Math.min(Math.floor(position), VIRIDIS_STOPS.length - 2);
  const [lower, upper] = VIRIDIS_STOPS.slice(index);
  const channels = lower.map((value, channel) => Math.round(value + (upper[channel] - value) * (position - index)));
  return new Uint32Array(Uint8Array.of(...channels, 255).buffer)[0];
});
const NON_FINITE_COLOR = new Uint32Array(Uint8Array.of(228, 37, 54, 255).buffer)[0];

/** Return the indexes of the bin at `center` and of those centred within half a point, so that none is narrower than 1. */
function listPixelBins(edges, scale, center) {
  const indexes = [];
  const ends = [-0.5, 0.5].map((offset) => scale.toValue(center + offset));
  const [lower, upper, centralIndex] = [Math.min(...ends), Math.max(...ends), findBin(edges, scale.toValue(center))];
  for (let index = Math.max(0, findBin(edges, lower)); index < edges.length - 1 && edges[index] < upper; index++) {
    const binCenter = (edges[index] + edges[index + 1]) / 2;
    if (index === centralIndex || (binCenter >= lower && binCenter <= upper)) indexes.push(index);
  }
  return indexes;
}

/** `getPixel` receives the results of `locateColumn(x)` and `locateRow(y)`, and returns a palette entry or 0. */
function paintImage(box, locateColumn, locateRow, getPixel) {
  const listCenters = (start, stop) =>
    Array.from(
      { length: Math.max(1, Math.ceil((stop - start) * PIXELS_PER_POINT)) },
      (_, index) => start + (index + 0.5) / PIXELS_PER_POINT,
    );
  const columns = listCenters(box.left, box.right).map(locateColumn);
  const rows = listCenters(box.top, box.bottom).map(locateRow);
  const image = new ImageData(columns.length, rows.length);
  const pixels = new Uint32Array(image.data.buffer);
  const listPixels = (row) => columns.map((column) => getPixel(column, row));
  rows.forEach((row, index) => pixels.set(listPixels(row), index * columns.length));
  const canvas = createElement("canvas", { width: columns.length, height: rows.length });
  canvas.getContext("2d").putImageData(image, 0, 0);
  return { type: "image", box, png: canvas.toDataURL().split(",")[1] };
}

/** In the slice's values, the y index varies fastest. */
export function buildMapScene(size, slice, earlierSlice, style, listCaptions) {
  const [xEdges, yEdges] = [slice.x, slice.y].map(getEdges);
  const binAreas =
    style.isPerWidth && listWidths(slice.x).flatMap((width) => listWidths(slice.y).map((height) => width * height));
  const [{ values, flow }] = selectContents(slice, style, binAreas);
  const isPainted = (value) => Number.isFinite(value) && (style.isLog ? value > 0 : style.isProfile || value !== 0);
  const isNonFinite = (value) => value !== undefined && !Number.isFinite(value);
  const colorAxis = { domain: computeExtent(values.filter(isPainted), style.isLog), isLog: style.isLog };
  const levels = createScale(colorAxis, [0, 255]);
  const getColor = (value) => PALETTE[Math.round(levels.toPixel(value))];
  const colors = values.map((value) => (isPainted(value) ? getColor(value) : isNonFinite(value) ? NON_FINITE_COLOR : 0));
  const magnitudes = values.map((value) => (isPainted(value) ? Math.abs(value) : isNonFinite(value) ? Infinity : -1));

  const captions = describeUndrawnBins([{ values }], style, binAreas);
  if (flow.some((sum) => sum !== 0)) captions.unshift(`Outside the axes: ${formatValue(flow[0] + flow[1], 4)}.`);
  const annotations = drawAnnotations(size, [], listCaptions(captions));
  const buildAxis = (axis, edges, zoom) => ({
    ...axis,
    domain: zoom ?? getFullDomain(edges),
    isLog: axis.is_log,
    share: 1,
  });
  const area = { ...annotations, right: size.width - COLOR_BAR_SPACE };
  const frame = drawPanels(area, buildAxis(slice.x, xEdges, style.zoom?.x), [
    buildAxis(slice.y, yEdges, style.zoom?.y),
  ]);
  const [panel] = frame.panels;
  const getIndex = (column, row) => (column < 0 || row < 0 ? -1 : column * (yEdges.length - 1) + row);
  const getLargestColor = (columns, rows) => {
    let largestIndex = -1;
    for (const column of columns) {
      for (const row of rows) {
        const index = getIndex(column, row);
        if (largestIndex < 0 || magnitudes[index] > magnitudes[largestIndex]) largestIndex = index;
      }
    }
    return colors[largestIndex];
  };
  const map = paintImage(
    panel.box,
    (pixel) => listPixelBins(xEdges, panel.x, pixel),
    (pixel) => listPixelBins(yEdges, panel.y, pixel),
    getLargestColor,
  );
  const bar = { ...panel.box, left: area.right + 10, right: area.right + 22 };
  const barScale = createScale(colorAxis, [bar.bottom, bar.top]);
  const barShapes = [
    paintImage(bar, Number, barScale.toValue, (_, value) => getColor(value)),
    ...drawVerticalAxis(listTicks(colorAxis, (bar.bottom - bar.top) / 36), barScale, bar.right, 1),
  ];
  const describePoint = (x, y) => {
    const [column, row] = [findBin(xEdges, x), findBin(yEdges, y)];
    if (getIndex(column, row) < 0) return "";
    return `${formatBin(slice.x, column)} × ${formatBin(slice.y, row)}: ${formatValue(values[getIndex(column, row)])}`;
  };
  const shapes = [map, ...barShapes, ...frame.shapes, ...annotations.shapes];
  return { ...size, shapes, legendBoxes: [], panel, describePoint, zoomsY: true };
}
