// The live page of one query, in a browser tab or a notebook cell.

import {
  areEqual,
  createBadge,
  createBar,
  createCard,
  createCheckbox,
  createElement,
  createNotice,
  createSearchInput,
  createSelect,
  downloadFile,
  patchChildren,
} from "./dom.js";
import { formatDuration, formatTime } from "./format.js";
import { buildAwaitedNotice, buildFailureNotices, buildProfileCards } from "./insights.js";
import { NormalizationForm } from "./normalization_form.js";
import { PlotGrid } from "./plot_grid.js";
import { buildDatasetTable, buildSiteTable, buildStatistics, buildStatusNotices } from "./query_summary.js";

export class QueryPage {
  #viewerId = Math.random().toString(36).slice(2);
  #title = createElement("div.lh-title", {}, "Connecting…");
  #progressBar = createBar(0);
  #statistics = createElement("div.lh-statistics");
  #errorNotice = createNotice("error");
  #notices = createElement("div.lh-notices");
  #supersededText = createElement("span");
  #supersededNotice = createNotice(
    "warning",
    this.#supersededText,
    this.#createControlButton("Stop earlier runs", "stop_superseded", "End them and keep their partial results"),
  );
  #controlButtons = [
    this.#createControlButton("Stop", "stop", "End the query and keep the partial result"),
    this.#createControlButton("Cancel", "cancel", "End the query and discard its result"),
  ];
  #comparison = createElement("span");
  #listingNote = createElement("p.lh-note");
  #unplottedNote = createElement("p.lh-note");
  #datasetTable = createElement("div.lh-scroll");
  #siteTable = createElement("div.lh-scroll");
  #profile = createElement("div.lh-grid");
  #insights = { failures: [], awaited_workers: [], profile_tables: [] };
  #send;
  #settings;
  #grid;
  #normalization;
  #subscription;
  #summary;
  #diagnostics;
  #ranges;
  #committedAt;
  #outage = "";

  /** `send(command)` delivers a command to the Python back end, whose messages go to `receive`. */
  constructor(root, send, settings) {
    this.#send = (command) => send({ ...command, viewer_id: this.#viewerId });
    this.#settings = settings;
    const exportPdf = (name, scene) => this.#send({ type: "export_pdf", name, scene });
    this.#grid = new PlotGrid(settings, (...requests) => this.#subscribe(...requests), exportPdf);
    settings.onChange = () => this.#grid.updateCards();
    for (const element of [this.#supersededNotice, ...this.#controlButtons]) element.hidden = true;
    const downloadButton = createElement("button", { onclick: () => this.#downloadRanges() }, "Download ranges");
    const header = createElement("header", {}, this.#title, downloadButton, this.#controlButtons);
    const setScaled = (isScaled) => settings.update({ isExact: !isScaled || undefined });
    const scaleToggle = createCheckbox("scale to whole data sets", !settings.values.isExact, setScaled);
    this.#normalization = new NormalizationForm(settings);
    const search = createSearchInput("Search plots", settings);
    const toolbar = [search, scaleToggle, this.#normalization.toggle, this.#comparison];
    const coverage = [
      createCard("Coverage by data set", this.#datasetTable),
      createCard("Coverage by site", this.#siteTable),
    ];
    root.classList.add("livehist");
    root.append(
      createElement("section.lh-card.lh-summary", {}, header, this.#progressBar, this.#statistics),
      this.#errorNotice,
      this.#notices,
      this.#supersededNotice,
      createElement("div.lh-toolbar", {}, toolbar),
      this.#normalization.element,
      this.#listingNote,
      this.#grid.element,
      this.#unplottedNote,
      createElement("div.lh-grid", {}, coverage),
      this.#profile,
    );
  }

  receive(topic, message) {
    if (topic === "error") this.#errorNotice.textContent = message;
    if (topic === "heartbeat") this.#outage = message;
    if (topic === "diagnostics") this.#diagnostics = message;
    if (topic === "insights") this.#insights = message;
    if (topic === "ranges") this.#ranges = message;
    if (topic === "queries") this.#renderComparison(message);
    if (topic === "overlay") this.#grid.setEarlierView(message);
    if (topic === "view") this.#setView(message);
    if (topic === "catalog") {
      this.#grid.setPlots(message.plots);
      this.#unplottedNote.textContent = message.note;
      this.#listingNote.textContent = message.listing_note;
      this.#normalization.setInputs(message.normalization);
    }
    if (topic === "download" && message.viewer_id === this.#viewerId) this.#saveFile(message);
    if (this.#summary) this.#renderSummary();
    else if (topic === "heartbeat") patchChildren(this.#notices, [createNotice("error", this.#outage)]);
  }

  destroy() {
    this.#grid.destroy();
    this.#subscribe([], []);
  }

  #subscribe(requests, changedRequests) {
    const { compare = null, search = "", large = null, isNormalized, normalization = {} } = this.#settings.values;
    const command = {
      type: "subscribe",
      requests,
      changed_requests: changedRequests,
      overlay_id: compare,
      search,
      large_id: large,
      normalization: isNormalized ? normalization : null,
    };
    if (!areEqual(command, this.#subscription)) this.#send(command);
    this.#subscription = command;
  }

  #saveFile({ name, content }) {
    const bytes = Uint8Array.from(atob(content), (character) => character.charCodeAt(0));
    downloadFile(name, bytes);
  }

  #downloadRanges() {
    if (this.#ranges && this.#ranges.sequence === this.#summary?.sequence) this.#saveFile(this.#ranges);
    else this.#send({ type: "get_ranges" });
  }

  #createControlButton(text, action, title) {
    const onclick = () => {
      if (action !== "cancel" || confirm(`${title}?`)) this.#send({ type: "control", action });
    };
    return createElement(`button.lh-${action}`, { title, onclick }, text);
  }

  #setView(view) {
    // Only the first view's age depends on the master's clock; later views are timed from their arrival.
    if (view.summary.sequence !== this.#summary?.sequence) {
      this.#committedAt = performance.now() - (this.#summary ? 0 : 1000 * view.summary.age_seconds);
    }
    this.#summary = view.summary;
    this.#grid.setView(view);
    this.#normalization.setFactors(view.summary.normalization);
  }

  #renderComparison({ queries, has_more: hasMore }) {
    const { compare } = this.#settings.values;
    const describe = (query) => [query.name, query.source, formatTime(query.submitted_at), query.id].filter(Boolean);
    const options = [[null, "none"], ...queries.map((query) => [query.id, describe(query).join(" · ")])];
    if (compare && !queries.some((query) => query.id === compare)) options.push([compare, compare]);
    const onChange = (id) => this.#settings.update({ compare: id ?? undefined });
    const onclick = () => this.#send({ type: "list_more" });
    this.#comparison.replaceChildren(
      createSelect("compare with", options, compare ?? null, onChange),
      createElement("button", { onclick, hidden: !hasMore }, "List older queries"),
    );
  }

  #renderSummary() {
    const summary = this.#summary;
    const isLive = !summary.is_final && !this.#outage;
    const diagnostics = isLive ? this.#diagnostics : null;
    const ageSeconds = (performance.now() - this.#committedAt) / 1000;
    const isBlocked = diagnostics?.unreadable.range_count > 0 || this.#insights.awaited_workers.length > 0;
    const isStalled = summary.status === "running" && (!isLive || ageSeconds > summary.stall_timeout);
    const stallText = `Updates have stalled: no new view for ${formatDuration(ageSeconds)}.`;
    patchChildren(this.#title, [
      createElement("h1", {}, summary.name || summary.id),
      createBadge(isLive || summary.is_final ? summary.status : "disconnected"),
      createElement("small", {}, [summary.id, summary.user, summary.source].filter(Boolean).join(" · ")),
    ]);
    patchChildren(this.#notices, [
      createNotice(summary.is_final ? "info" : "error", this.#outage),
      createNotice("warning", isLive && isStalled ? stallText : ""),
      buildAwaitedNotice(isLive ? this.#insights : { awaited_workers: [] }),
      ...buildStatusNotices(summary, diagnostics),
      ...buildFailureNotices(this.#insights, summary),
    ]);
    patchChildren(this.#profile, buildProfileCards(this.#insights));
    patchChildren(this.#statistics, buildStatistics(summary, isStalled, isBlocked));
    patchChildren(this.#datasetTable, [buildDatasetTable(summary.datasets)]);
    patchChildren(this.#siteTable, [buildSiteTable(summary.sites)]);
    const supersededIds = diagnostics?.superseded_ids ?? [];
    this.#supersededNotice.hidden = !supersededIds.length;
    this.#supersededText.textContent = `Earlier runs of this analysis share your slots: ${supersededIds.join(", ")}. `;
    for (const button of this.#controlButtons) button.hidden = !diagnostics?.may_control;
    this.#progressBar.value = summary.total_event_count ? summary.event_count / summary.total_event_count : 1;
  }
}
