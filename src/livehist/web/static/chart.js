// The uPlot set-up that 1D histograms and 2D maps share. `uPlot` comes from vendor/uplot.

const CHART_HEIGHT = 290;
const CHARACTER_WIDTH = 7;
const MAX_TICK_LABEL_LENGTH = 18;
const MAX_UNROTATED_LABELS_WIDTH = 300;
const FONT_FAMILY = "system-ui, sans-serif";

export const AXIS_STYLE = {
  stroke: "#4b5563",
  font: `12px ${FONT_FAMILY}`,
  labelFont: `13px ${FONT_FAMILY}`,
  labelSize: 20,
  grid: { stroke: "#eef0f3", width: 1 },
  ticks: { stroke: "#c5cad3", width: 1, size: 5 },
  border: { show: true, stroke: "#c5cad3", width: 1 },
};

/** Return the drawn edges. Category `index` occupies [index, index + 1), and an unbounded bin gets the mean width. */
export function getEdges({ edges, size }) {
  if (!edges) return Array.from({ length: size + 1 }, (_, index) => index);
  const finiteEdges = edges.filter((edge) => Math.abs(edge) < Number.MAX_VALUE);
  const [lower, upper] = [finiteEdges[0] ?? 0, finiteEdges.at(-1) ?? 0];
  const width = (upper - lower) / (finiteEdges.length - 1) || 1;
  return edges.map((edge) => Math.min(Math.max(edge, lower - width), upper + width));
}

/** Return the index of the bin that contains `coordinate`, or a negative number. */
export function findBin(edges, coordinate) {
  return edges.findIndex((edge) => edge > coordinate) - 1;
}

function buildCategoryOptions(categories, isHorizontal) {
  const labels = categories.map((label) =>
    label.length > MAX_TICK_LABEL_LENGTH ? `${label.slice(0, MAX_TICK_LABEL_LENGTH - 1)}…` : label,
  );
  const labelWidth = CHARACTER_WIDTH * labels.reduce((length, label) => Math.max(length, label.length), 0);
  const isRotated = isHorizontal && labelWidth * labels.length > MAX_UNROTATED_LABELS_WIDTH;
  return {
    grid: { show: false },
    space: 16,
    rotate: isRotated ? 35 : 0,
    size: isHorizontal ? 28 + (isRotated ? labelWidth / 2 : 0) : 16 + labelWidth,
    splits: (chart, axisIndex, minimum, maximum, increment) =>
      labels
        .map((_, index) => index + 0.5)
        .filter((center, index) => center > minimum && center < maximum && index % Math.ceil(increment) === 0),
    values: (chart, centers) => centers.map((center) => labels[Math.floor(center)]),
  };
}

export function buildAxisOptions({ label, categories }, { isHorizontal }) {
  const categoryOptions = categories && buildCategoryOptions(categories, isHorizontal);
  return { ...AXIS_STYLE, label, size: isHorizontal ? 28 : 48, ...categoryOptions };
}

/** `draw(chart)` paints inside the plot area. `describePoint(x, y)` gives the text of `readout` under the pointer. */
export function createChart({ container, readout, draw, describePoint, zoomsY = false, ...options }, data) {
  const drawClipped = (chart) => {
    const { ctx: context, bbox: area } = chart;
    context.save();
    context.beginPath();
    context.rect(area.left, area.top, area.width, area.height);
    context.clip();
    draw(chart);
    context.restore();
  };
  const updateReadout = (chart) => {
    const { left, top } = chart.cursor;
    readout.textContent = left < 0 ? "" : describePoint(chart.posToVal(left, "x"), chart.posToVal(top, "y"));
  };
  const getSize = () => ({ width: Math.max(container.clientWidth, 200), height: CHART_HEIGHT });
  const chart = new uPlot(
    {
      ...getSize(),
      ...options,
      padding: [10, 14, 0, 0],
      legend: { show: false },
      cursor: { y: zoomsY, points: { show: false }, drag: { x: true, y: zoomsY } },
      hooks: { draw: [drawClipped], setCursor: [updateReadout], destroy: [() => observer.disconnect()] },
    },
    data,
    container,
  );
  const observer = new ResizeObserver(() => chart.setSize(getSize()));
  observer.observe(container);
  return chart;
}
