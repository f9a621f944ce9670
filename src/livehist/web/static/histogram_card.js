// A histogram's chart with its controls and export buttons.

import { ChartView } from "./chart_view.js";
import { areEqual, createCard, createElement, createNotice, downloadFile } from "./dom.js";
import { formatBin } from "./format.js";
import { buildMapScene } from "./map_chart.js";
import { alignSlices, describeEarlierQuery } from "./overlay.js";
import { buildSelectors, buildToggles } from "./plot_controls.js";
import { describeCoverage, hasUniformCoverage } from "./query_summary.js";
import { encodePng, encodeSvg, rasterizeUnsupportedTexts, resolveColors } from "./scene.js";
import { buildStepScene } from "./step_chart.js";

/** A mean of 0 has entries, and so has a bin whose weights cancel. */
function hasEntries({ values, errors, flow }, { isProfile }) {
  if (isProfile) return values.some((value) => value !== null) || flow.some((value) => value !== 0);
  return [...values, ...(errors ?? []), ...flow].some((value) => value !== 0);
}

function describeReduction(slice, { isProfile }) {
  const sizes = [slice.x, slice.y].filter(Boolean).map((axis) => axis.group_size ?? 1);
  if (sizes.every((size) => size === 1)) return [];
  return [`Each bin is the ${isProfile ? "mean" : "sum"} of ${sizes.join(" × ")}; zoom in for finer ones.`];
}

function describeScaling({ series, uneven = [], unnormalized = [] }, summary, { isExact, isProfile }) {
  const captions = [];
  if (uneven.length && !isExact && series.some((item) => item.scaled)) {
    captions.push(`Approximate shape of ${uneven.join(", ")}: its data sets are covered unequally.`);
  }
  if (summary.normalization && !isProfile) {
    const names = unnormalized.join(", ");
    captions.push(names ? `Not normalized: no single factor for ${names}.` : "Normalized to the luminosity.");
  }
  return captions;
}

export class HistogramCard {
  #controls = createElement("div.lh-controls");
  #chart = new ChartView(
    (zoom) => this.#updateSettings({ zoom: zoom ?? undefined }),
    (label) => this.#toggleSeries(label),
  );
  #sizeButton = createElement("button", { onclick: () => this.#toggleSize() });
  #plot;
  #settings;
  #exportPdf;
  #controlsState;

  constructor(plot, settings, exportPdf) {
    const createButton = (format) => createElement("button", { onclick: () => this.#exportScene(format) }, format);
    const actions = createElement("div.lh-actions", {}, ["PNG", "SVG", "PDF"].map(createButton), this.#sizeButton);
    this.element = createCard(plot.title, actions, this.#controls, this.#chart.element);
    this.#settings = settings;
    this.#exportPdf = exportPdf;
  }

  getRequest() {
    const { id, default_roles: defaultRoles, default_map_dataset: mapDataset } = this.#plot;
    const { roles = defaultRoles, dataset = roles.includes("y") ? mapDataset : null } = this.#ownSettings;
    const sizes = this.#plot.axes.filter((_, index) => ["x", "y"].includes(roles[index])).map((axis) => axis.size);
    const isCropped = sizes.reduce((left, right) => left * right, 1) > this.#plot.max_bin_counts[sizes.length - 1];
    const { x = null, y = null } = (isCropped && this.#ownSettings.zoom) || {};
    return { plot_id: id, roles, dataset, x_range: x, y_range: y };
  }

  setPlot(plot) {
    this.#plot = plot;
  }

  /** `earlier` has the `slice` and `summary` of the compared query, if any. */
  render({ earlier, isExact, ...current }) {
    const style = { ...this.#style, isExact };
    this.#renderControls(style, Boolean(earlier));
    if (current.slice.error) return this.#chart.showNotice(createNotice("info", current.slice.error));
    const { slice, earlierSlice, canStack } = alignSlices(current, earlier, style.isProfile ? null : 0);
    style.isStacked &&= canStack;
    const coverage = describeCoverage(current.summary, slice.series, isExact);
    const captions = [`${this.#describeSelection()}.`, earlier ? `This query: ${coverage}` : coverage];
    for (const [text, predicate] of [
      ["Not varied", (series) => series.is_nominal],
      ["No entries", (series) => series.label && !hasEntries(series, style)],
    ]) {
      const labels = slice.series.filter(predicate).map((series) => series.label);
      if (labels.length) captions.push(`${text}: ${labels.join(", ")}.`);
    }
    captions.push(...describeReduction(slice, style), ...describeScaling(slice, current.summary, style));
    if (style.hasRatio && !slice.y && !hasUniformCoverage([current, ...(earlierSlice ? [earlier] : [])], isExact)) {
      style.hasRatio = style.isProfile; // Means do not grow with the coverage.
      if (!style.hasRatio) captions.push("No ratio: the data sets are covered unequally.");
    }
    const lastCaptions = earlier ? [describeEarlierQuery(current, earlier, earlierSlice, isExact)] : [];
    const { clientWidth, clientHeight } = this.#chart.element;
    const size = { width: Math.max(clientWidth, 300), height: Math.max(clientHeight, 300) };
    const listCaptions = (flowCaptions) => [...captions, ...flowCaptions, ...lastCaptions];
    const buildScene = slice.y ? buildMapScene : buildStepScene;
    this.#chart.showScene(buildScene(size, slice, earlierSlice, style, listCaptions));
  }

  get #ownSettings() {
    return this.#settings.values[this.#plot.id] ?? {};
  }

  get #style() {
    const { axes, default_roles: defaultRoles, is_stacked: hasData, is_additive: isAdditive } = this.#plot;
    const { roles } = this.getRequest();
    const isStacked = hasData && roles.indexOf("series") === defaultRoles.indexOf("series");
    const hasRatio = isStacked || Boolean(this.#settings.values.compare);
    const isLogX = Boolean(axes[roles.indexOf("x")]?.is_log);
    return { isStacked, hasRatio, isLogX, hiddenLabels: [], ...this.#ownSettings, isProfile: !isAdditive };
  }

  #describeSelection() {
    const { roles, dataset } = this.getRequest();
    const parts = this.#plot.axes.map((axis, index) => {
      const role = roles[index];
      if (typeof role === "string") return role === "sum" && `summed over ${axis.name}`;
      return `${axis.name} = ${role.category ?? formatBin(axis, role)}`;
    });
    return [this.#plot.title, dataset, ...parts].filter(Boolean).join(", ");
  }

  #updateSettings(changes) {
    this.#settings.update({ [this.#plot.id]: { ...this.#ownSettings, ...changes } });
  }

  #toggleSeries(label) {
    const labels = new Set(this.#style.hiddenLabels);
    if (!labels.delete(label)) labels.add(label);
    this.#updateSettings({ hiddenLabels: [...labels] });
  }

  #toggleSize() {
    this.#settings.update({ large: this.#settings.values.large ? undefined : this.#plot.id });
    this.element.scrollIntoView({ block: "nearest" });
  }

  #renderControls({ zoom, hiddenLabels, ...style }, hasOverlay) {
    this.#sizeButton.textContent = this.#settings.values.large ? "All plots" : "Enlarge";
    const state = [this.#plot, this.getRequest(), style, hasOverlay];
    if (areEqual(state, this.#controlsState)) return;
    this.#controlsState = state;
    const onChange = (changes) => this.#updateSettings(changes);
    const focusedIndex = [...this.#controls.children].findIndex((control) => control.matches(":focus-within"));
    this.#controls.replaceChildren(
      ...buildSelectors(state[0], state[1], onChange),
      ...buildToggles(...state, onChange),
    );
    this.#controls.children[focusedIndex]?.focus();
  }

  async #exportScene(format) {
    if (!this.#chart.scene) return;
    const scene = resolveColors(this.#chart.scene, this.element);
    const fileName = `${this.#plot.title.replace(/[^\p{L}\p{N}]+/gu, "_")}.${format.toLowerCase()}`;
    if (format === "PDF") this.#exportPdf(fileName, rasterizeUnsupportedTexts(scene));
    else downloadFile(fileName, format === "SVG" ? encodeSvg(scene) : await encodePng(scene));
  }
}
