// The progress, notices and coverage tables of one view.

import { createBar, createElement, createNotice, createTable } from "./dom.js";
import { formatCompact, formatCount, formatDuration, formatPercent } from "./format.js";

const COVERAGE_TOLERANCE = 0.002; // `sample` and `fraction` round to whole events.

/** Return the caption of a plot or table whose series or columns are `parts`. */
export function describeCoverage(summary, parts, isExact) {
  const totalCount = summary.datasets.reduce((sum, [, , size]) => sum + size, 0);
  if (summary.unopened_file_count) {
    const fileCount = formatCount(summary.unopened_file_count);
    return `Unscaled: the first ${formatCount(summary.event_count)} events. ${fileCount} files were not opened.`;
  }
  if (summary.event_count === totalCount) return `All ${formatCount(totalCount)} events.`;
  const coverage = `${formatPercent(summary.event_count, totalCount)} of ${formatCount(totalCount)} events`;
  const absentNames = summary.datasets.filter(([, count, size]) => size && !count).map(([name]) => name);
  const absence = absentNames.length ? ` No events of ${absentNames.join(", ")}.` : "";
  const isScaled = !isExact && parts.some((part) => part.scaled);
  return (isScaled ? `Estimate: scaled to the whole data sets from ${coverage}.` : `Unscaled: ${coverage}.`) + absence;
}

/** Return whether the series of all `views`, each with a `slice` and a `summary`, stand for one fraction of the events. */
export function hasUniformCoverage(views, isExact) {
  const fractions = views.flatMap(({ slice, summary }) =>
    summary.datasets
      .filter(([, , size]) => size)
      .map(([, count, size]) => (count && !isExact && slice.series.some((series) => series.scaled) ? 1 : count / size)),
  );
  return Math.max(...fractions) <= (1 + COVERAGE_TOLERANCE) * Math.min(...fractions);
}

/** The time left is unknown while the query is stalled, or `isBlocked` by unreadable events or a slow chunk. */
export function buildStatistics(summary, isStalled, isBlocked) {
  const { event_count: eventCount, total_event_count: totalCount } = summary;
  const rate = isStalled ? null : summary.events_per_second;
  const statistics = [
    ["Covered", formatPercent(eventCount, totalCount)],
    ["Events", `${formatCount(eventCount)} of ${formatCount(totalCount)}`],
    ["Rate", rate ? `${formatCompact(rate)} events/s` : "–"],
    ["Elapsed", formatDuration(summary.elapsed_seconds)],
  ];
  if (summary.reused_event_count) statistics.push(["Reused", formatPercent(summary.reused_event_count, totalCount)]);
  const timeLeft = rate && !isBlocked ? formatDuration((totalCount - eventCount) / rate) : "–";
  if (!summary.is_final) statistics.push(["Time left", timeLeft]);
  return statistics.map(([name, text]) =>
    createElement("div", {}, createElement("small", {}, name), createElement("strong", {}, text)),
  );
}

/** `diagnostics` describes a query that has not ended. */
export function buildStatusNotices(summary, diagnostics) {
  const { status, error, missing, unavailable_timeout: timeout } = summary;
  const mixedText = "This result has mixed code versions, which were compared on only a sample of the events.";
  const notices = summary.is_mixed ? [createNotice("warning", mixedText)] : [];
  if (status === "queued") {
    const position = diagnostics?.queue_position;
    notices.push(createNotice("info", position ? `Queued at position ${position}.` : "Queued."));
  } else if (status === "cancelled") {
    notices.push(createNotice("info", "The query was cancelled, so it has no result."));
  }
  if (error) notices.push(createNotice("error", `The query is ${status}.`, createElement("pre", {}, error)));
  if (missing.range_count) notices.push(createRangesNotice(missing, "are missing from this view."));
  if (diagnostics?.unreadable.range_count) {
    const text = `cannot be read. The query waits for them for ${formatDuration(timeout)}, and then ends incomplete.`;
    notices.push(createRangesNotice(diagnostics.unreadable, text));
  }
  return notices;
}

function createRangesNotice({ event_count: eventCount, range_count: rangeCount, ranges }, predicate) {
  const rows = ranges.map(([dataset, file, start, stop, reason]) => [dataset, file, `[${start}, ${stop})`, reason]);
  const caption = rangeCount > rows.length ? `: the first ${rows.length}` : "";
  return createNotice(
    "warning",
    createElement("strong", {}, `${formatCount(eventCount)} events ${predicate}`),
    createElement(
      "details",
      { open: true },
      createElement("summary", {}, `Ranges (${formatCount(rangeCount)})${caption}`),
      createElement("div.lh-scroll", {}, createTable(["Data set", "File", "Entries", "Reason"], rows)),
    ),
  );
}

export function createFraction(count, totalCount) {
  const percent = createElement("span", {}, formatPercent(count, totalCount));
  return createElement("div.lh-fraction", {}, createBar(count / totalCount), percent);
}

export function buildDatasetTable(datasets) {
  const rows = datasets.map(([name, count, totalCount]) => [
    name,
    `${formatCount(count)} of ${formatCount(totalCount)}`,
    createFraction(count, totalCount),
  ]);
  return createTable(["Data set", "Events", "Covered"], rows);
}

export function buildSiteTable(sites) {
  const totalCount = sites.reduce((sum, [, count]) => sum + count, 0);
  const rows = sites.map(([name, count]) => [name, formatCount(count), createFraction(count, totalCount)]);
  return createTable(["Site", "Events processed", "Share of the view"], rows);
}
