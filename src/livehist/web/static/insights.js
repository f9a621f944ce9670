// A query's exceptions, its profile and the workers that it waits for.
import { createCard, createElement, createNotice, createTable } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";
import { createFraction } from "./query_summary.js";

/** A failed query already shows its exception as its error. */
export function buildFailureNotices({ failures }, { error }) {
  return failures
    .filter(({ traceback }) => traceback !== error)
    .map(({ event_count: eventCount, traceback }) =>
      createNotice(
        "warning",
        createElement(
          "details",
          {},
          createElement("summary", {}, `${formatCount(eventCount)} events raised ${traceback.split("\n").at(-1)}`),
          createElement("pre", {}, traceback),
        ),
      ),
    );
}

export function buildAwaitedNotice({ awaited_workers: workers }) {
  const describe = ({ name, site, running_file: file, cause }) =>
    `The query waits for ${name} at ${site}${file && `, which is processing ${file}`} (${cause}).`;
  return createNotice("info", workers.map(describe).join("\n"));
}

export function buildProfileCards({ profile_seconds: totalSeconds, profile_tables: tables }) {
  return tables.map(([title, entries]) => {
    const rows = entries.map(([label, seconds]) => [
      createElement("div.lh-text", {}, label),
      formatDuration(seconds),
      createFraction(Math.min(seconds, totalSeconds), totalSeconds),
    ]);
    const table = createTable([title, "Slot time", "Share"], rows);
    return createCard(`Profile by ${title.toLowerCase()}`, createElement("div.lh-scroll", {}, table));
  });
}
