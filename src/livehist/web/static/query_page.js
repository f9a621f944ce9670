// The live page of one query, in a browser tab or a notebook cell.

import {
  createBadge,
  createBar,
  createCard,
  createElement,
  createNotice,
  createRenderer,
  downloadJson,
} from "./dom.js";
import { formatDuration } from "./format.js";
import { PlotGrid } from "./plot_grid.js";
import { buildDatasetTable, buildSiteTable, buildStatistics, buildStatusNotices } from "./query_summary.js";

export class QueryPage {
  #viewerId = Math.random().toString(36).slice(2);
  #grid = new PlotGrid((requests) => this.#subscribe(requests));
  #progressBar = createBar(0);
  #statistics = createElement("div.lh-statistics");
  #stallNotice = createNotice("warning");
  #errorNotice = createNotice("error");
  #unplottedNote = createElement("p.lh-note");
  #timer = setInterval(() => this.#renderProgress(), 1000);
  #controlButtons = [
    this.#createControlButton("Stop", "stop", "End the query and keep the partial result"),
    this.#createControlButton("Cancel", "cancel", "End the query and discard its result"),
  ];
  #send;
  #renderers;
  #summary;
  #committedAt;

  /** `send(command)` delivers a command to the Python back end, whose messages go to `receive`. */
  constructor(root, send) {
    this.#send = send;
    const tags = ["div.lh-title", "div.lh-notices", "div.lh-scroll", "div.lh-scroll"];
    const [title, notices, datasets, sites] = tags.map((tag) => createElement(tag));
    this.#renderers = {
      title: createRenderer(title, ([name, status, details]) => [
        createElement("h1", {}, name),
        createBadge(status),
        createElement("small", {}, details),
      ]),
      notices: createRenderer(notices, buildStatusNotices),
      datasets: createRenderer(datasets, buildDatasetTable),
      sites: createRenderer(sites, buildSiteTable),
    };
    title.append("Connecting…");
    const requestRanges = () => send({ type: "get_ranges", viewer_id: this.#viewerId });
    const downloadButton = createElement("button", { onclick: requestRanges }, "Download ranges");
    const header = createElement("header", {}, title, downloadButton, this.#controlButtons);
    const coverage = [createCard("Coverage by data set", datasets), createCard("Coverage by site", sites)];
    root.classList.add("livehist");
    root.append(
      createElement("section.lh-card.lh-summary", {}, header, this.#progressBar, this.#statistics),
      this.#errorNotice,
      this.#stallNotice,
      notices,
      this.#grid.element,
      this.#unplottedNote,
      createElement("div.lh-grid", {}, coverage),
    );
  }

  receive(topic, message) {
    if (topic === "error") {
      this.#errorNotice.textContent = message;
    } else if (topic === "catalog") {
      this.#grid.setPlots(message.plots);
      this.#unplottedNote.textContent = message.note;
    } else if (topic === "view") {
      this.#setSummary(message.summary);
      this.#grid.setView(message);
    } else if (topic === "ranges" && message.viewer_id === this.#viewerId) {
      downloadJson(`${message.ranges.query_id}-view-${message.ranges.sequence}-ranges.json`, message.ranges);
    }
  }

  destroy() {
    clearInterval(this.#timer);
    this.#grid.destroy();
    this.#subscribe([]);
  }

  #subscribe(requests) {
    this.#send({ type: "subscribe", viewer_id: this.#viewerId, requests });
  }

  #createControlButton(text, action, title) {
    const onclick = () => {
      if (action === "stop" || confirm(`${title}?`)) this.#send({ type: "control", action });
    };
    return createElement(`button.lh-${action}`, { title, onclick, hidden: true }, text);
  }

  #setSummary(summary) {
    // Only the first view's age depends on the master's clock; later views are timed from their arrival.
    if (summary.sequence !== this.#summary?.sequence || summary.status !== this.#summary.status) {
      this.#committedAt = performance.now() - (this.#summary ? 0 : 1000 * summary.age_seconds);
    }
    this.#summary = summary;
    const { id, name, user, status, error, queue_position, missing } = summary;
    this.#renderers.title([name || id, status, `${id} · ${user}`]);
    this.#renderers.notices({ status, error, queue_position, missing });
    this.#renderers.datasets(summary.datasets);
    this.#renderers.sites(summary.sites);
    for (const button of this.#controlButtons) button.hidden = summary.is_final;
    this.#progressBar.value = summary.total_event_count ? summary.event_count / summary.total_event_count : 1;
    this.#renderProgress();
  }

  #renderProgress() {
    const summary = this.#summary;
    if (!summary) return;
    const ageSeconds = (performance.now() - this.#committedAt) / 1000;
    const isStalled = summary.status === "running" && ageSeconds > summary.stall_timeout;
    const stallText = `Updates have stalled: no new view for ${formatDuration(ageSeconds)}.`;
    this.#stallNotice.textContent = isStalled ? `${stallText} The plots remain exact for the covered events.` : "";
    this.#statistics.replaceChildren(...buildStatistics(summary, isStalled));
  }
}
