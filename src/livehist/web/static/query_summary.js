// The progress, notices and coverage tables of one view.

import { createBar, createElement, createNotice, createTable } from "./dom.js";
import { formatCompact, formatCount, formatDuration, formatPercent } from "./format.js";

export function buildStatistics(summary, isStalled) {
  const { event_count: eventCount, total_event_count: totalCount } = summary;
  const rate = isStalled ? null : summary.events_per_second;
  const statistics = [
    ["Covered", formatPercent(eventCount, totalCount)],
    ["Events", `${formatCount(eventCount)} of ${formatCount(totalCount)}`],
    ["Rate", rate ? `${formatCompact(rate)} events/s` : "–"],
    ["Elapsed", formatDuration(summary.elapsed_seconds)],
  ];
  if (!summary.is_final) statistics.push(["Time left", rate ? formatDuration((totalCount - eventCount) / rate) : "–"]);
  return statistics.map(([name, text]) =>
    createElement("div", {}, createElement("small", {}, name), createElement("strong", {}, text)),
  );
}

export function buildStatusNotices({ status, error, queue_position: queuePosition, missing }) {
  const notices = [];
  if (status === "queued") {
    notices.push(createNotice("info", queuePosition ? `Queued at position ${queuePosition}.` : "Queued."));
  } else if (status === "cancelled") {
    notices.push(createNotice("info", "The query was cancelled, so it has no result."));
  }
  if (error) notices.push(createNotice("error", "The query failed.", createElement("pre", {}, error)));
  if (missing.range_count) notices.push(createMissingNotice(missing, status === "incomplete"));
  return notices;
}

function createMissingNotice({ event_count: eventCount, range_count: rangeCount, ranges }, open) {
  const rows = ranges.map(([dataset, file, start, stop, reason]) => [dataset, file, `[${start}, ${stop})`, reason]);
  const caption = rangeCount > rows.length ? `: the first ${rows.length}; the download lists all` : "";
  return createNotice(
    "warning",
    createElement("strong", {}, `${formatCount(eventCount)} events are missing from this view.`),
    createElement(
      "details",
      { open },
      createElement("summary", {}, `Missing ranges (${formatCount(rangeCount)})${caption}`),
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
