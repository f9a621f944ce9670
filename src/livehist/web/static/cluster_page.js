// The cluster's sites, workers and queries.

import {
  createBadge,
  createCard,
  createElement,
  createNotice,
  createSearchInput,
  createTable,
  patchChildren,
} from "./dom.js";
import { formatCompact, formatCount, formatTime } from "./format.js";
import { createFraction } from "./query_summary.js";

function createReachabilityBadge(isReachable, isKnown) {
  return createBadge(isKnown ? (isReachable ? "reachable" : "unreachable") : "unknown");
}

function buildSiteStatusTable(sites, isKnown) {
  const rows = sites.map((site) => {
    const slotCounts = Object.values(site.slots_by_worker);
    const slotCount = slotCounts.reduce((sum, count) => sum + count, 0);
    return [
      site.name,
      createReachabilityBadge(site.is_reachable, isKnown),
      formatCount(slotCounts.length),
      formatCount(site.storage_roots.length),
      `${formatCount(site.busy_slot_count)} of ${formatCount(slotCount)}`,
      slotCount ? createFraction(site.busy_slot_count, slotCount) : "",
    ];
  });
  return createTable(["Site", "Status", "Workers", "Storage roots", "Busy slots", "Utilization"], rows);
}

function formatRate(count, seconds) {
  return seconds ? formatCompact(count / seconds) : "–";
}

function buildWorkerTable(workers, isKnown) {
  const rows = workers
    .toSorted(
      (left, right) =>
        left.is_reachable - right.is_reachable || left.name.localeCompare(right.name, "en", { numeric: true }),
    )
    .map((item) => [
      item.name,
      item.site,
      createReachabilityBadge(item.is_reachable, isKnown),
      formatCount(item.slot_count),
      formatRate(item.usage.event_count, item.usage.seconds),
      formatRate(item.usage.disk_read_bytes / 1e6, item.usage.seconds),
      formatCount(item.loss_count),
    ]);
  const keys = rows.map(([name]) => name);
  const headings = ["Worker", "Site", "Status", "Slots", "Events/s", "Disk MB/s", "Losses seen by this page"];
  return createTable(headings, rows, keys);
}

function buildQueryTable(queries) {
  if (!queries.length) return createElement("p.lh-note", {}, "None.");
  const hasExpiry = queries.some((query) => query.expires_at);
  const wrapText = (child) => createElement("div.lh-text", {}, child);
  const rows = queries.map((query) => [
    // A query that this user may not read has no name.
    wrapText(query.name && createElement("a", { href: `?query=${encodeURIComponent(query.id)}` }, query.name)),
    createElement("small", {}, query.id),
    wrapText(query.dataset_names.join(", ")),
    wrapText(query.source),
    query.user,
    [createBadge(query.status), query.queue_position ? ` position ${query.queue_position}` : ""],
    formatTime(query.submitted_at),
    formatCount(query.total_event_count),
    createFraction(query.event_count, query.total_event_count),
    ...(hasExpiry ? [formatTime(query.expires_at)] : []),
  ]);
  const headers = ["Query", "ID", "Data sets", "Source", "User", "Status", "Submitted", "Events", "Covered"];
  const keys = queries.map((query) => query.id);
  return createTable(hasExpiry ? [...headers, "Expires"] : headers, rows, keys);
}

export class ClusterPage {
  #leader = createElement("small");
  #contents = createElement("div.lh-notices");
  #messageByTopic = { error: "", heartbeat: "" };
  #send;

  constructor(root, send, settings) {
    this.#send = send;
    settings.onChange = () => send({ type: "search", text: settings.values.search ?? "" });
    settings.onChange();
    const title = [createElement("h1", {}, "Cluster"), this.#leader, createSearchInput("Filter queries", settings)];
    root.classList.add("livehist");
    root.append(createElement("div.lh-title", {}, title), this.#contents);
  }

  receive(topic, message) {
    if (message === this.#messageByTopic[topic]) return;
    this.#messageByTopic[topic] = message;
    this.#render();
  }

  #render() {
    const { error, heartbeat: outage, cluster } = this.#messageByTopic;
    const children = [createNotice("error", error), createNotice("error", outage)];
    if (cluster) {
      const lostCount = cluster.workers.filter((worker) => !worker.is_reachable).length;
      const unreadableText = `Up to ${formatCount(cluster.unreadable_count)} archived queries are unreadable and not listed.`;
      const onclick = () => this.#send({ type: "list_more" });
      const moreButton = createElement("button", { onclick, hidden: !cluster.has_more }, "Show older queries");
      const tableByTitle = {
        Sites: buildSiteStatusTable(cluster.sites, !outage),
        "Running and queued queries": buildQueryTable(cluster.active_queries),
        "Your recent queries": [buildQueryTable(cluster.ended_queries), moreButton],
        Workers: buildWorkerTable(cluster.workers, !outage),
      };
      this.#leader.textContent = `leader ${cluster.leader} · term ${cluster.term}`;
      children.push(
        createNotice("warning", lostCount ? `Lost workers: ${formatCount(lostCount)}.` : ""),
        createNotice("error", cluster.unreadable_count ? unreadableText : ""),
        ...Object.entries(tableByTitle).map(([title, table]) =>
          createCard(title, createElement("div.lh-scroll", {}, table)),
        ),
      );
    }
    patchChildren(this.#contents, children);
  }
}
