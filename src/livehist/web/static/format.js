// Text forms of numbers, durations and bins.

export function formatCount(count) {
  return count.toLocaleString("en-US");
}

export function formatCompact(value) {
  if (value !== 0 && (Math.abs(value) < 1e-3 || Math.abs(value) >= 1e15)) return value.toExponential(1);
  return value.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 });
}

/** JSON has no NaN or infinity, so the back end sends them as null. */
export function formatValue(value) {
  return value === null ? "not finite" : String(Number.isInteger(value) ? value : Number(value.toPrecision(6)));
}

/** Round down, so that partial coverage never reads 100%. */
export function formatPercent(count, totalCount) {
  return `${totalCount ? Math.floor((1000 * count) / totalCount) / 10 : 100}%`;
}

export function formatDuration(seconds) {
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** The back end sends an infinite edge as the largest finite number. */
function formatEdge(edge) {
  return formatValue(Math.abs(edge) < Number.MAX_VALUE ? edge : edge * Infinity);
}

export function formatBin(axis, index) {
  if (axis.categories) return axis.categories[index];
  return `[${formatEdge(axis.edges[index])}, ${formatEdge(axis.edges[index + 1])})`;
}
