// The cluster's sites, workers and queries.

import { createBadge, createCard, createElement, createNotice, createRenderer, createTable } from "./dom.js";
import { formatCount } from "./format.js";
import { createFraction } from "./query_summary.js";

function buildSiteStatusTable(sites) {
  const rows = sites.map((site) => {
    const slotCounts = Object.values(site.slots_by_worker);
    const slotCount = slotCounts.reduce((sum, count) => sum + count, 0);
    return [
      site.name,
      createBadge(site.is_reachable ? "reachable" : "unreachable"),
      formatCount(slotCounts.length),
      formatCount(site.storage_roots.length),
      `${formatCount(site.busy_slot_count)} of ${formatCount(slotCount)}`,
      slotCount ? createFraction(site.busy_slot_count, slotCount) : "",
    ];
  });
  return createTable(["Site", "Status", "Workers", "Storage roots", "Busy slots", "Utilization"], rows);
}

function buildQueryTable(queries) {
  if (!queries.length) return createElement("p.lh-note", {}, "None.");
  const hasExpiry = queries.some((query) => query.expires_at);
  const rows = queries.map((query) => [
    // A query that this user may not read has no name.
    query.name
      ? createElement("a", { href: `?query=${encodeURIComponent(query.id)}`, title: query.id }, query.name)
      : query.id,
    query.user,
    [createBadge(query.status), query.queue_position ? ` position ${query.queue_position}` : ""],
    new Date(1000 * query.submitted_at).toLocaleString(),
    formatCount(query.total_event_count),
    createFraction(query.event_count, query.total_event_count),
    ...(hasExpiry ? [new Date(1000 * query.expires_at).toLocaleString()] : []),
  ]);
  const headers = ["Query", "User", "Status", "Submitted", "Events", "Covered"];
  return createTable(hasExpiry ? [...headers, "Expires"] : headers, rows);
}

function listWorkerRows(sites) {
  return sites.flatMap((site) =>
    Object.entries(site.slots_by_worker)
      .sort(([left], [right]) => left.localeCompare(right, "en", { numeric: true }))
      .map(([name, slotCount]) => [name, site.name, formatCount(slotCount)]),
  );
}

export class ClusterPage {
  #leader = createElement("small");
  #errorNotice = createNotice("error");
  #listingNotice = createNotice("error");
  #renderers;

  constructor(root) {
    root.classList.add("livehist");
    root.append(createElement("div.lh-title", {}, createElement("h1", {}, "Cluster"), this.#leader), this.#errorNotice);
    root.append(this.#listingNotice);
    const addCard = (title, buildChildren) => {
      const container = createElement("div.lh-scroll");
      root.append(createCard(title, container));
      return createRenderer(container, buildChildren);
    };
    this.#renderers = {
      sites: addCard("Sites", buildSiteStatusTable),
      activeQueries: addCard("Running and queued queries", buildQueryTable),
      endedQueries: addCard("Your recent queries", buildQueryTable),
      workers: addCard("Workers", (rows) => createTable(["Worker", "Site", "Slots"], rows)),
    };
  }

  receive(topic, message) {
    if (topic === "error") {
      this.#errorNotice.textContent = message;
    } else {
      this.#leader.textContent = `leader ${message.leader} · term ${message.term}`;
      this.#listingNotice.textContent = message.unreadable_count
        ? `Up to ${formatCount(message.unreadable_count)} archived queries are unreadable and not listed.`
        : "";
      this.#renderers.sites(message.sites);
      this.#renderers.activeQueries(message.active_queries);
      this.#renderers.endedQueries(message.ended_queries);
      this.#renderers.workers(listWorkerRows(message.sites));
    }
  }
}
