// The axes, legend and captions that 1D histograms and 2D maps share.

import { createScale, listTicks } from "./scales.js";
import { TEXT_COLOR, createPath, createText, listCorners, measureText } from "./scene.js";

const LINE_HEIGHT = 16;
const CAPTION_SIZE = 11;
const MAX_LEGEND_ROW_COUNT = 5;
const MAX_LABEL_LENGTH = 24;
const LABEL_ANGLE = 30;

/** Shorten long labels so that they stay distinct: keep the start, and the part where each first differs. */
function shortenLabels(labels) {
  const sortedLabels = labels.toSorted();
  const countShared = (label, other = "") =>
    [...label.split(""), null].findIndex((item, index) => item !== other[index]);
  const shorten = (label, index) => {
    if (label.length <= MAX_LABEL_LENGTH) return label;
    const sharedCount = Math.max(
      countShared(label, sortedLabels[index - 1]),
      countShared(label, sortedLabels[index + 1]),
    );
    const stop = Math.min(label.length, Math.max(MAX_LABEL_LENGTH - 1, sharedCount + 8));
    const text =
      stop < MAX_LABEL_LENGTH ? label.slice(0, stop) : `${label.slice(0, 6)}…${label.slice(stop - 16, stop)}`;
    return stop < label.length ? `${text}…` : text;
  };
  const textByLabel = new Map(sortedLabels.map((label, index) => [label, shorten(label, index)]));
  const isAmbiguous = new Set(textByLabel.values()).size < textByLabel.size;
  return labels.map((label, index) => (isAmbiguous ? `${index}: ` : "") + textByLabel.get(label));
}

/** Distribute `items` over rows of at most `maxWidth`, and return [item, x, row index] for each. */
function wrapItems(items, measureItem, maxWidth) {
  let [x, row] = [0, 0];
  return items.map((item) => {
    const width = measureItem(item);
    if (x && x + width > maxWidth) [x, row] = [0, row + 1];
    x += width;
    return [item, x - width, row];
  });
}

function drawLegendEntry({ label, isHidden, drawSymbol }, x, y) {
  const text = createText(label, x + 18, y + 4, isHidden ? { color: "#98a2b3" } : {});
  return [...(isHidden ? [] : [drawSymbol(x + 7, y)]), text];
}

/** Draw the legend above the panels and `captions` below them. `top` and `bottom` bound the space in between. */
export function drawAnnotations({ width, height }, legend, captions) {
  const measureEntry = (entry) => measureText(entry.label) + 30;
  const entries = wrapItems(legend, measureEntry, width - 8).filter(([, , row]) => row < MAX_LEGEND_ROW_COUNT);
  const omittedCount = legend.length - entries.length;
  const words = [...captions, ...(omittedCount ? [`${omittedCount} series are not in the legend.`] : [])].join(" ");
  const lines = [];
  for (const [word, , row] of wrapItems(words.split(" "), (word) => measureText(`${word} `, CAPTION_SIZE), width - 8)) {
    lines[row] = lines[row] ? `${lines[row]} ${word}` : word;
  }
  const bottom = height - lines.length * (CAPTION_SIZE + 3) - 4;
  return {
    top: 8 + LINE_HEIGHT * (entries.length ? entries.at(-1)[2] + 1 : 0),
    bottom,
    shapes: [
      ...entries.flatMap(([entry, x, row]) => drawLegendEntry(entry, x + 4, 10 + row * LINE_HEIGHT)),
      ...lines.map((line, row) => createText(line, 4, bottom + (row + 1) * (CAPTION_SIZE + 3), { size: CAPTION_SIZE })),
    ],
    legendBoxes: entries
      .filter(([entry]) => entry.isHidden !== undefined)
      .map(([entry, x, row]) => ({ ...entry, x, y: 2 + row * LINE_HEIGHT, width: measureEntry(entry), height: 16 })),
  };
}

function measureTicks(ticks) {
  return ticks.reduce((width, [, label]) => Math.max(width, measureText(label)), 0);
}

export function drawVerticalAxis(ticks, scale, x, direction) {
  const marks = ticks.map(([value]) => [x, x + 4 * direction].map((end) => [end, scale.toPixel(value)]));
  const style = { anchor: direction < 0 ? "end" : "start" };
  const labels = ticks.map(([value, label]) => createText(label, x + 7 * direction, scale.toPixel(value) + 4, style));
  return [createPath(marks, { stroke: TEXT_COLOR }), ...labels];
}

function drawHorizontalAxis(ticks, scale, y, isRotated) {
  const marks = ticks.map(([value]) => [y, y + 4].map((end) => [scale.toPixel(value), end]));
  const style = isRotated ? { anchor: "end", angle: -LABEL_ANGLE } : { anchor: "middle" };
  const labels = ticks.map(([value, label]) => createText(label, scale.toPixel(value), y + 16, style));
  return [createPath(marks, { stroke: TEXT_COLOR }), ...labels];
}

/**
 * Lay out panels that share `xAxis` within `area`, one for each of `yAxes`, whose `share` values add up to 1.
 * An axis has `domain`, `isLog`, `label` and optionally `categories`.
 */
export function drawPanels(area, xAxis, yAxes) {
  const shortenAxis = (axis) => ({ ...axis, categories: axis.categories && shortenLabels(axis.categories) });
  const xTicks = listTicks(shortenAxis(xAxis), (area.right - 60) / (xAxis.categories ? 26 : 60));
  const isRotated = (measureTicks(xTicks) + 8) * xTicks.length > area.right - 70;
  const bottom = area.bottom - 20 - (xAxis.label ? LINE_HEIGHT : 0) - (isRotated ? measureTicks(xTicks) / 2 : 0);
  const heights = yAxes.map((axis) => axis.share * (bottom - area.top));
  const yTicks = yAxes.map((axis, index) => listTicks(shortenAxis(axis), heights[index] / (axis.categories ? 14 : 26)));
  const overhang = isRotated ? 0.87 * measureTicks(xTicks.slice(0, 1)) - (area.right - 140) / xTicks.length / 2 : 0;
  const left = Math.max(28 + measureTicks(yTicks.flat()), overhang);
  const x = createScale(xAxis, [left, area.right]);
  const shapes = drawHorizontalAxis(xTicks, x, bottom, isRotated);
  shapes.push(createText(xAxis.label, area.right, area.bottom - 3, { anchor: "end", size: 13 }));
  const panels = yAxes.map((axis, index) => {
    const top = heights.slice(0, index).reduce((sum, height) => sum + height, area.top);
    const box = { left, right: area.right, top: top + (index ? 12 : 0), bottom: top + heights[index] };
    const y = createScale(axis, [box.bottom, box.top]);
    shapes.push(
      createPath([listCorners(box)], { stroke: TEXT_COLOR }),
      ...drawVerticalAxis(yTicks[index], y, left, -1),
    );
    shapes.push(createText(axis.label, 13, (box.top + box.bottom) / 2, { anchor: "middle", angle: -90 }));
    return { box, x, y };
  });
  return { shapes, panels };
}
