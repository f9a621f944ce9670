// Text forms of numbers, times and bins, and text search.

export function formatCount(count) {
  return count.toLocaleString("en-US");
}

export function formatCompact(value) {
  return value.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 });
}

/** Return labels with all the digits of `values`, which are round numbers, in one notation. */
export function formatTicks(values) {
  const roundedValues = values.map((value) => Number(value.toPrecision(14)));
  const needsExponent = roundedValues.some((value) => value && (Math.abs(value) < 1e-4 || Math.abs(value) >= 1e6));
  return roundedValues.map((value) =>
    needsExponent && value ? value.toExponential().replace("+", "") : String(value),
  );
}

/** The back end sends NaN and the infinities as strings, and an absent value as null, which becomes undefined. */
export function decodeValue(value) {
  return value === null ? undefined : Number(value);
}

export function formatValue(value, digitCount = 6) {
  if (value === undefined) return "no value";
  return String(Number.isInteger(value) ? value : Number(value.toPrecision(digitCount)));
}

/** Round down, so that partial coverage never reads 100%. */
export function formatPercent(count, totalCount) {
  if (count === totalCount || !totalCount) return "100%";
  const permille = Math.floor(1000 * (count / totalCount) + 1e-9); // The quotient may be just below a round value.
  return `${(count < totalCount ? Math.min(permille, 999) : permille) / 10}%`;
}

export function formatDuration(seconds) {
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** The back end sends an infinite edge as the largest finite number. */
export function decodeEdge(edge) {
  return Math.abs(edge) < Number.MAX_VALUE ? edge : edge * Infinity;
}

export function formatInterval(lower, upper) {
  return `[${formatValue(decodeEdge(lower))}, ${formatValue(decodeEdge(upper))})`;
}

export function formatBin(axis, index) {
  if (axis.categories) return axis.categories[index];
  return formatInterval(axis.edges[index], axis.edges[index + 1]);
}

export function formatTime(unixTime) {
  return new Date(1000 * unixTime).toLocaleString();
}

/** Return whether each word of `search` occurs in one of `texts`, ignoring case. */
export function matchesSearch(texts, search = "") {
  const text = texts.join("\n").toLowerCase();
  return search
    .toLowerCase()
    .split(/\s+/)
    .every((word) => text.includes(word));
}
