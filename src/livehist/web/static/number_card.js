// The numbers of one dict, with a column per data set. A non-increasing column is shown as a cut flow.

import { createBar, createCard, createElement, createNotice, createTable, patchChildren } from "./dom.js";
import { formatPercent } from "./format.js";
import { describeCoverage } from "./query_summary.js";

function isCutFlow(values) {
  const isNonIncreasing = values.every((value, index) => value >= 0 && (index === 0 || value <= values[index - 1]));
  return values.length > 1 && values.every(Number.isFinite) && values[0] > 0 && isNonIncreasing;
}

function createNumberCells({ values, texts }, hasEfficiencies) {
  return texts.map((text, index) => {
    if (!hasEfficiencies || !text) return text;
    const percent = createElement("small", {}, formatPercent(values[index], values[0]));
    return createElement("div.lh-cut", {}, text, percent, createBar(values[index] / values[0]));
  });
}

export class NumberCard {
  #container = createElement("div.lh-scroll");
  #caption = createElement("small");
  #plot;

  constructor(plot) {
    this.element = createCard(plot.title, this.#container, this.#caption);
  }

  getRequest() {
    return { plot_id: this.#plot.id, roles: [], dataset: null, x_range: null, y_range: null };
  }

  setPlot(plot) {
    this.#plot = plot;
  }

  render({ slice, summary, isExact }) {
    if (slice.error) return patchChildren(this.#container, [createNotice("info", slice.error)]);
    const columns = slice.columns.map((column) => ({ ...column, ...(isExact ? {} : column.scaled) }));
    this.#caption.textContent = describeCoverage(summary, slice.columns, isExact);
    const hasEfficiencies = !this.#plot.is_top_level && columns.every(({ values }) => isCutFlow(values));
    const cellsByColumn = columns.map((column) => createNumberCells(column, hasEfficiencies));
    const tableRows = slice.rows.map((label, index) => [label, ...cellsByColumn.map((cells) => cells[index])]);
    patchChildren(this.#container, [createTable(["", ...columns.map(({ label }) => label)], tableRows)]);
  }
}
